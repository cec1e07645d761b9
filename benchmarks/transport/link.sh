# Sourced. start_link RTT_MS LOSS_PERCENT BURST_PACKETS BURST_MS MBIT SEED creates the namespaces
# $source_host (10.0.0.1) and $target_host (10.0.0.2). They are removed when the script exits.
directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
source_host=transport-$$-1
target_host=transport-$$-2

start_link() {
  local index
  for index in 1 2; do
    ip netns add "transport-$$-$index"
    ip -batch - -netns "transport-$$-$index" <<END
tuntap add tun0 mode tun
address add 10.0.0.$index/24 dev tun0
link set tun0 up mtu 1500 txqueuelen 10000
link set lo up
END
    ip netns exec "transport-$$-$index" sysctl -qw \
      "net.ipv4.tcp_congestion_control=${CONGESTION_CONTROL:-bbr}" \
      "net.ipv4.tcp_wmem=4096 16384 ${TCP_WMEM:-4194304}" \
      "net.ipv4.tcp_rmem=4096 131072 ${TCP_RMEM:-6291456}"
  done
  set_link "$@"
  trap 'kill $(jobs -p); wait; ip netns del $source_host; ip netns del $target_host' EXIT
}

# Takes the arguments of start_link.
set_link() {
  if [[ -n ${link_pid:-} ]]; then
    kill "$link_pid"
    wait "$link_pid"
  fi
  "$directory/target/lossy_link" "$source_host" "$target_host" "$@" &
  link_pid=$!
}

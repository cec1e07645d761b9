#!/usr/bin/env bash
# catch-up.sh DIRECTORY ROW_COUNT < runs
# Nodes a0 and b0 share one namespace; c0 catches up from them across 70 ms and 1 Gbit/s.
# Each input line is one run: snapshot|replay LOSS_PERCENT CONGESTION_CONTROL TCP_WMEM TCP_RMEM.
source "$(dirname "$0")/link.sh"
data=$1
row_count=$2
currant=${CURRANT:-$directory/../../currant}
export CURRANT_NODE_JAVA_OPTIONS='-Xms2g -Xmx2g'
start_link 70 0 1 0 1000 1
"$currant" cluster configure --output-dir "$data" --base-port 21000 --set io_threads=2 \
  --set cache_size_mb=512 --region a=10.0.0.1 --region b=10.0.0.1 --region c=10.0.0.2 >/dev/null
export REDISCLI_AUTH=$(<"$data/client.password")

start_node() {
  ip netns exec "$1" "$currant" server --config "$data/$2.conf" >>"$data/$2.log" 2>&1 </dev/null &
  node_pid=$!
}

write_rows() {
  python3 "$directory/catch_up.py" generate "$1" |
    ip netns exec "$source_host" redis-cli -h 10.0.0.1 -p 21000 --pipe 2>&1 | tail -1
}

watch_receiver() {
  ip netns exec "$target_host" python3 "$directory/catch_up.py" watch
  kill -9 $node_pid
  wait $node_pid 2>/dev/null
}

start_node "$source_host" a0
start_node "$source_host" b0
start_node "$target_host" c0
watch_receiver >/dev/null
sleep 2
write_rows "$row_count"
while read -r mode loss_percent congestion_control wmem_bytes rmem_bytes; do
  for host in "$source_host" "$target_host"; do
    ip netns exec "$host" sysctl -qw "net.ipv4.tcp_congestion_control=$congestion_control" \
      "net.ipv4.tcp_wmem=4096 16384 $wmem_bytes" "net.ipv4.tcp_rmem=4096 131072 $rmem_bytes"
  done
  if [[ $mode == snapshot ]]; then rm -rf "$data/data/c0"; else write_rows $((row_count / 12)); fi
  set_link 70 "$loss_percent" 1 0 1000 $RANDOM >/dev/null
  start_node "$target_host" c0
  echo -n "$mode $loss_percent $congestion_control $wmem_bytes $rmem_bytes: "
  watch_receiver
done

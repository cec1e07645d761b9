#!/usr/bin/env bash
# One machine's part in a benchmark on separate machines. Run the same command on all of them.
# See docs/distributed-benchmark.md.
#
#   machine.sh tune                     Sets the kernel parameters of docs/deployment.md. Needs root.
#   machine.sh poll-while-idle          Keeps idle virtual CPUs running, and takes a quarter of them
#                                       offline. See docs/scale.md. Needs root; run it after tune.
#   machine.sh start-nodes              Starts this machine's nodes in the background.
#                                       The hub then runs `cluster init`.
#   machine.sh check-network [OPTION]   Runs `currant check-network`, as a responder or a client.
#   machine.sh start-recording          Records the machine's counters and bare round trips.
#   machine.sh summarize NAME START     Writes the recording since the Unix time START to a file.
#   machine.sh bench NAME SCENARIO [OPTION...]   Runs the hub, or starts a load process.
#
# CONF_DIRECTORY is the output directory of `cluster configure`, with three more files: nodes.txt,
# the lines that it printed; clients.txt, "REGION HOST" in the order of the process indexes; and
# hub.txt, the hub's host. HOST_NAME is this machine's name in them. Logs go to OUTPUT_DIRECTORY.
set -euo pipefail

currant=$(dirname "$0")/../currant
conf=${CONF_DIRECTORY:-conf}
host=${HOST_NAME:-$(hostname)}
output=${OUTPUT_DIRECTORY:-.}
timeline=$(dirname "$0")/timeline
recording=${RECORDING_DIRECTORY:-/dev/shm/currant-recording}
readonly HUB_PORT=7000 CHECK_PORT=7001

# Prints "REGION HOST" for each node.
list_nodes() {
  awk '{ sub(/-?[0-9]+(-r[0-9]+)?$/, "", $1); print $1, $2 }' "$conf/nodes.txt"
}

region=$({ list_nodes; cat "$conf/clients.txt"; } | awk -v host="$host" '$2 == host { region = $1 } END { print region }')
process_index=$(awk -v host="$host" '$2 == host { print NR - 1 }' "$conf/clients.txt")
node_ids=$(awk -v host="$host" '$2 == host { print $1 }' "$conf/nodes.txt")

tune_kernel() {
  local polling=/sys/module/haltpoll/parameters/guest_halt_poll_ns remote_host address
  [[ ! -e $polling ]] || echo 0 >$polling
  sysctl -q net.core.rmem_max=8388608 net.core.wmem_max=8388608 net.ipv4.tcp_congestion_control=cubic
  [[ -n $region ]] || return 0
  for remote_host in $(list_nodes | awk -v region="$region" '$1 != region { print $2 }' | sort -u); do
    address=$(getent ahostsv4 "$remote_host" | awk 'NR == 1 { print $1 }')
    # shellcheck disable=SC2046 # The route has several words.
    ip route replace $(ip -o route get "$address" | sed 's/ src .*//') congctl bbr
  done
}

poll_while_idle() {
  local parameters=/sys/module/haltpoll/parameters cpu_count cpu_index
  echo 20000000 | tee $parameters/guest_halt_poll_{ns,grow_start} >/dev/null
  echo N >$parameters/guest_halt_poll_allow_shrink
  cpu_count=$(nproc --all)
  for ((cpu_index = cpu_count - cpu_count / 4; cpu_index < cpu_count; cpu_index++)); do
    echo 0 >/sys/devices/system/cpu/cpu$cpu_index/online
  done
}

start_nodes() {
  local node_id
  for node_id in $node_ids; do
    "$currant" server --config "$conf/$node_id.conf" >>"$output/$node_id.log" 2>&1 &
    echo $! >"$output/$node_id.pid"
  done
  [[ $host != "$(<"$conf/hub.txt")" ]] || "$currant" cluster init --topology "$conf/topology.json"
}

list_local_hosts() {
  list_nodes | awk -v region="$region" '$1 == region { print $2 }'
}

check_network() {
  if [[ -n $process_index ]]; then
    "$currant" check-network "$@" --responders "$(list_local_hosts | sed "s/$/:$CHECK_PORT/" | paste -sd,)"
  elif [[ -n $node_ids ]]; then
    "$currant" check-network "$@" --listen "0.0.0.0:$CHECK_PORT"
  fi
}

start_recording() {
  mkdir -p "$recording"
  exec >>"$output/recording.log" 2>&1
  nice "$timeline/sample.py" "$recording/samples" &
  echo $! >"$output/recording.pid"
  if [[ -n $process_index ]]; then
    list_local_hosts >"$recording/hosts"
    # shellcheck disable=SC2046 # Each host is an argument.
    "$timeline/probe.py" send "$recording/probes" $(<"$recording/hosts") &
  else
    "$timeline/probe.py" respond &
  fi
  echo $! >>"$output/recording.pid"
}

run_bench() {
  local name=$1 hub
  shift
  hub=$(<"$conf/hub.txt")
  set -- bench "$@" --topology "$conf/topology.json" --hub "$hub:$HUB_PORT" --processes "$(wc -l <"$conf/clients.txt")"
  if [[ $host == "$hub" ]]; then
    "$currant" "$@" --json "$output/$name.json" >"$output/$name.log" 2>&1
  elif [[ -n $process_index ]]; then
    "$currant" "$@" --process-index "$process_index" >"$output/$name.log" 2>&1 &
    echo $! >"$output/bench.pid"
  fi
}

case ${1:-} in
  tune) tune_kernel ;;
  poll-while-idle) poll_while_idle ;;
  start-nodes) start_nodes ;;
  check-network) check_network "${@:2}" ;;
  start-recording) start_recording ;;
  summarize) "$timeline/summarize.py" "$recording" "$3" "$output/$host.$2.json.gz" ;;
  bench) run_bench "${@:2}" ;;
  *)
    echo "usage: $0 tune | poll-while-idle | start-nodes | check-network [OPTION...] |" \
      "start-recording | summarize NAME START | bench NAME SCENARIO [OPTION...]" >&2
    exit 2
    ;;
esac

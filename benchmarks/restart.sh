#!/usr/bin/env bash
# Imports rows into one local shard. Then restarts a voter, and prints the time until it answers
# PING, by which it has warmed up and filled its row cache.
# Usage: benchmarks/restart.sh [ROW_COUNT]
# Environment: CHECKOUT for the nodes of another checkout. Needs Linux and jq.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh

is_ready() (
  exec 3<>"/dev/tcp/${1%:*}/${1##*:}" && printf 'PING\r\n' >&3 && read -r reply <&3 && [[ $reply == +PONG* ]]
)

read_cores
start_temporary_cluster "$(format_cores 0 "${#cores[@]}")" --set cache_size_mb=3000
generate_rows "${1:-5000000}" >"$cluster_directory/rows.csv"
"$launcher" import "$cluster_directory/rows.csv" --address "${node_addresses[0]}" 2>&1 | tail -1
kill "${node_pids[0]}"
tail --pid "${node_pids[0]}" --follow /dev/null
start_millis=$(date +%s%3N)
"$launcher" cluster start-node a0 --dir "$cluster_directory" >/dev/null
until is_ready "${node_addresses[0]}" 2>/dev/null; do sleep 0.05; done
echo "ready after $(($(date +%s%3N) - start_millis)) ms"

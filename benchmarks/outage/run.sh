#!/usr/bin/env bash
# Runs `currant bench` with the library that faults of kind slow_disk need, and with each process on
# its own cores: a restarting JVM would otherwise take them from the other nodes and the links.
# Needs Linux, cc, jq and about 30 cores for six nodes.
# Usage, in the repository's root: benchmarks/outage/run.sh SCENARIO [BENCH_OPTION...]
set -euo pipefail
source benchmarks/common.sh

SLOW_DISK_DIRECTORY=$(mktemp -d)
export SLOW_DISK_DIRECTORY
trap 'rm -r "$SLOW_DISK_DIRECTORY"' EXIT
# Set CLUSTER_DIRECTORY to a new directory to keep the data and the logs.
cluster_directory=${CLUSTER_DIRECTORY:-$SLOW_DISK_DIRECTORY/cluster}
cc -O2 -shared -fPIC -o "$SLOW_DISK_DIRECTORY/slow-disk.so" benchmarks/outage/slow-disk.c
LD_PRELOAD=$SLOW_DISK_DIRECTORY/slow-disk.so ./currant bench "$@" --dir "$cluster_directory" &
bench_pid=$!
trap 'kill "$bench_pid"; wait "$bench_pid"' INT TERM

read_cores
declare -A pinned_cores

# Pins process $1 to $3 cores from index $2 on. A thread that starts meanwhile can keep the old
# cores, so a process is pinned in two consecutive polls.
update_pinning() {
  local previous=${pinned_cores[$1]:-}
  if [[ $previous != *" $2+$3 $2+$3" ]] && (($1 > 0)); then
    pin_process "$1" "$(format_cores "$2" "$3")" 2>/dev/null || return 0
    pinned_cores[$1]="$previous $2+$3"
  fi
}

# Thread pools are sized at the start, by the cores that a process then has.
until grep -qs 'listens on' "$cluster_directory"/*/node.log || ! kill -0 "$bench_pid" 2>/dev/null; do
  sleep 0.5
done

# The nodes divide five eighths of the cores; the emulator gets two sevenths of the rest.
while kill -0 "$bench_pid" 2>/dev/null; do
  sleep 0.2
  mapfile -t pids < <(jq '.emulator_pid, (.nodes + .read_replicas)[].pid' \
    "$cluster_directory/cluster.json" 2>/dev/null)
  node_count=$((${#pids[@]} - 1))
  ((node_count > 0)) || continue
  cores_per_node=$((${#cores[@]} * 5 / 8 / node_count))
  other_core_count=$((${#cores[@]} - cores_per_node * node_count))
  update_pinning "${pids[0]}" 0 $((other_core_count * 2 / 7))
  update_pinning "$bench_pid" $((other_core_count * 2 / 7)) $((other_core_count - other_core_count * 2 / 7))
  for ((index = 1; index <= node_count; index++)); do
    update_pinning "${pids[index]}" $((other_core_count + (index - 1) * cores_per_node)) "$cores_per_node"
  done
done
wait "$bench_pid"

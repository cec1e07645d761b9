#!/usr/bin/env bash
# Measures the far node's CPU time at one shard's peak, as its region's reads come from few and from
# many Java clients with TLS. That node has a fifth of the cores, rounded up; the other nodes, the
# link emulator and the clients share the rest. $CLUSTER_OPTIONS go to `currant cluster start`, and
# arguments to `benchmarks/comparison/run fleet`. Needs Linux, jq, ss and at least 3 cores; the
# default rate needs about 20.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh

benchmarks/comparison/run --help >/dev/null
read_cores
node_core_count=$(((${#cores[@]} + 4) / 5))
shared_cores=$(format_cores "$node_core_count" "${#cores[@]}")
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
# Each node sizes its thread pools for a third of the cores on which the cluster starts.
USES_TLS=1 start_temporary_cluster "$(format_cores 0 $((3 * node_core_count)))" \
  --set cache_size_mb=512 "${cluster_options[@]}"
for pid in $(jq '.emulator_pid, .nodes[].pid' "$cluster_directory/cluster.json"); do
  pin_process "$pid" "$shared_cores"
done
pin_process "${node_pids[2]}" "$(format_cores 0 "$node_core_count")"
taskset --cpu-list "$shared_cores" benchmarks/comparison/run fleet \
  --ca-file "$cluster_directory/ca.crt" --pid "${node_pids[2]}" "$@" "${node_addresses[@]}"

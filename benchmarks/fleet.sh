#!/usr/bin/env bash
# Measures the far node's CPU time at one shard's peak, as its region's reads come from few and from
# many Java clients with TLS. Each node has four cores. $CLUSTER_OPTIONS go to `currant cluster
# start`, and arguments to `benchmarks/comparison/run fleet`. Needs Linux, jq and 24 cores.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh

benchmarks/comparison/run --help >/dev/null
read_cores
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
USES_TLS=1 start_temporary_cluster "$(format_cores 0 14)" --set cache_size_mb=512 "${cluster_options[@]}"
for index in 0 1 2; do
  pin_process "${node_pids[index]}" "$(format_cores $((4 * index)) 4)"
done
taskset --cpu-list "$(format_cores 14 "${#cores[@]}")" benchmarks/comparison/run fleet \
  --ca-file "$cluster_directory/ca.crt" --pid "${node_pids[2]}" "$@" "${node_addresses[@]}"

#!/usr/bin/env bash
# Overloads one node with tagged writes. Three nodes and the link emulator share the first
# $CLUSTER_CORES cores (default 5), and the driver has the others. With KILL_AFTER_S, the far node
# is killed that long after the driver starts. Arguments go to `benchmarks/comparison/run
# write-overload`. Needs Linux, jq and 8 cores.
set -euo pipefail
cd "$(dirname "$0")/../.."
source benchmarks/common.sh

benchmarks/comparison/run --help >/dev/null
read_cores
core_count=${CLUSTER_CORES:-5}
start_temporary_cluster "$(format_cores 0 "$core_count")" --set cache_size_mb=256
if [[ -v KILL_AFTER_S ]]; then
  (sleep "$KILL_AFTER_S" && kill -KILL "${node_pids[2]}") &
  unset 'node_addresses[2]' 'node_pids[2]'
fi
taskset --cpu-list "$(format_cores "$core_count" "${#cores[@]}")" \
  benchmarks/comparison/run write-overload "${node_pids[@]/#/--pids=}" "$@" "${node_addresses[@]}"

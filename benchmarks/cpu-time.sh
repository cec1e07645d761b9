#!/usr/bin/env bash
# Measures the CPU time of three nodes under steady traffic. The cluster has the first two thirds of
# the cores, and the driver the rest. $CLUSTER_OPTIONS go to `currant cluster start`, and arguments
# to `benchmarks/comparison/run cpu-time`. Needs Linux, jq and 12 cores.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh

benchmarks/comparison/run --help >/dev/null
read_cores
core_count=$((2 * ${#cores[@]} / 3))
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
start_temporary_cluster "$(format_cores 0 "$core_count")" --set cache_size_mb=256 "${cluster_options[@]}"
taskset --cpu-list "$(format_cores "$core_count" "${#cores[@]}")" \
  benchmarks/comparison/run cpu-time "${node_pids[@]/#/--pids=}" "$@" "${node_addresses[@]}"

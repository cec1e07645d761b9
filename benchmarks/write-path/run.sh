#!/usr/bin/env bash
# Offers each rate of writes in turn to one local shard, beside 3,000 plain reads/s. Prints the
# outcomes, the latencies in ms, and each saved write's disk bytes and CPU time over the three nodes.
# Usage: benchmarks/write-path/run.sh [WRITES_PER_S[,WRITES_PER_S...]]
# Environment: STEP_S (10), KEY_COUNT (2000000), CLUSTER_OPTIONS for `cluster start`, and CHECKOUT
# for the nodes of another checkout. Needs Linux, cc, jq and python3.
set -euo pipefail
cd "$(dirname "$0")/../.."
source benchmarks/common.sh
rates=${1:-30000,30000,60000,100000,150000,200000,450000} step_s=${STEP_S:-10}

read_cores
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
start_temporary_cluster "$(format_cores 0 "${#cores[@]}")" --set cache_size_mb=1024 "${cluster_options[@]}"
cc -O2 -Wall -Wextra -o "$cluster_directory/write-load" benchmarks/write-path/write-load.c
"$cluster_directory/write-load" "$step_s" "${KEY_COUNT:-2000000}" "$rates" "${node_addresses[@]##*:}" |
  benchmarks/write-path/report.py "$step_s" "${node_pids[@]}"

#!/usr/bin/env bash
# Starts $1 shards of three nodes (default 8), and at once sends each node 5,000 unbatched reads and
# 150 writes a second. Prints read latency and CPU cores for each 5 s of $2 (default 30).
# $CLUSTER_OPTIONS go to `currant cluster start`. Needs Linux, gcc, jq and 4 cores per shard.
set -euo pipefail
cd "$(dirname "$0")/../.."
source benchmarks/common.sh

shard_count=${1:-8}
mkdir -p target
gcc -O2 -pthread -o target/unbatched-load benchmarks/many-nodes/unbatched-load.c -lm
read_cores
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
SECONDS=0
start_temporary_cluster "$(format_cores 0 "${#cores[@]}")" --shards "$shard_count" --set cache_size_mb=256 \
  "${cluster_options[@]}"
echo "cluster start took $SECONDS s"
mapfile -t targets < <(jq -r '.nodes[] | "\(.shard):\(.addresses[.region] | split(":")[-1])"' \
  "$cluster_directory/cluster.json")
benchmarks/many-nodes/thread-cpu.py 5 target/unbatched-load 5 $((${2:-30} / 5)) \
  $((15000 * shard_count)) $((450 * shard_count)) "${targets[@]}"

#!/usr/bin/env bash
# Times the reads of one pinned node, with every value checked. See docs/performance.md.
#   read-path.sh cores        one core against four; needs 12 cores
#   read-path.sh shapes       value sizes, pages, connections, quorum and forwarded reads; needs 6
#   read-path.sh small-cache  one replica whose cache holds a tenth of the keys; needs 6
#   read-path.sh soak         resident memory under writes, reads and eviction, for MINUTES (30)
# KEYS replaces the number of keys, IO_THREADS a node's I/O threads, and BASE_PORT the first port.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh
read_cores

readonly PORT=${BASE_PORT:-7400}
run_directory=$(mktemp -d)
trap './currant cluster stop --dir "$cluster" >/dev/null; rm -rf "$run_directory"' EXIT
cluster=$run_directory/shard
driver_cores=$(format_cores 0 ${#cores[@]})

# Starts or restarts the cluster for nodes of $1 cores, with their default I/O threads;
# further arguments go to `cluster start`.
start_cluster() {
  node_core_count=$1
  [[ ! -d $cluster ]] || ./currant cluster stop --dir "$cluster" >/dev/null
  ./currant cluster start --dir "$cluster" --base-port "$PORT" \
    --set "io_threads=${IO_THREADS:-$(($1 > 2 ? $1 - 1 : 1))}" "${@:2}" >/dev/null
  node_pid=$(pgrep -f "$cluster/a0/node.conf")
  driver_cores=$(format_cores 0 ${#cores[@]})
}

# Gives node a0 its cores, the cluster's other processes two, and the driver the rest.
pin_cluster() {
  for pid in $(pgrep -f "$cluster"); do
    pin_process "$pid" "$(format_cores "$node_core_count" 2)"
  done
  pin_process "$node_pid" "$(format_cores 0 "$node_core_count")"
  driver_cores=$(format_cores $((node_core_count + 2)) ${#cores[@]})
}

# $1 is the warm-up and $2 the duration of each command, in seconds.
run_driver() {
  taskset --cpu-list "$driver_cores" "${DRIVER:-benchmarks/comparison/run}" resp --port "$PORT" \
    --pid "$node_pid" --warm-up-s "$1" --duration-s "$2" "${dataset[@]}" "${@:3}"
}

# Fills the cache, and lets the JIT compiler finish before it has to share the node's cores.
prepare_node() {
  run_driver 2 1 --read-all "$@" MGET GET CMGET >/dev/null
  pin_cluster
}

measure_cores() {
  dataset=(--keys "${KEYS:-5000000}" --value-bytes 200)
  local load_option=(--load)
  for core_count in 1 4; do
    start_cluster "$core_count" --set cache_size_mb=2048
    prepare_node "${load_option[@]}"
    load_option=()
    echo "$core_count cores"
    run_driver 3 3 --connections 200 --threads 12 MGET GET
    run_driver 3 3 --connections 200 --threads 12 --pipeline 16 GET
  done
  grep -E '^cache_(rows|used_bytes)' < <(read_info)
}

read_info() {
  exec 3<>"/dev/tcp/127.0.0.1/$PORT"
  printf 'INFO\r\nQUIT\r\n' >&3
  tr -d '\r' <&3
}

measure_shapes() {
  start_cluster 1
  dataset=(--keys "${KEYS:-200000}" --value-bytes 200)
  prepare_node --load
  for page_size in 1 5 20 100 500; do run_driver 1 3 --page-size "$page_size" MGET; done
  for connection_count in 1 4 50 500 2000; do
    echo -n "$connection_count connections: "
    run_driver 1 3 --connections "$connection_count" GET
  done
  echo quorum
  run_driver 5 3 --options QUORUM --connections 500 CGET CMGET
  for values in 10/200000 4096/20000 100000/1000; do
    echo "values of ${values%/*} bytes"
    dataset=(--value-bytes "${values%/*}" --keys "${values#*/}")
    run_driver 1 3 --load GET MGET
  done
  ./currant cluster stop --dir "$cluster" >/dev/null
  cluster=$run_directory/two-shards
  start_cluster 1 --regions 1 --shards 2
  dataset=(--keys "${KEYS:-200000}" --value-bytes 200)
  prepare_node --load
  echo "half of the keys forwarded"
  run_driver 5 3 GET MGET
}

# A cached row of 216 bytes takes about 272.
measure_small_cache() {
  local key_count=${KEYS:-50000000}
  dataset=(--keys "$key_count" --value-bytes 200 --distribution zipf)
  start_cluster 3 --regions 1 --set "cache_size_mb=$((key_count * 272 / 10 >> 20))"
  run_driver 60 1 --load MGET >/dev/null
  pin_cluster
  for connection_count in 4 16 50; do
    echo "$connection_count connections"
    run_driver 1 10 --connections "$connection_count" GET MGET
  done
  grep -E '^(cache_(rows|disk_reads)|reads_watermark)' < <(read_info)
}

# The rows exceed the cache, and each pass rewrites all of them with values of another size.
measure_soak() {
  export CURRANT_NODE_JAVA_OPTIONS='-Xms512m -Xmx512m'
  start_cluster 1 --set cache_size_mb=256 --set log_retention_mb=128
  local end_seconds=$((SECONDS + 60 * ${MINUTES:-30})) value_sizes=(400 250 600) pass
  for ((pass = 0; SECONDS < end_seconds; pass++)); do
    dataset=(--keys "${KEYS:-1000000}" --value-bytes "${value_sizes[pass % 3]}")
    run_driver 1 15 --load --distribution zipf MGET GET CMGET
    echo "$SECONDS s: $(grep -E '^(VmHWM|VmRSS)' "/proc/$node_pid/status" | xargs)" \
      "$(grep -E '^cache_(rows|used_bytes)' < <(read_info) | xargs)"
  done
}

case ${1:-} in
  cores) measure_cores ;;
  shapes) measure_shapes ;;
  small-cache) measure_small_cache ;;
  soak) measure_soak ;;
  *) trap - EXIT; rmdir "$run_directory"; echo "usage: $0 cores | shapes | small-cache | soak" >&2; exit 2 ;;
esac

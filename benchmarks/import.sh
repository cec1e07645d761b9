#!/usr/bin/env bash
# Imports generated rows into a new local cluster of one shard, and compares its replicas. With
# READS_PER_S, the standard mix is measured for DURATION_S from the start of the import.
# Usage: benchmarks/import.sh DIRECTORY BASE_PORT ROW_COUNT [READS_PER_S DURATION_S]
# Environment: CLUSTER_OPTIONS for `cluster start`. DIRECTORY keeps the input for the next run.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh
directory=$1 base_port=$2 row_count=$3 reads_per_s=${4:-0} duration_s=${5:-60}
input=$directory/rows-$row_count.csv cluster=$directory/cluster

# Prints the row count and the hash of the node on port $1.
print_digest() {
  exec 3<>"/dev/tcp/127.0.0.1/$1"
  printf 'DIGEST\r\n' >&3
  sed -n '2{s/\r//p;q}' <&3
}

mkdir -p "$directory"
if [[ ! -f $input ]]; then
  generate_rows "$row_count" >"$input.partial"
  mv "$input.partial" "$input"
fi
[[ ! -e $cluster ]] || { echo "$cluster exists already" >&2 && exit 1; }
# shellcheck disable=SC2086 # The variable holds several options.
./currant cluster start --dir "$cluster" --base-port "$base_port" ${CLUSTER_OPTIONS:-} >/dev/null
trap './currant cluster stop --dir "$cluster" >/dev/null; rm -r "$cluster"' EXIT

if ((reads_per_s > 0)); then
  start_seconds=$(($(date +%s) + 35))
  ./currant bench scenarios/standard.yaml --topology "$cluster/topology.json" --shards 1 \
    --keys 100000 --reads-per-s "$reads_per_s" --writes-per-s $((reads_per_s * 3 / 100)) \
    --warm-up-s 12 --duration-s "$duration_s" --start-at "$(date -u -d "@$start_seconds" +%FT%TZ)" &
  bench_pid=$!
  sleep $((start_seconds - $(date +%s)))
fi
./currant import "$input" --address "127.0.0.1:$base_port" --checkpoint-dir "$cluster" 2>/dev/null
bench_exit_code=0
[[ -z ${bench_pid:-} ]] || wait "$bench_pid" || bench_exit_code=$?

digests=$(
  for port in "$base_port" $((base_port + 4)) $((base_port + 8)); do print_digest "$port" & done
  wait
)
echo "rows and hash of each replica: ${digests//$'\n'/ }"
(($(sort -u <<<"$digests" | wc -l) == 1 && ${digests%%:*} >= row_count && bench_exit_code == 0))

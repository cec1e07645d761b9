#!/usr/bin/env bash
# Deletes 90% of the rows of a local cluster, and compares node a0 after the purge with that of a
# fresh cluster which holds the remaining rows. Fails if a figure exceeds 1.5 times the fresh one.
# Usage: benchmarks/purge.sh [ROW_COUNT [RETENTION_S [WAIT_S]]]
# It measures WAIT_S after the retention, or with WAIT_S=0 once every node has purged.
# Environment: BASE_PORT, TMPDIR, CACHE_SIZE_MB. Needs jq and redis-cli.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/common.sh
row_count=${1:-5000000} retention_s=${2:-30} wait_s=${3:-600}

# Prints the INFO field $2 of node $1.
print_field() {
  redis-cli -p "${node_addresses[$1]#*:}" INFO | tr -d '\r' | sed -n "s/^$2://p"
}

# Imports the file $1 into a new cluster.
load_cluster() {
  start_temporary_cluster "$(format_cores 0 ${#cores[@]})" \
    --set "tombstone_retention_s=$retention_s" --set "cache_size_mb=${CACHE_SIZE_MB:-2048}"
  ./currant import "$1" --address "${node_addresses[0]}" --checkpoint-dir "$cluster_directory" >&2
}

# Prints the milliseconds of each of $1 full scans, sorted.
time_scans() {
  local run start_nanos cursor
  for ((run = 0; run < $1; run++)); do
    start_nanos=$(date +%s%N) cursor=0
    while :; do
      cursor=$(redis-cli -p "${node_addresses[0]#*:}" SCAN "$cursor" COUNT 10000 | sed -n 1p)
      ((cursor != 0)) || break
    done
    echo $((($(date +%s%N) - start_nanos) / 1000000))
  done | sort -n
}

# Prints the name $1, the MB of rows/, of the data directory and of the cache, and the median scan.
print_figures() {
  local directory
  directory=$(jq -r '.nodes[0].data_directory' "$cluster_directory/cluster.json")
  echo "$1 $(du -sB 1MB "$directory/rows" | cut -f1) $(du -sB 1MB "$directory" | cut -f1)" \
    "$(($(print_field 0 cache_used_bytes) / 1000000)) $(time_scans 5 | sed -n 3p)"
}

has_purged() {
  local index
  for index in 0 1 2; do
    (($(print_field "$index" purged_tombstones) >= deleted_count && !$(print_field "$index" purge_running))) || return 1
  done
}

measure_purged_cluster() {
  load_cluster "$input_directory/all.csv"
  ./currant delete "$input_directory/deleted.txt" --lines --address "${node_addresses[0]}" \
    --checkpoint-dir "$cluster_directory" >&2
  local due_seconds=$((SECONDS + retention_s))
  print_figures deleted
  until has_purged || ((SECONDS > due_seconds + 600)); do sleep 1; done
  echo "the purge ended $((SECONDS - due_seconds)) s after the retention" >&2
  ((SECONDS > due_seconds + wait_s)) || sleep $((due_seconds + wait_s - SECONDS))
  print_figures purged
  ./currant export "$input_directory/export.csv" --address "${node_addresses[0]}" >&2
  cmp <(cut -d, -f1,2 "$input_directory/export.csv" | tr -d '\r' | sort) <(sort "$input_directory/kept.csv")
}

measure_fresh_cluster() {
  load_cluster "$input_directory/kept.csv"
  print_figures fresh
}

read_cores
input_directory=$(mktemp -d)
trap 'rm -r "$input_directory"' EXIT
generate_rows "$row_count" >"$input_directory/all.csv"
awk 'NR % 10 == 1' "$input_directory/all.csv" >"$input_directory/kept.csv"
awk -F, 'NR % 10 != 1 { print $1 }' "$input_directory/all.csv" >"$input_directory/deleted.txt"
deleted_count=$(wc -l <"$input_directory/deleted.txt")

(measure_fresh_cluster) >"$input_directory/figures"
(measure_purged_cluster) >>"$input_directory/figures"
awk 'BEGIN { format = "%-8s %8s %13s %9s %8s\n"; printf format, "", "rows MB", "directory MB", "cache MB", "scan ms" }
  { printf format, $1, $2, $3, $4, $5; for (i = 2; i <= 5; i++) figures[$1, i] = $i }
  END {
    for (i = 2; i <= 5; i++) {
      ratios[i] = sprintf("%.2f", figures["purged", i] / figures["fresh", i])
      if (ratios[i] + 0 > 1.5) exit_code = 1
    }
    printf format, "ratio", ratios[2], ratios[3], ratios[4], ratios[5]
    exit exit_code
  }' "$input_directory/figures"

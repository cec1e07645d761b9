# shellcheck shell=bash
# Functions that the benchmark scripts share. They run in the repository's root.

# Sets the array `cores` to this shell's CPU affinity.
read_cores() {
  mapfile -t cores < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/$$/status | tr , '\n' |
    while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
}

# Prints $2 elements of `cores` from index $1 on, in the syntax of taskset.
format_cores() {
  local IFS=,
  echo "${cores[*]:$1:$2}"
}

pin_process() {
  taskset --all-tasks --pid --cpu-list "$2" "$1" >/dev/null
}

# Starts a cluster of the checkout $CHECKOUT (default: this one) on the cores $1, with the further
# arguments, and stops it at exit. Sets `cluster_directory`, and the arrays `node_addresses` and
# `node_pids` in the order of cluster.json. With USES_TLS=1, the nodes also accept TLS. Needs jq.
start_temporary_cluster() {
  launcher=${CHECKOUT:-.}/currant
  cluster_directory=$(mktemp -d)
  trap '"$launcher" cluster stop --dir "$cluster_directory" >/dev/null; rm -rf "$cluster_directory"' EXIT
  local tls_options=()
  if [[ ${USES_TLS:-} ]]; then
    "$launcher" cluster secrets --output-dir "$cluster_directory" >/dev/null
    tls_options=(--set tls_required=false --set "tls_ca_file=$cluster_directory/ca.crt"
      --set "tls_key_file=$cluster_directory/ca.key")
  fi
  taskset --cpu-list "$1" "$launcher" cluster start --dir "$cluster_directory" \
    --base-port "${BASE_PORT:-7400}" "${tls_options[@]}" "${@:2}" >/dev/null
  mapfile -t node_addresses < <(jq -r '.nodes[] | .addresses[.region]' "$cluster_directory/cluster.json")
  mapfile -t node_pids < <(jq '.nodes[].pid' "$cluster_directory/cluster.json")
}

# Prints $1 rows as CSV, with keys of 16 bytes, and values of 100 to 300.
generate_rows() {
  awk -v row_count="$1" 'BEGIN {
    srand(1)
    for (i = 0; i < 20000; i++) pool = pool sprintf("%c", 97 + int(26 * rand()))
    print "key,value"
    for (i = 0; i < row_count; i++)
      printf "bulk:%011d,%s\n", i, substr(pool, 1 + int(19000 * rand()), 100 + int(201 * rand()))
  }'
}

#!/usr/bin/env bash
# Rotates each secret of a local cluster with read replicas, as docs/rotation.md describes, under
# scenarios/rotation.yaml and a continuous import. Fails if the benchmark, the import or a step does.
# Usage: benchmarks/rotation.sh NEW_DIRECTORY BASE_PORT [OPTION_OF_BENCH...]
# STEPS='check check check check' gives a control run, without a rotation. CLUSTER_OPTIONS go to
# `cluster start`. An import sends nothing until it has thousands of rows; see IMPORT_ROWS_PER_S.
set -euo pipefail
directory=$(realpath -m "$1") port=$2
shift 2
cd "$(dirname "$0")/.."
topology=$directory/topology.json
secrets=(cluster.secret client.password feed.password admin.password ca.key)

mkdir "$directory"
echo 'feed read-write keys=feed:*' >"$directory/users.conf"
./currant cluster secrets --output-dir "$directory" >/dev/null
./currant cluster start --dir "$directory" --base-port "$port" --read-replicas 1 ${CLUSTER_OPTIONS:-} \
  --set "tls_ca_file=$directory/ca.crt" --set "tls_key_file=$directory/ca.key" \
  --set "client_password_file=$directory/client.password" --set "users_file=$directory/users.conf" \
  --set "admin_password_file=$directory/admin.password" >/dev/null
trap 'touch "$directory/done"; wait; ./currant cluster stop --dir "$directory" >/dev/null' EXIT

# Prints rows each second until the file `done` exists.
generate_rows() {
  local batch=0
  echo key,value
  until [[ -e $directory/done ]]; do
    seq -f "feed:$((batch++)):%g,1" "${IMPORT_ROWS_PER_S:-2000}"
    sleep 1
  done
}

generate_rows | ./currant import - --format csv --address "127.0.0.1:$port" --user feed \
  --password-file "$directory/feed.password" --ca-file "$directory/ca.crt" &
import_pid=$!
start_s=$(($(date +%s) + 90))
./currant bench scenarios/rotation.yaml --topology "$topology" \
  --start-at "$(date -u -d "@$start_s" +%FT%TZ)" "$@" &
bench_pid=$!
sleep $((start_s + 5 - $(date +%s)))

for secret in "${secrets[@]}"; do
  for step in ${STEPS:-add switch retire check}; do
    ./currant cluster rotate "$step" "$directory/$secret" --topology "$topology" --timeout-s 30 \
      >"$directory/step.log" 2>&1 || { cat "$directory/step.log"; exit 1; }
    echo "second $(($(date +%s) - start_s)): $step $secret"
  done
done
kill -0 "$bench_pid" || { echo "the load ended before the rotations; raise --duration-s"; exit 1; }
wait "$bench_pid"
touch "$directory/done"
wait "$import_pid"

#!/usr/bin/env bash
# Writes files.zip beside this script. Usage: create-fixture.sh CURRANT_OF_72d2396 BASE_PORT
set -euo pipefail
currant=$1 port=$2
archive=$(realpath "$(dirname "$0")")/files.zip
work=$(mktemp -d)
trap '"$currant" cluster stop --dir "$work/cluster"; rm -rf "$work"' EXIT
cd "$work"
start_cluster() {
  "$currant" cluster start --dir cluster --shards 2 --base-port "$port" --set cache_size_mb=64
}

start_cluster
(echo key,value; seq 0 499 | sed 's/.*/key&,old&/') >rows.csv
"$currant" import rows.csv --address "127.0.0.1:$port"
# The restart moves these rows to table files; the later writes stay in the log.
"$currant" cluster stop --dir cluster
start_cluster
(seq 0 19 | sed 's/.*/SET key& new&/'; seq 20 39 | sed 's/^/DEL key/') | redis-cli -p "$port" >/dev/null
redis-cli -p "$port" CGET key0 | tail -1 >token
"$currant" backup backup --address "127.0.0.1:$port"
kill -KILL $(sed -n 's/.*"pid" : \([0-9]*\).*/\1/p' cluster/cluster.json | head -3)
"$currant" cluster stop --dir cluster

rm -f "$archive"
zip -q9rX "$archive" token backup cluster/*.json cluster/*/data -x '*/LOG*'

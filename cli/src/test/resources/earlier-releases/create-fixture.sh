#!/usr/bin/env bash
# Writes COMMIT.zip beside this script. Usage: create-fixture.sh COMMIT CURRANT_OF_THAT_COMMIT BASE_PORT
set -euo pipefail
commit=$1 currant=$2 port=$3
archive=$(realpath "$(dirname "$0")")/$commit.zip
work=$(mktemp -d)
trap '"$currant" cluster stop --dir "$work/cluster"; rm -rf "$work"' EXIT
cd "$work"
start_cluster() {
  "$currant" cluster start --dir cluster --base-port "$port" --set cache_size_mb=64 "$@"
}

(echo key,value; seq 0 499 | sed 's/.*/key&,old&/') >rows.csv
if [[ $commit == 72d2396 ]]; then
  start_cluster --shards 2
  "$currant" import rows.csv --address "127.0.0.1:$port"
else
  # Later releases also store a purge and a slot move.
  start_cluster --set warm_up=false --set tombstone_retention_s=1
  "$currant" import rows.csv --address "127.0.0.1:$port"
  redis-cli -p "$port" DEL purged >/dev/null
  until redis-cli -p "$port" INFO | grep '^purged_tombstones:1' >/dev/null; do sleep 1; done
  "$currant" cluster reshard --dir cluster --shards 2
fi
# From 0.3.0 on, rows can have attributes.
write_attribute_rows() {
  [[ $commit =~ ^(72d2396|9bc03b84|e6180f52|e624171c)$ ]] || redis-cli -p "$port" >/dev/null <<END
HSET $1:hash price 1999 stock 3
HINCRBY $1:hash stock -1
SET $1:deadline value PXAT 4102444800000
SET $1:expired value PX 2000
CSET $1:sequence value SEQUENCE 7
CDEL $1:deleted SEQUENCE 7
END
}
write_attribute_rows table
# The restart moves these rows to table files; the later writes stay in the log.
"$currant" cluster stop --dir cluster
start_cluster --shards 2 --set warm_up=false
[[ $commit == 72d2396 ]] || "$currant" export all.csv --address "127.0.0.1:$port" --cursor-file change-cursor
(seq 0 19 | sed 's/.*/SET key& new&/'; seq 20 39 | sed 's/^/DEL key/') | redis-cli -p "$port" >/dev/null
write_attribute_rows log
redis-cli -p "$port" CGET key0 | tail -1 >token
redis-cli -p "$port" SCAN 0 COUNT 100 >scan-cursor
"$currant" backup backup --address "127.0.0.1:$port"
kill -KILL $(sed -n 's/.*"pid" : \([0-9]*\).*/\1/p' cluster/cluster.json | head -3)
"$currant" cluster stop --dir cluster

rm -f "$archive"
zip -q9rX "$archive" token ./*-cursor backup cluster/*.json cluster/*/data -x '*/LOG*'

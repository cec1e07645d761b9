#!/usr/bin/env bash
# Restarts each node with SIGTERM while redis-py, Jedis and Lettuce read in cluster mode in every
# region, and prints their failures and latency.
# Usage: benchmarks/stock-client-restart.sh [CLUSTER_START_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."
./currant test -pl cli -am -Dtest=StockClientRestartBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dcurrant.startOptions="${*:---shards 2 --read-replicas 1}" | grep -E '^(\||\[ERROR)'

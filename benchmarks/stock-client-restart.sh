#!/usr/bin/env bash
# Restarts each node with SIGTERM while redis-py, Jedis and Lettuce read in cluster mode in every
# region, and prints their failures and latency.
# All voters go first; with RESTART_ORDER=region, each read replica directly follows its voter.
# Usage: benchmarks/stock-client-restart.sh [CLUSTER_START_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."
./currant test -pl cli -am -Dtest=StockClientRestartBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dcurrant.startOptions="${*:---read-replicas 1}" | grep -E '^(\||\[ERROR)'

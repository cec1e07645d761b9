#!/usr/bin/env bash
# Profiles the estimator on the near and the far node under one kind of traffic. See
# docs/performance.md. Needs 6 cores.
#   profile-traffic.sh mix POLICY       the standard mix at READS_PER_S, on nodes of one core
#   profile-traffic.sh pages POLICY     only MGET, in closed loop, on the far node
#   profile-traffic.sh catch-up POLICY  a node misses an import under that mix: before the kill, during
#                                       the load, and from the restart on
# KEYS replaces the number of keys, and BASE_PORT the first port. For catch-up, KEYS is the size of
# the import, CATALOG_KEYS that of the catalog, and RECOVERY_S the length of the last profile.
set -euo pipefail
cd "$(dirname "$0")/../.."
source benchmarks/common.sh
read_cores

[[ $# == 2 && $1 =~ ^(mix|pages|catch-up)$ ]] ||
  { echo "usage: $0 mix | pages | catch-up ACK_HOLD_POLICY" >&2; exit 2; }
readonly PORT=${BASE_PORT:-7400}
run_directory=$(mktemp -d)
cluster=$run_directory/cluster
cluster_options=(--dir "$cluster" --base-port "$PORT" --set "ack_hold=$2")
trap 'wait; ./currant cluster stop --dir "$cluster" &>/dev/null || true; rm -rf "$run_directory"' EXIT

# The debug information of inlined code charges the estimator with its callers' work, so its entry
# points stay calls. That adds their overhead to the result.
export CURRANT_NODE_JAVA_OPTIONS='-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints -XX:CompileCommand=quiet'
for method in ReadScorer::{replayRead,tryEstimate,forecastConfidence} Estimator::{updateHistory,rebuildModel}; do
  CURRANT_NODE_JAVA_OPTIONS+=" -XX:CompileCommand=dontinline,*$method"
done
# Attaching the profiler later would make the JVM discard its compiled code.
CURRANT_NODE_JAVA_OPTIONS+=" -agentpath:$PWD/benchmarks/estimator/target/libasyncProfiler.so"

find_node_pid() {
  pgrep -f "$cluster/$1/node.conf"
}

# Profiles the nodes from $3 on together for $2 seconds, and labels the results with $1.
profile_nodes() {
  local node profile_pids=()
  for node in "${@:3}"; do
    echo "$1, $node: $(benchmarks/estimator/run profile "$(find_node_pid "$node")" "$2")" &
    profile_pids+=($!)
  done
  wait "${profile_pids[@]}"
}

start_bench() {
  local reads_per_second=${READS_PER_S:-450000}
  ./currant bench "$@" "${cluster_options[@]}" --reads-per-s "$reads_per_second" \
    --writes-per-s $((reads_per_second * 3 / 100)) >"$run_directory/output" 2>&1 &
  bench_pid=$!
}

wait_for_output() {
  until grep -qsE "$1" "$run_directory/output"; do
    kill -0 "$bench_pid" 2>/dev/null || { cat "$run_directory/output" >&2; exit 1; }
    sleep 0.5
  done
}

# Gives each node one of the last three cores, and the other processes the rest.
pin_cluster() {
  other_cores=$(format_cores 0 $((${#cores[@]} - 3)))
  local pid node node_count=0
  for pid in $(pgrep -f "$cluster"); do pin_process "$pid" "$other_cores"; done
  for node in a0 b0 c0; do pin_process "$(find_node_pid $node)" "${cores[-++node_count]}"; done
}

profile_mix() {
  start_bench scenarios/standard.yaml --shards 1 --set io_threads=1 --keys "${KEYS:-5000000}" \
    --duration-s 70
  wait_for_output ' 10 s'
  sleep 5
  pin_cluster
  for _ in 1 2 3; do profile_nodes mix 10 a0 c0; done
}

profile_pages() {
  ./currant cluster start "${cluster_options[@]}" --set io_threads=1 --set cache_size_mb=2048 >/dev/null
  local driver=(benchmarks/comparison/run resp --keys "${KEYS:-5000000}" --pid "$(find_node_pid c0)")
  "${driver[@]}" --port "$PORT" --load >/dev/null
  driver+=(--port $((PORT + 8)))
  "${driver[@]}" --read-all --duration-s 15 MGET >/dev/null
  pin_cluster
  for distribution in uniform zipf; do
    taskset --cpu-list "$other_cores" "${driver[@]}" --distribution $distribution --duration-s 30 MGET &
    sleep 8
    for _ in 1 2 3; do profile_nodes "$distribution" 6 c0; done
    wait
  done
}

# Profiles the nodes from $3 on until the command $2 succeeds, and labels the results with $1.
profile_until() {
  local node
  declare -A node_pids
  for node in "${@:3}"; do
    node_pids[$node]=$(find_node_pid "$node")
    benchmarks/estimator/run start "${node_pids[$node]}"
  done
  until eval "$2" || ! kill -0 "$bench_pid" 2>/dev/null; do sleep 0.2; done
  for node in "${@:3}"; do
    echo "$1, $node: $(benchmarks/estimator/run stop "${node_pids[$node]}")"
  done
}

profile_catch_up() {
  local recovery_seconds=${RECOVERY_S:-90} end_seconds
  cat >"$run_directory/catch-up.yaml" <<EOF
cluster: {shards: 1, rtt_ms: [12, 70, 62]}
catalog: {min_value_bytes: 50, max_value_bytes: 150, keys: ${CATALOG_KEYS:-1000000}}
warm_up_s: 10
duration_s: 3600
traffic:
  - {kind: standard}
  - {kind: import, start_s: 42, keys: ${KEYS:-50000000}}
faults:
  - {kind: kill, node: c0, start_s: 40, until_bulk_ends: true}
EOF
  start_bench "$run_directory/catch-up.yaml"
  wait_for_output ' 10 s'
  end_seconds=$((SECONDS + 24))
  profile_until steady '((SECONDS >= end_seconds))' c0 a0 b0
  wait_for_output 'fault: kill'
  sleep 1
  profile_until load 'find_node_pid c0 >/dev/null' a0 b0
  sleep 2 # jcmd cannot attach earlier.
  end_seconds=$((SECONDS + recovery_seconds))
  profile_until catch-up '((SECONDS >= end_seconds))' c0 a0 b0
  ./currant cluster status --dir "$cluster" || true
  tail -n 2 "$run_directory/output"
  kill "$bench_pid"
}

# Builds the tools before anything is timed.
benchmarks/estimator/run &>/dev/null || true
"profile_${1/-/_}"
if [[ -n ${bench_pid:-} ]]; then
  wait "$bench_pid" || true
  grep -E 'PASSED|FAILED|BROKEN' "$run_directory/output" || [[ $1 == catch-up ]]
fi

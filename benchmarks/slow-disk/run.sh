#!/usr/bin/env bash
# Runs `currant bench` with the library that faults of kind slow_disk need. Needs Linux and cc.
# Usage: benchmarks/slow-disk/run.sh SCENARIO [BENCH_OPTION...]
set -euo pipefail
script_directory=$(dirname "$0")
SLOW_DISK_DIRECTORY=$(mktemp -d)
export SLOW_DISK_DIRECTORY
trap 'rm -r "$SLOW_DISK_DIRECTORY"' EXIT
cc -O2 -shared -fPIC -o "$SLOW_DISK_DIRECTORY/slow-disk.so" "$script_directory/slow-disk.c"
LD_PRELOAD=$SLOW_DISK_DIRECTORY/slow-disk.so "$script_directory/../../currant" bench "$@"

#!/usr/bin/env bash
# Builds the benchmarks against the launcher's latest build. Needs JAVA_HOME and gcc.
set -e
cd "$(dirname "$0")"
mkdir -p target/lib
[[ -f target/lib/aeron-all-1.51.0.jar ]] || mvn -q -B dependency:copy-dependencies -DoutputDirectory=target/lib
cp -f ../../.build/latest/lib/*.jar target/lib/
gcc -O2 -Wall -pthread -o target/lossy_link lossy_link.c -lm
"$JAVA_HOME/bin/javac" -proc:none -d target/classes -cp 'target/lib/*' src/*.java

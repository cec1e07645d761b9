#!/usr/bin/env bash
# stream.sh TRANSPORT WRITES_PER_S SECONDS LOSS_PERCENT BURST_PACKETS BURST_MS MBIT SEED
# Prints the watermark age over a 70 ms round trip. Needs root, and build.sh first.
source "$(dirname "$0")/link.sh"
start_link 70 "${@:4}"
run_side() {
  ip netns exec "$1" timeout $(($4 + 60)) "$JAVA_HOME/bin/java" -Xms256m -Xmx1g -XX:+UseSerialGC -Xmn32m \
    -XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.defaultLogLevel=error --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    --add-opens java.base/jdk.internal.misc=ALL-UNNAMED --add-opens java.base/java.util.zip=ALL-UNNAMED \
    -cp "${CORE_CLASSES:-}:$directory/target/classes:$directory/target/lib/*" StreamBenchmark "${@:2}"
}
export AERON_DIRECTORY=$(mktemp -d /dev/shm/transport.XXXXXX)
run_side "$target_host" "$1" "$2" "$3" receiver &
receiver_pid=$!
run_side "$source_host" "$1" "$2" "$3" sender
wait $receiver_pid
rm -rf "$AERON_DIRECTORY"

#!/bin/sh
# Usage: prepare-marker.sh DATA_DIRECTORY MARKER_DIRECTORY OWNER
#
# Gives the marker directory to the node's user. Keeps the marker only if the data volume has stayed
# attached to this host since the last pod. Otherwise the node may have run on another host, and the
# marker would prove a snapshot from before that move complete. See journal/containers.md.
set -eu

device=/sys/dev/block/$(stat --format %Hd:%Ld "$1")
# Linux numbers each attachment of a disk. A partition has that number in its parent directory.
attachment=$(cat "$device/diskseq" "$device/../diskseq" 2>/dev/null || true)
if [ -z "$attachment" ] || [ "$attachment" != "$(cat "$2/attachment" 2>/dev/null)" ]; then
  rm -f "$2"/*.marker
fi
echo "$attachment" >"$2/attachment"
chown "$3" "$2"

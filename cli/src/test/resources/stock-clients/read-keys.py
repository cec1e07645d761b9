"""Usage: python3 read-keys.py PORT KEY...

Reads the keys in turn in cluster mode until standard input closes. Prints one line per read: the
key, the start and the end in nanoseconds since the epoch, and the value or the error.
"""
import itertools
import select
import sys
import time

import redis

READ_INTERVAL_SECONDS = 0.002

client = redis.RedisCluster(host="127.0.0.1", port=int(sys.argv[1]), decode_responses=True)
for key in itertools.cycle(sys.argv[2:]):
    start_nanos = time.time_ns()
    try:
        result = client.get(key)
    except Exception as error:  # RedisClusterException is not a RedisError.
        result = repr(error)
    print(key, start_nanos, time.time_ns(), result, flush=True)
    if select.select([sys.stdin], [], [], READ_INTERVAL_SECONDS)[0]:
        break

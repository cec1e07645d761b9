"""Writes in one region and reads that write in another, with redis-py.

Usage: python3 cget.py WRITER_PORT READER_PORT
"""
import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

# By default, redis-py resends a write that got no reply, which could overwrite a newer value.
writer, reader = (
    redis.Redis("127.0.0.1", int(port), decode_responses=True, retry=Retry(NoBackoff(), 0))
    for port in sys.argv[1:3]
)
version, token = writer.execute_command("CSET", "item:python", "19.99")
# Pass the reply's token to the next call.
value, version, confidence, path, token = reader.execute_command(
    "CGET", "item:python", "CONFIDENCE", "0.9999", "SESSION", token
)
print(f"{value} at confidence {confidence} by {path}")

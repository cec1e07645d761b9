"""Writes through redis-py's cluster client, which is set up never to resend a command.

Usage: python3 cluster.py PORT
"""
import sys

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterPipeline, RedisCluster
from redis.retry import Retry

# A pipeline ignores `retry`, and resends each command that failed with one of these errors.
ClusterPipeline.ERRORS_ALLOW_RETRY = (redis.exceptions.MovedError,)
if redis.VERSION[0] >= 6:
    options = {"retry": Retry(NoBackoff(), 0)}
else:
    # Version 4.3 sends a command up to five times within one attempt.
    RedisCluster.RedisClusterRequestTTL = 1
    options = {"cluster_error_retry_attempts": 1}

# By default, the client forgets a seed node that was down when it last loaded the slot map.
client = RedisCluster("127.0.0.1", int(sys.argv[1]), decode_responses=True, dynamic_startup_nodes=False, **options)
pipeline = client.pipeline()
pipeline.execute_command("CSET", "item:python", "19.99")
[(version, token)] = pipeline.execute()
print(f"saved as version {version}")

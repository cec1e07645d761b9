"""Usage: python3 check-redis-py.py standalone|cluster PORT"""
import sys
import unittest

import redis

mode, port = sys.argv[1], int(sys.argv[2])
client_class = redis.RedisCluster if mode == "cluster" else redis.Redis
client_name = "check@shard" if mode == "cluster" else "check"
client = client_class(host="127.0.0.1", port=port, decode_responses=True, client_name=client_name)
checks = unittest.TestCase()

keys = [f"redis-py:{mode}:{index}" for index in range(20)]
pipeline = client.pipeline(transaction=False)
for key in keys:
    pipeline.set(key, key)
checks.assertEqual(pipeline.execute(), [True] * len(keys))
checks.assertEqual([client.get(key) for key in keys], keys)
read_keys = client.mget_nonatomic if mode == "cluster" else client.mget
checks.assertEqual(read_keys(keys), keys)
checks.assertEqual(client.execute_command("CGET", keys[0], "CONFIDENCE", "1")[0], keys[0])
checks.assertCountEqual(client.scan_iter(match=f"redis-py:{mode}:*"), keys)
checks.assertEqual(list(client.scan_iter(_type="list")), [])
checks.assertEqual([(client.type(key), client.strlen(key)) for key in keys], [("string", len(key)) for key in keys])
if mode == "standalone":
    checks.assertEqual(client.client_info()["name"], client_name)
    checks.assertIn(client_name, [entry["name"] for entry in client.client_list()])
    # The default pipeline is a transaction.
    checks.assertRaisesRegex(redis.ResponseError, "atomic", client.pipeline().set(keys[0], "new").execute)
    checks.assertEqual(client.get(keys[0]), keys[0])
checks.assertEqual(client.delete(keys[0]), 1)
checks.assertIsNone(client.get(keys[0]))
checks.assertEqual(client.incr(keys[0]), 1)
# A cluster client itself refuses a command that COMMAND does not list.
checks.assertRaises(redis.RedisError, client.lpop, keys[0])
print(len(client.get_primaries()) if mode == "cluster" else 1, "nodes")

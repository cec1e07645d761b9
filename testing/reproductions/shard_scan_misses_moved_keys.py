"""Bug 243: a client that scans each shard it knows misses the keys of a shard that was added an hour ago.

The nodes' clocks are advanced by 61 minutes, or by 50 with --control. An old and a new connection then scan.
"""
import time

import gate_cluster
from history_script import execute_until_success

KEY_COUNT = 100


def connect_scanner(cluster):
    connection = cluster.connect_node("a0")
    connection.execute_command("CLIENT", "SETNAME", "indexer@shard")
    return connection


def scan_keys(connection):
    cursor, keys = 0, set()
    while cursor != "0":
        cursor, page = execute_until_success(connection, "SCAN", cursor)
        keys.update(page)
    return keys


def check_shard_scan(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory, region_count=1) as cluster:
        connection = connect_scanner(cluster)
        for index in range(KEY_COUNT):
            execute_until_success(connection, "SET", f"item:{index}", index)
        cluster.run_cluster_command("reshard", "--shards", "2")
        for node in cluster.list_nodes():
            cluster.get_faults(node["id"]).update_state(lost_nanos=-(50 if is_control else 61) * 60 * 10**9)
        time.sleep(2)
        key_count = min(len(scan_keys(scanner)) for scanner in (connection, connect_scanner(cluster)))
        print(f"the scan returned {key_count} of {KEY_COUNT} keys")
        return key_count < KEY_COUNT


gate_cluster.run_script(check_shard_scan)

"""Bug 75: a reader that takes each page of CHANGES from another replica never gets past a burst of writes.

No fault is injected. --control takes every page from one node.
"""
from history_script import execute_until_success, run_script

KEY_COUNT = 1000
PAGE_ROW_COUNT = 10
MAX_PAGE_COUNT = 3 * KEY_COUNT // PAGE_ROW_COUNT


def run_trials(cluster, is_control):
    connections = [cluster.connect_node(node_id) for node_id in ("a0", "a0" if is_control else "b0")]
    cursor = execute_until_success(connections[0], "CHANGES", "NOW")[0]
    execute_until_success(connections[0], "MSET", *(word for index in range(KEY_COUNT) for word in (f"item:{index}", 1)))
    keys = set()
    for index in range(MAX_PAGE_COUNT):
        cursor, _, rows, _ = execute_until_success(connections[index % 2], "CHANGES", cursor, "COUNT", PAGE_ROW_COUNT)
        keys.update(row[0] for row in rows)
    print(f"{MAX_PAGE_COUNT} pages returned {len(keys)} of {KEY_COUNT} keys")
    return int(len(keys) < KEY_COUNT), 1


run_script(run_trials)

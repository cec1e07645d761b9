"""Bug 904: a backup just after 200,000 keys have expired makes writes and updates of other keys fail.

--control takes no backup.
"""
import subprocess
import time

import gate_cluster
import harness

ROW_COUNT = 200_000


def check_writes(base_port: int, directory: str, is_control: bool) -> bool:
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        address = cluster.get_node("a0")["addresses"]["a"]
        deadline_seconds = int(time.time()) + 15
        with open(directory + "/sale.csv", "w") as input_file:
            input_file.write("key,value,encoding\n")
            input_file.writelines(f"sale:{index},1,deadline={deadline_seconds}000\n" for index in range(ROW_COUNT))
        subprocess.run([harness.LAUNCHER, "import", directory + "/sale.csv", "--address", address],
                       check=True, capture_output=True)
        time.sleep(max(0, deadline_seconds - time.time()))
        backup = None if is_control else subprocess.Popen(
            [harness.LAUNCHER, "backup", directory + "/shop.backup", "--address", address], stderr=subprocess.DEVNULL)
        connection = cluster.connect_node("a0")
        end_seconds = time.monotonic() + 20
        replies = []
        try:
            while time.monotonic() < end_seconds:
                replies += [connection.execute_command("SET", "price", 1), connection.execute_command("DECR", "stock")]
        finally:
            if backup:
                backup.kill()
                backup.wait()
        errors = [reply for reply in replies if isinstance(reply, harness.ErrorReply)]
        print(f"{len(errors)} of {len(replies)} commands failed: {set(errors)}")
        return bool(errors)


gate_cluster.run_script(check_writes)

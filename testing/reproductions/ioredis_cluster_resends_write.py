"""Bug 7: with the settings of docs/stock-clients.md, ioredis's cluster client must not resend a write.

Voter a0 hangs after it has replicated SET stock 5. Another client reads 5 and writes 0 through b0.
Then a0 is killed, and ioredis could send SET stock 5 again to the read replica.
Needs node, and ioredis in NODE_PATH.
"""
import signal
import subprocess
import time

from harness import Cluster
from operator_deployment import run_script, wait_until

CLIENT_SOURCE = """
const Redis = require("ioredis");
const [port, processId] = process.argv.slice(1).map(Number);
const client = new Redis.Cluster([{ host: "127.0.0.1", port }], {
  autoResendUnfulfilledCommands: false,
  redisOptions: { autoResendUnfulfilledCommands: false },
  retryDelayOnFailover: 0,
});
client.on("error", () => {});
async function writeStock() {
  for (let index = 0; index < 10; index++) await client.set("stock", "9");
  setTimeout(() => { process.kill(processId, "SIGSTOP"); console.log("PAUSED"); }, 45);
  console.log(await client.set("stock", "5").catch(String));
  client.disconnect();
}
writeStock();
"""


def check_resending(base_port, directory, _is_control):
    with Cluster(base_port, directory, "--read-replicas", "1", "--set", "cache_size_mb=128") as cluster:
        for node_id in ("a0", "a0-r1"):
            assert wait_until(lambda: cluster.connect_node(node_id).execute_command("PING") == "PONG", 60), node_id + " is not ready"
        arguments = (cluster.get_node("a0")["addresses"]["a"].split(":")[1], cluster.get_node("a0")["pid"])
        process = subprocess.Popen(["node", "-e", CLIENT_SOURCE, *map(str, arguments)],
                                   stdout=subprocess.PIPE, text=True)
        try:
            connection = cluster.connect_node("b0")
            try:
                if process.stdout.readline().strip() != "PAUSED":
                    raise RuntimeError("the ioredis client failed, or got its reply before the pause")
                assert wait_until(lambda: connection.execute_command("CGET", "stock", "QUORUM")[0] == "5", 5), "stock is not 5"
                print("first copy:", connection.execute_command("CGET", "stock", "QUORUM")[:2])
                if (reply := connection.execute_command("SET", "stock", "0")) != "OK":
                    raise RuntimeError(f"SET stock 0 failed: {reply}")
            finally:
                cluster.signal_node("a0", signal.SIGKILL)
            print("result of ioredis's SET:", process.communicate(timeout=30)[0].strip())
        finally:
            process.kill()
        time.sleep(1)
        value, version = connection.execute_command("CGET", "stock", "QUORUM")[:2]
        print(f"final value={value} version={version}, expected value=0")
        return value != "0"


run_script(check_resending)

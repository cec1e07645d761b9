"""Bug 512: a node restarts with a new IP address under its old name. Expected: it is READY 10 s after it listens."""
import signal

from deployment import Deployment, run_script, wait_until


def detect_fault(base_port: int, directory: str, is_control: bool) -> bool:
    with Deployment(base_port, directory) as deployment:
        deployment.start_nodes()
        # The second change follows a fresh lookup, so a cached address cannot expire by chance.
        for subnet in (11, 12):
            deployment.stop_node("c0", signal.SIGKILL)
            if not is_control:
                deployment.detach_host("c0")
                deployment.attach_host("c0", subnet)
                deployment.write_hosts_file()
            deployment.start_node("c0")
            if wait_until(lambda: deployment.execute_command("c0", "PING").startswith(("LOADING", "PONG")), 60) is None:
                raise RuntimeError("c0 does not answer PING after 60 s")
            ready_seconds = deployment.wait_until_ready(timeout_seconds=10)
            print(f"ready_seconds={ready_seconds}")
            if ready_seconds is None:
                return True
        return False


run_script(detect_fault)

"""The command line and exit codes shared by the reproduction scripts."""
import sys
import time
import traceback

from harness import Cluster, ErrorReply


def execute_until_success(connection, *arguments):
    """Repeats a set-up command while the node refuses it, as after a pause."""
    for _ in range(100):
        reply = connection.execute_command(*arguments)
        if not isinstance(reply, ErrorReply):
            return reply
        time.sleep(0.1)
    raise RuntimeError(f"{arguments[:2]} failed 100 times, last with {reply}")


def run_script(run_trials, *start_options):
    """Calls `run_trials(cluster, is_control)`, which returns (failed_count, trial_count), and exits."""
    try:
        cluster = Cluster(sys.argv[1], sys.argv[2], "--set", "warm_up=false", *start_options)
        with cluster:
            failed_count, trial_count = run_trials(cluster, "--control" in sys.argv[3:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{failed_count} of {trial_count} trials failed")
    sys.exit(1 if failed_count else 0 if trial_count else 2)

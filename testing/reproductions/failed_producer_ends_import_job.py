"""Bug 721: the producer of a pipe dies inside a row, and the rerun starts at the first row, above later writes.

The pipe has JSON Lines, or with --csv unquoted CSV that ends inside a key. --control kills the importer instead of the producer.
"""
import subprocess
import sys

from harness import LAUNCHER
from operator_deployment import Deployment, print_log, run_script, wait_until

ROW_COUNT = 3000
UPDATED_KEY = "item100"


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, region_count=1, settings=["warm_up=false", "drain_delay_ms=0"], options=["--no-tls"]) as deployment:
        deployment.start_nodes()
        if "--csv" in sys.argv:
            file_format, text = "csv", "key,value\n" + "".join(f"item{index},imported\n" for index in range(ROW_COUNT))
        else:
            file_format, text = "jsonl", "".join(f'{{"key":"item{index}","value":"imported"}}\n' for index in range(ROW_COUNT))
        command = [LAUNCHER, "import", "-", "--format", file_format, "--address", deployment.addresses["east-0"],
                   "--password-file", deployment.conf_directory + "/client.password", "--checkpoint-dir", deployment.directory + "/keys"]

        def run_import(piped_text):
            result = subprocess.run(command, input=piped_text, capture_output=True, text=True, timeout=120)
            print_log(f"import exited with {result.returncode}: {result.stdout}{result.stderr}".strip())
            return result.returncode

        if is_control:
            with subprocess.Popen(command + ["--rate", "200"], stdin=subprocess.PIPE, text=True) as importer:
                try:
                    importer.stdin.write(text)
                    importer.stdin.close()
                    assert wait_until(lambda: deployment.send_command("east-0", "GET", "item1000") == "imported", 60), "no import"
                finally:
                    importer.kill()
        else:
            assert run_import(text[:text.index("item1000") + 2]) != 0, "the import did not notice the incomplete row"
        assert deployment.send_command("east-0", "GET", UPDATED_KEY) == "imported"
        assert deployment.send_command("east-0", "SET", UPDATED_KEY, "updated") == "OK"
        assert run_import(text) == 0
        value = deployment.send_command("east-0", "GET", UPDATED_KEY)
        print_log(f"{UPDATED_KEY} is {value!r}, expected 'updated'")
        return value == "imported"


run_script(run_trial)

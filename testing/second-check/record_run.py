#!/usr/bin/env python3
"""Records clients' requests during faults. Check the record with check_run.py. Other options go to `cluster start`."""
import argparse
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import Faults
from local_cluster import LocalCluster
from observers import Observers

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def start_recorder(class_path: str, run_directory: Path, name: str, interval_factor: int) -> subprocess.Popen:
    process = subprocess.Popen(
        ["java", "-Xmx1g", "-XX:+UseParallelGC", "-cp", class_path, "Recorder", run_directory, name, str(interval_factor)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not process.stdout.readline():
        raise RuntimeError(f"recorder {name} exited with {process.wait()}")
    return process


def list_written_keys(run_directory: Path) -> list[str]:
    rows = (line.split("\t", 6) for name in "xy" for line in (run_directory / f"{name}.tsv").open())
    return sorted({row[5] for row in rows if row[4] != "read" and not row[5].startswith("fields:")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("run_directory", type=Path, help="must not exist")
    parser.add_argument("--checkout", type=Path, default=SOURCE_DIRECTORY.parent.parent)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--interval-factor", type=int, default=1, help="multiplies the pauses between requests")
    parser.add_argument("--faults", help="names of methods of Faults, separated by commas; default: all, shuffled")
    arguments, start_options = parser.parse_known_args()
    run_directory = arguments.run_directory.resolve()
    run_directory.mkdir(parents=True)
    os.environ.setdefault("CURRANT_NODE_JAVA_OPTIONS", "-Xms256m -Xmx768m")
    cluster = LocalCluster(arguments.checkout / "currant", run_directory)
    observers, recorders = Observers(cluster, run_directory / "observers.tsv"), []
    executor = ThreadPoolExecutor()
    try:
        cluster.start_cluster(["--shards", "2", *start_options])
        class_path = f"{run_directory}/classes:{arguments.checkout}/.build/latest/lib/*"
        subprocess.run(["javac", "-d", run_directory / "classes", "-cp", class_path, *SOURCE_DIRECTORY.glob("*.java")], check=True)
        tasks = [executor.submit(observers.follow_changes, observers.fetch_change_cursor()),
                 executor.submit(observers.repeat_scans)]
        for name in "xy":
            recorders.append(start_recorder(class_path, run_directory, name, arguments.interval_factor))
        faults = Faults(cluster, recorders, arguments.seed)
        try:
            for name in arguments.faults.split(",") if arguments.faults else faults.draw_schedule():
                time.sleep(3)
                print(f"{time.monotonic():.3f} {name}", flush=True)
                getattr(faults, name)()
            cluster.wait_for_serving(cluster.list_nodes())
            time.sleep(5)
        finally:
            print(f"{time.monotonic():.3f} end of faults", flush=True)
            for recorder in recorders:
                recorder.communicate(b"\n", timeout=120)
            observers.stop_event.set()
        if any(recorder.returncode for recorder in recorders):
            raise RuntimeError("a recorder failed")
        for task in tasks:
            task.result()
        observers.record_final_state(list_written_keys(run_directory))
    finally:
        observers.stop_event.set()
        for recorder in recorders:
            recorder.kill()
        executor.shutdown()
        observers.output.close()
        cluster.run_command("stop")


if __name__ == "__main__":
    main()

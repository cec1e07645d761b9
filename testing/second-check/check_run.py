#!/usr/bin/env python3
"""Usage: check_run.py RUN_DIRECTORY. Checks a record of record_run.py, and exits with 1 on a violation."""
import bisect
import collections
import gc
import sys
from pathlib import Path

from history import WRITE_OPERATIONS, Record, Report, load_records
from key_checks import CHECKS_BY_PREFIX

WINDOW_READ_COUNT = 100_000
EXPECTED_OUTCOMES = ("OK", "REJECTED", "CONFLICT", "DEADLINE", "UNAVAILABLE", "BUSY", "UNKNOWN", "LOST", "UNSENT")


def check_reply(record: Record, report: Report) -> None:
    user = record.client.split("/")[2]
    is_write = record.operation in WRITE_OPERATIONS
    if user == "denied" and record.operation == "scan":
        report.require("user_permissions", all(key.startswith("reg:") for key in record.value.split()), record)
    elif (user == "pages" and is_write) or (user == "denied" and (is_write or not record.key.startswith("reg:"))):
        report.require("user_permissions", record.outcome not in ("OK", "REJECTED", "CONFLICT"), record)
        record.outcome = "NOPERM"  # The other checks then treat any effect as a violation.
    else:
        report.require("documented_outcome", record.outcome in EXPECTED_OUTCOMES, record)
    if record.operation == "read" and record.is_success and record.argument != "plain":
        if record.path == "fallback":
            report.require("fallback_is_requested", record.argument == "fallback", record)
        else:
            requested = float({"tokenless": 1, "quorum": 0.999, "fallback": 0.999}.get(record.argument, record.argument))
            report.require("confidence_is_reached", requested <= record.confidence <= 1 and record.version >= 0, record)


def check_stale_windows(records: list[Record], confidence: str, report: Report) -> None:
    """Stricter than the promise: a window has only the reads that asked for `confidence`."""
    modes = (confidence, "fallback") if confidence == "0.999" else (confidence,)
    reads = sorted((record for record in records if record.operation == "read" and record.is_success
                    and record.argument in modes and record.path != "fallback"), key=lambda read: read.start)
    for region in ("", "/a/", "/b/", "/c/"):
        region_reads = [read for read in reads if region in read.client]
        stale_indexes = [index for index, read in enumerate(region_reads) if read in report.stale_reads]
        max_count = max((bisect.bisect_left(stale_indexes, index + WINDOW_READ_COUNT) - rank
                         for rank, index in enumerate(stale_indexes)), default=0)
        report.require("stale_share", max_count <= round((1 - float(confidence)) * WINDOW_READ_COUNT), region, max_count)
        estimate_count = sum(read.path == "estimate" for read in region_reads)
        print(f"region {region or 'all'}: {len(region_reads)} reads at {confidence}, {estimate_count} estimates, "
              f"{len(stale_indexes)} stale, at most {max_count} in a window")


def check_scans(records: list[Record], report: Report) -> None:
    writes = {record.key: record for record in records if record.operation == "write" and record.key.startswith("once:")}
    for scan in records:
        if scan.operation == "scan" and scan.argument == "once:*":
            keys = set(scan.value.split())
            missing_keys = [key for key, write in writes.items() if write.is_success and write.end < scan.start and key not in keys]
            extra_keys = [key for key in keys if key not in writes or not writes[key].may_have_applied]
            report.require("scan_is_complete", not missing_keys and not extra_keys, scan.start, missing_keys[:5], extra_keys[:5])


def check_changes(records: list[Record], report: Report) -> None:
    writes = collections.deque(sorted(
        (record for record in records if record.is_success and record.operation in ("write", "delete", "write_ttl")),
        key=lambda write: write.end))
    versions: dict[str, int] = {}
    for record in records:
        if record.operation == "change":
            versions[record.key] = max(record.version, versions.get(record.key, 0))
        elif record.operation == "pass" and record.is_success:
            while writes and writes[0].end < record.start:
                write = writes.popleft()
                report.require("feed_covers_write", versions.get(write.key, -2) >= write.version, write, record)


def check_records(records: list[Record]) -> Report:
    report = Report()
    records_by_key = collections.defaultdict(list)
    for record in records:
        check_reply(record, report)
        if record.operation in WRITE_OPERATIONS or (record.operation == "read" and record.is_success):
            records_by_key[record.key].append(record)
    for key, key_records in records_by_key.items():
        CHECKS_BY_PREFIX[key.partition(":")[0]](key_records, report)
    for confidence in ("0.9", "0.99", "0.999"):
        check_stale_windows(records, confidence, report)
    check_scans(records, report)
    check_changes(records, report)
    return report


def main() -> int:
    gc.disable()
    records = load_records(Path(sys.argv[1]))
    for operation in sorted({record.operation for record in records}):
        print(operation, dict(collections.Counter(record.outcome for record in records if record.operation == operation)))
    reads = [record for record in records if record.operation == "read" and record.is_success]
    print("reads by client", dict(collections.Counter(read.client.partition("/")[0] for read in reads)))
    print("reads by path", dict(collections.Counter(read.path for read in reads)))
    report = check_records(records)
    print("stale reads by mode and path", dict(collections.Counter((read.argument, read.path) for read in report.stale_reads)))
    for check_name, check_count in sorted(report.check_counts.items()):
        violations = report.violations.get(check_name, [])
        print(f"{check_name}: {check_count} checked, {len(violations)} violated")
        for evidence in violations[:6]:
            print("   ", str(evidence)[:900])
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())

"""Each case is a correct history, and one change of it that the named check must report. Run with pytest."""
import dataclasses
from typing import Any

import pytest

from check_run import check_records
from history import Record


def create_record(start_ms: int, operation: str, key: str, argument: str, value: str = "-", version: int = -1,
                  **fields: Any) -> Record:
    record = Record(start_ms * 10**6, (start_ms + 5) * 10**6, "plain/a/default", "-", operation, key, argument, "OK", value,
                    version, 1, "-", -1)
    return dataclasses.replace(record, **fields)


def create_read(start_ms: int, key: str, value: str, version: int = -1, mode: str = "plain", **fields: Any) -> Record:
    return create_record(start_ms, "read", key, mode, value, version, **fields)


LATE_END = 10**12
VERSIONS = [create_record(0, "write", "reg:1", "v1", version=8), create_record(10, "write", "reg:1", "v2", version=16)]
SLOW_VERSIONS = [VERSIONS[0], dataclasses.replace(VERSIONS[1], end=LATE_END)]
REGISTER = [create_record(0, "write", "lin:1", "v1"), create_record(10, "write", "lin:1", "v2", end=LATE_END)]
INCREMENT = create_record(0, "increment", "count:1", "2", "1")
TTL_WRITE = create_record(0, "write_ttl", "ttl:v1", "5000")
FIRST_VERSION = {"value": "v1", "version": 8}

# The last record of each history gets the change.
CASES = [
    ("never_stale", [*VERSIONS, create_read(20, "reg:1", "v2")], {"value": "v1"}),
    ("never_stale", [*VERSIONS, create_read(20, "reg:1", "v2")], {"value": "nil"}),
    ("never_stale", [*VERSIONS, create_read(20, "reg:1", "v2", 16, "0.999", path="lease")], FIRST_VERSION),
    ("never_stale", [*VERSIONS, create_read(20, "reg:1", "v2", 16, "1")], {"value": "nil", "version": 23}),
    ("never_stale", [INCREMENT, create_read(20, "count:1", "1", 8, "1")], {"value": "nil"}),
    ("final_state", [create_record(0, "write", "once:v1", "v1"), create_read(20, "once:v1", "v1", client="audit/a/default")],
     {"value": "nil"}),
    ("value_was_written", [*VERSIONS, create_read(20, "reg:1", "v2")], {"value": "v3"}),
    ("value_has_one_version", [*VERSIONS, create_read(20, "reg:1", "v2", 16, "1")], {"version": 24}),
    ("refused_write_is_invisible", [create_read(20, "lin:1", "v1"), create_record(0, "write", "lin:1", "v1", outcome="UNKNOWN")],
     {"outcome": "BUSY"}),
    ("write_order", VERSIONS, {"version": 4}),
    ("unknown_write_order", [dataclasses.replace(VERSIONS[0], outcome="UNKNOWN"), create_read(1, "reg:1", "v1", 8, "0"),
                             VERSIONS[1]], {"version": 4}),
    *[("session_order", [*VERSIONS, create_read(20, "reg:1", "v2", 16, "0", session=session),
                         create_read(30, "reg:1", "v2", 16, "0", session=session)], FIRST_VERSION) for session in ("s", "shared")],
    ("imported_token", [*VERSIONS, create_read(20, "reg:1", "v2", 16, "0", min_version=16)], FIRST_VERSION),
    ("linearizable_versions", [*SLOW_VERSIONS, create_read(20, "reg:1", "v2"), create_read(30, "reg:1", "v2")], {"value": "v1"}),
    ("linearizable_register", [*REGISTER, create_read(20, "lin:1", "v2"), create_read(30, "lin:1", "v2")], {"value": "v1"}),
    ("value_is_replaced_once", [REGISTER[0], create_record(10, "swap", "lin:1", "v2", "v1"),
                                create_record(10, "swap", "lin:1", "v3", "v2")], {"value": "v1"}),
    ("swap_is_atomic", [*REGISTER, create_read(20, "lin:1", "v2"), create_read(30, "lin:1", "v3"),
                        create_record(10, "swap", "lin:1", "v3", "v2", end=LATE_END)], {"value": "v1"}),
    ("hash_update_is_atomic", [create_record(0, "write", "hash:1", "v1"), create_read(20, "hash:1", "v1,v1")], {"value": "v1"}),
    ("rejection_has_a_cause", [create_record(0, "swap", "lock:1", "v1", "nil")], {"outcome": "REJECTED"}),
    ("rejection_has_a_cause", [INCREMENT], {"outcome": "CONFLICT"}),
    ("rejection_has_a_cause", [create_record(0, "sequence", "sequence:1", "5")], {"outcome": "CONFLICT"}),
    ("increment_result_is_unique", [INCREMENT, create_record(0, "increment", "count:1", "2", "2")], {"value": "1"}),
    ("increment_applies_at_most_once", [INCREMENT], {"value": "2"}),
    ("counter_bound", [INCREMENT, create_record(10, "increment", "count:1", "2", "2")], {"argument": "1"}),
    ("linearizable_update", [create_record(0, "sequence", "sequence:1", "5"), create_record(10, "sequence", "sequence:1", "6")],
     {"argument": "4"}),
    ("key_expires_in_time", [TTL_WRITE, create_read(5010, "ttl:v1", "nil")], {"value": "v1"}),
    ("key_lives_until_deadline", [TTL_WRITE, create_read(4990, "ttl:v1", "v1")], {"value": "nil"}),
    ("key_lives_until_deadline", [TTL_WRITE, create_record(10, "expire", "ttl:v1", "0"), create_read(9000, "ttl:v1", "v1")],
     {"value": "nil"}),
    ("expired_key_stays_missing", [TTL_WRITE, create_read(4995, "ttl:v1", "nil"), create_read(5002, "ttl:v1", "nil")], {"value": "v1"}),
    ("extension_finds_live_key", [TTL_WRITE, create_record(10, "expire", "ttl:v1", "0")], {"outcome": "REJECTED"}),
    ("confidence_is_reached", [create_read(0, "reg:1", "nil", 0, "0.999", path="estimate")], {"confidence": 0.99}),
    ("fallback_is_requested", [create_read(0, "reg:1", "nil", 0, "fallback", path="fallback")], {"argument": "0.999"}),
    ("documented_outcome", [create_read(0, "reg:1", "nil")], {"outcome": "NOPERM"}),
    ("user_permissions", [create_record(0, "write", "reg:1", "v1", client="plain/a/pages", outcome="NOPERM")], {"outcome": "OK"}),
    ("user_permissions", [create_read(0, "reg:1", "nil", client="plain/a/denied")], {"key": "lin:1"}),
    ("user_permissions", [create_record(0, "scan", "-", "*", "reg:1", client="scan/-/denied")], {"value": "reg:1 lin:1"}),
    ("scan_is_complete", [create_record(0, "write", "once:v1", "v1"), create_record(10, "scan", "-", "once:*", "once:v1")], {"value": ""}),
    ("feed_covers_write", [*VERSIONS, create_record(20, "change", "reg:1", "-", version=8), create_record(9, "pass", "-", "-")],
     {"start": 20 * 10**6}),
    ("stale_share", [*VERSIONS, *(create_read(20, "reg:1", "v1", 8, "0.999", path="estimate") for _ in range(100)),
                     create_read(20, "reg:1", "v2", 16, "0.999", path="estimate")], FIRST_VERSION),
]


@pytest.mark.parametrize("check_name, records, change", CASES)
def test_check_reports_planted_violation(check_name: str, records: list[Record], change: dict[str, Any]) -> None:
    assert not check_records([dataclasses.replace(record) for record in records]).violations
    assert check_name in check_records([*records[:-1], dataclasses.replace(records[-1], **change)]).violations

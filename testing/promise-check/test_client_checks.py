"""Each check of client_checks.py accepts a valid history and rejects one with its defect."""

import unittest

import client_checks
import safety_checks
from records import FIRST_LIVE_VERSION, FeedPass, History, Read, Write
from test_checks import build_read, build_write
from write_index import WriteIndex

WRITES = [build_write("old", 1, 10), build_write("new", 2, 20)]


def count_session_violations(*operations: Read | Write) -> int:
    writes = [operation for operation in operations if isinstance(operation, Write)]
    index = WriteIndex(History(writes=WRITES + writes))
    return len(list(client_checks.check_default_sessions(operations, index)))


def count_backfill_violations(*writes: Write) -> int:
    index = WriteIndex(History(writes=list(writes)))
    return len([*client_checks.check_backfills(index), *safety_checks.check_write_order(index)])


def count_feed_violations(start_ns: int, *changes: Read) -> int:
    passes = [FeedPass(0, 5, [], is_initial=True), FeedPass(start_ns, 90, list(changes))]
    history = History(writes=WRITES, feed_passes=passes)
    return len(list(client_checks.check_feed(history, WriteIndex(history))))


class ClientCheckTest(unittest.TestCase):
    def test_stale_hit_fails_at_confidence_zero(self) -> None:
        index = WriteIndex(History(writes=WRITES))
        for send_ns, expected_count in ((24, 0), (26, 1)):
            hit = build_read("old", 1, send_ns, requested_confidence=0)._replace(path="lease")
            violations = list(safety_checks.check_confidence([hit], index))
            self.assertEqual(expected_count, len(violations))

    def test_default_session_orders_only_calls_that_do_not_overlap(self) -> None:
        newer = build_read("new", 2, 30, java_client="c")
        cases = [
            (1, build_read("old", 1, 36, java_client="c")),
            (0, build_read("old", 1, 34, java_client="c")),
            (0, build_read("old", 1, 36, java_client="a")),
            (1, build_write("third", 2, 36, java_client="c")),
        ]
        for expected_count, later in cases:
            self.assertEqual(expected_count, count_session_violations(newer, later), later)

    def test_default_session_reflects_a_bulk_row_without_a_version(self) -> None:
        row = build_write("row", None, 30, java_client="c")
        read = build_read("new", 2, 40, java_client="c")
        self.assertEqual(1, count_session_violations(row, read))

    def test_backfill_loses_to_live_writes_and_later_backfills(self) -> None:
        live = build_write("live", FIRST_LIVE_VERSION, 10)
        backfill = build_write("dump", 5, 20, is_backfill=True)
        self.assertEqual(0, count_backfill_violations(live, backfill))
        winning_backfill = backfill._replace(version=FIRST_LIVE_VERSION + 1)
        self.assertEqual(1, count_backfill_violations(live, winning_backfill))
        later_backfill = build_write("corrected", 4, 30, is_backfill=True)
        self.assertEqual(1, count_backfill_violations(backfill, later_backfill))

    def test_feed_covers_writes_that_were_acknowledged_before_the_pass(self) -> None:
        self.assertEqual(0, count_feed_violations(30, build_read("new", 2, 30)))
        self.assertEqual(0, count_feed_violations(22, build_read("old", 1, 22)))
        self.assertEqual(1, count_feed_violations(30, build_read("old", 1, 30)))
        self.assertEqual(2, count_feed_violations(30))

    def test_stopped_client_delays_writes_by_at_most_a_lease(self) -> None:
        for duration_ms, expected_count in ((86, 0), (87, 1)):
            durations = [("running", 70 * 10**6), ("killed", duration_ms * 10**6)]
            violations = list(client_checks.check_leased_writes(History(leased_writes=durations)))
            self.assertEqual(expected_count, len(violations))

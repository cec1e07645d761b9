"""The checks accept a purged tombstone, and reject a lost or returned row and an early purge."""

import asyncio
import unittest
from unittest import mock

import purge_checks
import safety_checks
import scenario
from cluster import ClusterError
from records import History, Interval, Read, Request, Write
from test_checks import build_read, build_write
from write_index import WriteIndex

BOUND = 31
SECOND_NS = 10**9
VALUE, DELETE = build_write("old", 8, 10), build_write(None, 16, 20)
PURGED_READ = build_read(None, BOUND, 50)


def count_purge_violations(*writes: Write) -> int:
    history = History(writes=list(writes), reads=[PURGED_READ])
    index = WriteIndex(history)
    checks = (purge_checks.check_purged_keys, safety_checks.check_values)
    return sum(len(list(check(history, index))) for check in checks)


def count_retention_violations(history: History) -> int:
    return len(list(purge_checks.check_retention(history, WriteIndex(history), 3 * SECOND_NS)))


def count_durability_violations(*final_reads: Read) -> int:
    history = History(writes=[VALUE, DELETE], reads=[PURGED_READ, *final_reads])
    return len(list(safety_checks.check_durability(history, WriteIndex(history), [*final_reads])))


def count_backfill_violations(backfill: Write, purge_times_s: list[int]) -> int:
    reads = [build_read(None, BOUND, time_s * SECOND_NS) for time_s in purge_times_s]
    phases = [Interval("purge_after_backfills", 10 * SECOND_NS, 20 * SECOND_NS)]
    history = History(writes=[backfill], reads=reads)
    return len(list(purge_checks.check_backfill_refusals(history, phases, 3 * SECOND_NS)))


def count_session_violations(*operations: Read | Write) -> int:
    index = WriteIndex(History(writes=[VALUE], reads=[]))
    return len(list(safety_checks.check_sessions(operations, index)))


def read_final_bound(bounds: list[int]) -> int | None:
    """Runs the final reads against a replica whose purge bound takes these values in turn."""
    passes = [[build_read(None, bound, 60)] for bound in bounds]
    with mock.patch.multiple(
        scenario, read_all_replicas=mock.AsyncMock(side_effect=passes), TOMBSTONE_RETENTION_S=0
    ):
        return asyncio.run(scenario.read_final_state(mock.Mock(), History()))[0].version


class PurgeCheckTest(unittest.TestCase):
    def test_deleted_or_unwritten_key_may_have_the_bound(self) -> None:
        self.assertEqual(0, count_purge_violations())
        self.assertEqual(0, count_purge_violations(VALUE, DELETE, build_write("new", 32, 60)))
        unconfirmed_delete = build_write(None, None, 20, outcome="UNKNOWN")
        self.assertEqual(0, count_purge_violations(VALUE, unconfirmed_delete))

    def test_bound_must_not_hide_a_value(self) -> None:
        cases = [
            [VALUE],
            [VALUE, build_write(None, None, 20, outcome="BUSY")],
            [VALUE, build_write(None, None, 1)],
            [VALUE, build_write(None, 32, 20)],
            [VALUE, DELETE, build_write("rewritten", 24, 30)],
            [VALUE, DELETE, build_write("later", 24, 60)],
        ]
        for writes in cases:
            self.assertEqual(1, count_purge_violations(*writes), writes)

    def test_earlier_delete_excuses_no_abandoned_delete(self) -> None:
        abandoned = build_write(None, None, 30, outcome="UNKNOWN", session="s", step=1)
        successor = build_write("new", 24, 40, session="s", step=2)
        history = History(writes=[VALUE, DELETE, abandoned, successor], reads=[PURGED_READ])
        violations = safety_checks.check_abandoned_writes(history, WriteIndex(history), [])
        self.assertEqual(1, len(list(violations)))

    def test_backfill_is_refused_only_after_a_pause_and_a_purge(self) -> None:
        cases = ((5, [1], 1), (11, [1], 1), (15, [], 1), (15, [16], 1), (15, [14], 0))
        message = safety_checks.LATE_BACKFILL_MESSAGE
        for send_s, purge_times_s, expected_count in cases:
            refused = build_write(
                "old", None, send_s * SECOND_NS, outcome="ERR", message=message, is_backfill=True
            )
            self.assertEqual(expected_count, count_backfill_violations(refused, purge_times_s))

    def test_no_backfill_is_saved_after_a_purge(self) -> None:
        for send_s, expected_count in ((5, 0), (15, 1)):
            saved = build_write("old", 8, send_s * SECOND_NS, is_backfill=True)
            self.assertEqual(expected_count, count_backfill_violations(saved, [14]))

    def test_final_bounds_are_equal_and_the_highest(self) -> None:
        same_bound, higher_bound = build_read(None, BOUND, 60), build_read(None, BOUND + 8, 70)
        self.assertEqual(0, count_durability_violations(higher_bound, higher_bound))
        self.assertEqual(1, count_durability_violations(same_bound, higher_bound))
        for value_id, version in (("old", 8), (None, 0), (None, BOUND - 8)):
            self.assertEqual(1, count_durability_violations(build_read(value_id, version, 60)))

    def test_final_reads_repeat_until_the_bound_is_constant(self) -> None:
        self.assertEqual(BOUND + 8, read_final_bound([BOUND, BOUND + 8, BOUND + 8]))
        with self.assertRaises(ClusterError):
            read_final_bound([BOUND + 8 * index for index in range(100)])

    def test_plain_nil_may_follow_the_bound_but_not_a_value(self) -> None:
        value = build_read("old", 8, 40, session="s", step=1)
        bound = build_read(None, BOUND, 50, session="s", step=2)
        plain_nil = build_read(None, None, 60, session="s", step=3)
        self.assertEqual(0, count_session_violations(bound, plain_nil))
        self.assertEqual(1, count_session_violations(value, plain_nil))
        for value_id, version in (("old", 8), ("old", None), (None, 0), (None, BOUND - 8)):
            older = build_read(value_id, version, 60, session="s", step=3)
            self.assertEqual(1, count_session_violations(bound, older))

    def test_plain_nil_after_a_later_value_needs_a_delete_above_the_bound(self) -> None:
        reads = [
            build_read(None, BOUND, 50, session="s", step=1),
            build_read("late", None, 60, session="s", step=2),
            build_read(None, None, 70, session="s", step=3),
        ]
        late_write = build_write("late", None, 15, outcome="UNKNOWN")
        for delete_version, expected_count in ((BOUND - 7, 1), (BOUND + 9, 0)):
            index = WriteIndex(History(writes=[late_write, build_write(None, delete_version, 20)]))
            self.assertEqual(expected_count, len(list(safety_checks.check_sessions(reads, index))))

    def test_tombstone_lasts_for_the_retention(self) -> None:
        for send_ns, expected_count in ((SECOND_NS, 1), (3 * SECOND_NS, 0)):
            history = History(writes=[DELETE], reads=[build_read(None, BOUND, send_ns)])
            self.assertEqual(expected_count, count_retention_violations(history))

    def test_only_an_old_cursor_expires(self) -> None:
        expired = purge_checks.EXPIRED_CURSOR_MESSAGE
        for age_s, message, expected_count in ((3, expired, 0), (1, expired, 1), (3, "ERR", 1)):
            request = Request("CHANGES", 0, age_s * SECOND_NS, "ERR", message)
            history = History(rejected_cursors=[request])
            self.assertEqual(expected_count, count_retention_violations(history))

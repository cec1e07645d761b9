"""Each check accepts a valid history and rejects a history with the matching defect."""

import unittest
from collections.abc import Callable, Iterator
from typing import Any

import availability
import safety_checks
from recorder import build_writes, parse_answer
from records import (
    ANONYMOUS,
    CORRUPT_VALUE_ID,
    READER,
    Export,
    History,
    Interval,
    Read,
    Request,
    Scan,
    Timeline,
    Write,
)
from replies import MalformedReplyError, build_value, parse_value_id
from report import check_scenario_coverage
from resp import ErrorReply
from scenario import SCENARIOS, Recording
from write_index import WriteIndex

Check = Callable[[History, WriteIndex], Iterator[str]]


def build_write(value_id: str | None, version: int | None, send_ns: int, **fields: Any) -> Write:
    command = "CSET" if value_id else "CDEL"
    return Write(Request(command, send_ns, send_ns + 5, **fields), "key", value_id, version)


def build_read(value_id: str | None, version: int | None, send_ns: int, **fields: Any) -> Read:
    request = Request("CGET", send_ns, send_ns + 5, **fields)
    return Read(request, "key", value_id, version, 0.9995, "estimate")


def check_durability(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_durability(history, index, history.reads[-1:])


def check_write_order(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_write_order(index)


def check_abandoned_writes(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_abandoned_writes(history, index, history.reads[-1:])


def check_windows(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_windows(safety_checks.group_stale_flags(history.reads, index))


def check_confidence(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_confidence(history.reads, index)


def check_sessions(history: History, index: WriteIndex) -> Iterator[str]:
    return safety_checks.check_sessions([*history.reads, *index.writes], index)


class SafetyCheckTest(unittest.TestCase):
    """Every history starts with acknowledged values "old" (version 1) and "new" (version 2)."""

    def assert_verdict(
        self, is_valid: bool, check: Check, *records: Read | Write | Scan | Export
    ) -> None:
        history = History(
            requests=[record.request for record in records if isinstance(record, Read | Write)],
            writes=[build_write("old", 1, 10), build_write("new", 2, 20)]
            + [record for record in records if isinstance(record, Write)],
            reads=[record for record in records if isinstance(record, Read)],
            scans=[record for record in records if isinstance(record, Scan)],
            exports=[record for record in records if isinstance(record, Export)],
        )
        violations = list(check(history, WriteIndex(history)))
        self.assertEqual(is_valid, not violations, violations)

    def test_durability(self) -> None:
        current = build_read("new", 2, 90)
        unconfirmed = build_write("third", None, 30, outcome="UNKNOWN")
        self.assert_verdict(True, check_durability, unconfirmed, current)
        self.assert_verdict(False, check_durability, build_read("old", 1, 90))
        self.assert_verdict(False, check_durability, build_read(None, 0, 90))
        self.assert_verdict(False, check_durability, build_write(None, 3, 30), current)
        self.assert_verdict(False, check_durability, build_write("stock", None, 30), current)
        self.assert_verdict(
            False, check_durability, unconfirmed, build_read("third", 3, 40), current
        )
        self.assert_verdict(False, check_durability)

    def test_write_order(self) -> None:
        self.assert_verdict(
            True, check_write_order, build_write("x", 5, 30), build_write("y", 4, 31)
        )
        self.assert_verdict(
            False, check_write_order, build_write("x", 5, 30), build_write("y", 4, 40)
        )
        self.assert_verdict(
            False, check_write_order, build_write("x", 5, 30), build_write("y", 5, 31)
        )

    def test_abandoned_writes(self) -> None:
        check = check_abandoned_writes
        cases = [("first", "second", 4), ("first", None, 4), ("first", None, None), (None, "x", 4)]
        for first_id, second_id, second_version in cases:
            first = build_write(first_id, None, 30, outcome="UNKNOWN", session="s", step=1)
            second = build_write(second_id, second_version, 40, session="s", step=2)
            concurrent = build_write(second_id, second_version, 40, session="s", step=1)
            foreign = build_write(second_id, second_version, 40, session="t", step=2)
            early_read, late_read = build_read(first_id, 3, 36), build_read(first_id, 5, 90)
            self.assert_verdict(False, check, first, second, late_read)
            self.assert_verdict(True, check, first, concurrent, late_read)
            self.assert_verdict(True, check, first, foreign, late_read)
            self.assert_verdict(
                True, check, first, second, early_read, build_read(second_id, 4, 90)
            )

    def test_values(self) -> None:
        check = safety_checks.check_values
        self.assert_verdict(True, check, build_read("old", 1, 30), build_read(None, 0, 1))
        self.assert_verdict(False, check, build_read(CORRUPT_VALUE_ID, 2, 30))
        self.assert_verdict(False, check, build_read("old", 2, 30))
        self.assert_verdict(False, check, build_read(None, 2, 30))
        self.assert_verdict(False, check, build_read("new", 2, 1))
        self.assert_verdict(False, check, build_read("new", 2, 30)._replace(key="other"))
        self.assert_verdict(False, check, build_read("present", None, 1))

    def test_refused_writes(self) -> None:
        for outcome in ("UNKNOWN", "LOST", "UNAVAILABLE", "BUSY"):
            for value_id in ("third", None):
                self.assert_verdict(
                    outcome in ("UNKNOWN", "LOST"),
                    safety_checks.check_values,
                    build_write(value_id, None, 30, outcome=outcome),
                    build_read(value_id, 3, 40),
                )

    def test_bulk_rows_have_their_own_outcomes(self) -> None:
        items = [b"%016x" % 4, ErrorReply("BUSY overload"), ErrorReply("UNKNOWN timeout")]
        answer = parse_answer("CMSET", ["key"] * 3, [items, b"token"])
        request = Request("CMSET", 30, 35, is_bulk=True)
        rows = build_writes(request, ["key"] * 3, ["saved", "refused", "unknown"], answer)
        check = safety_checks.check_values
        self.assert_verdict(True, check, *rows, build_read("saved", 4, 40))
        self.assert_verdict(True, check, *rows, build_read("unknown", 5, 40))
        self.assert_verdict(False, check, *rows, build_read("saved", 5, 40))
        self.assert_verdict(False, check, *rows, build_read("refused", 5, 40))
        self.assert_verdict(False, check_durability, *rows, build_read("new", 2, 90))

    def test_repeated_key_in_bulk_write(self) -> None:
        def build_rows(*versions: int) -> list[Write]:
            answer = parse_answer("CMSET", ["key"] * 2, [[b"%016x" % v for v in versions], b"t"])
            return build_writes(Request("CMSET", 30, 35), ["key"] * 2, ["x", "y"], answer)

        self.assert_verdict(True, check_write_order, *build_rows(4, 3))
        self.assert_verdict(False, check_write_order, *build_rows(3, 3))
        self.assert_verdict(True, check_durability, *build_rows(4, 3), build_read("x", 4, 90))
        self.assert_verdict(False, check_durability, *build_rows(4, 3), build_read("y", 3, 90))

    def test_permissions(self) -> None:
        check = safety_checks.check_permissions
        lost = build_write("x", None, 30, role=READER, outcome="LOST")
        self.assert_verdict(True, check, lost, build_read("new", 2, 40, role=READER))
        self.assert_verdict(True, check, build_write("x", None, 30, role=READER, outcome="NOPERM"))
        self.assert_verdict(False, check, lost, build_read("x", 3, 40))
        self.assert_verdict(False, check, build_write("x", 3, 30, role=READER))
        self.assert_verdict(False, check, build_read("new", 2, 30, role=ANONYMOUS))

    def test_windows(self) -> None:
        for stale in (
            build_read("old", 1, 30),
            build_read("old", None, 30),
            build_read(None, None, 30),
        ):
            self.assert_verdict(True, check_windows, *[stale] * 100)
            self.assert_verdict(False, check_windows, *[stale] * 101)
        self.assert_verdict(True, check_windows, *[build_read("old", 1, 24)] * 101)

    def test_window_slides(self) -> None:
        for gap_count, expected_count in ((99_998, 2), (99_999, 1)):
            flags = [False] * 50_000 + [True] + [False] * gap_count + [True]
            self.assertEqual(expected_count, safety_checks.count_worst_window(flags))

    def test_confidence(self) -> None:
        stale = build_read("old", 1, 30)
        self.assert_verdict(True, check_confidence, stale)
        self.assert_verdict(False, check_confidence, stale._replace(path="watermark"))
        self.assert_verdict(False, check_confidence, stale._replace(path="quorum"))
        self.assert_verdict(False, check_confidence, stale._replace(confidence=1))
        self.assert_verdict(False, check_confidence, stale._replace(confidence=0.99))
        self.assert_verdict(False, check_confidence, build_read("new", 2, 30, is_quorum=True))

    def test_sessions(self) -> None:
        first: dict[str, Any] = {"session": "s", "step": 0}
        second: dict[str, Any] = {"session": "s", "step": 1}
        seen = build_read("new", 2, 21, **first)
        self.assert_verdict(True, check_sessions, seen, build_read("old", 1, 30, **first))
        self.assert_verdict(False, check_sessions, seen, build_read("old", 1, 30, **second))
        self.assert_verdict(False, check_sessions, seen, build_read("old", None, 30, **second))
        self.assert_verdict(False, check_sessions, seen, build_write("x", 1, 30, **second))
        early, late = build_write("x", None, 30, **first), build_write("y", None, 30, **second)
        last = build_read("y", None, 30, session="s", step=2)
        self.assert_verdict(True, check_sessions, early, late, last)
        self.assert_verdict(False, check_sessions, early, late, last._replace(value_id="x"))
        self.assert_verdict(False, check_sessions, early, build_read("new", 2, 30, **second))
        self.assert_verdict(False, check_sessions, build_read("y", None, 30, **first), late)

    def test_scans(self) -> None:
        check, scan = safety_checks.check_scans, Scan(50, 60, "k", frozenset({"key"}))
        self.assert_verdict(True, check, scan)
        self.assert_verdict(False, check, scan._replace(keys=frozenset()))
        self.assert_verdict(False, check, scan._replace(keys=frozenset({"key", "key2"})))
        self.assert_verdict(False, check, scan, build_write(None, 3, 30))

    def test_exports(self) -> None:
        check = safety_checks.check_exports
        self.assert_verdict(True, check, Export(50, 60, {"key": "new"}))
        self.assert_verdict(True, check, Export(22, 60, {"key": "old"}))
        self.assert_verdict(False, check, Export(50, 60, {"key": "old"}))
        self.assert_verdict(False, check, Export(50, 60, {}))
        self.assert_verdict(False, check, Export(50, 60, {"key": CORRUPT_VALUE_ID}))
        self.assert_verdict(False, check, Export(50, 60, {"key": "new"}), build_write(None, 3, 30))


class ReplyTest(unittest.TestCase):
    def test_error_codes(self) -> None:
        cases = [("CGET", "DEADLINE", 0), ("CSET", "DEADLINE", 1), ("GET", "UNKNOWN", 1)]
        cases += [("GET", "MALFORMED", 1), ("GET", "NOAUTH", 1)]
        for command, code, expected_count in cases:
            history = History(requests=[Request(command, 0, 1, code)])
            self.assertEqual(expected_count, len(list(safety_checks.check_replies(history))))

    def test_only_a_stopping_node_redirects_and_only_untagged_reads(self) -> None:
        cases = [("GET", False, 5, 0), ("GET", True, 5, 1), ("GET", False, 20, 1)]
        for command, is_tagged, send_ns, expected_count in [*cases, ("SET", False, 5, 1)]:
            request = Request(command, send_ns, send_ns + 1, "MOVED", is_tagged=is_tagged)
            history, redirections = History(requests=[request]), [Interval("a0", 0, 10)]
            violations = list(safety_checks.check_replies(history, redirections))
            self.assertEqual(expected_count, len(violations))

    def test_error_codes_of_single_rows(self) -> None:
        row = build_write("x", None, 0, outcome="DEADLINE")
        history = History(requests=[Request("CMSET", 0, 1, "BUSY")], writes=[row])
        self.assertEqual(1, len(list(safety_checks.check_replies(history))))

    def test_bulk_shapes(self) -> None:
        for items in ([], [b"0" * 16] * 2, [None], [b"0" * 15]):
            with self.assertRaises(MalformedReplyError):
                parse_answer("CMSET", ["key"], [items, b"token"])

    def test_shapes(self) -> None:
        reply: list[Any] = [None, b"0" * 16, b"0.999", b"estimate", b"token"]
        self.assertEqual(b"token", parse_answer("CGET", ["key"], reply).token)
        for position, field in enumerate([7, b"A" * 16, b"1e-3", b"local", b"a;b"]):
            with self.assertRaises(MalformedReplyError):
                parse_answer("CGET", ["key"], [*reply[:position], field, *reply[position + 1 :]])

    def test_value_integrity(self) -> None:
        value = build_value("key", "a.1", 10)
        self.assertEqual("a.1", parse_value_id("key", value))
        self.assertEqual(CORRUPT_VALUE_ID, parse_value_id("key", value[:-1]))
        self.assertEqual(CORRUPT_VALUE_ID, parse_value_id("other", value))


class AvailabilityTest(unittest.TestCase):
    def count_violations(self, failure_count: int, down: list[str], cuts: list[str]) -> int:
        timeline = Timeline("abc", 2, phases=[Interval("phase", 0, 9)])
        timeline.not_serving = [Interval(name, 0, 9) for name in down]
        timeline.cuts = [Interval(name, 0, 9) for name in cuts]
        requests = [Request("GET", 1, 2)] * (100 - failure_count)
        requests += [Request("GET", 1, 2, "BUSY", "BUSY overload")] * failure_count
        outcomes = availability.count_outcomes(requests, timeline)
        return len(list(availability.check_availability(outcomes)))

    def test_success_ratio(self) -> None:
        self.assertEqual(0, self.count_violations(1, [], []))
        self.assertEqual(1, self.count_violations(2, [], []))
        self.assertEqual(1, self.count_violations(2, ["a0"], []))
        self.assertEqual(1, self.count_violations(2, [], ["ab"]))
        self.assertEqual(0, self.count_violations(2, ["c0"], ["ab"]))
        self.assertEqual(0, self.count_violations(2, ["b0", "c0"], []))

    def test_bulk_writes_are_counted_apart(self) -> None:
        timeline = Timeline("abc", 2, phases=[Interval("phase", 0, 9)])
        requests = [Request("CSET", 1, 2)] * 1000
        requests.append(Request("CMSET", 1, 2, "BUSY", "BUSY overload", is_bulk=True))
        outcomes = availability.count_outcomes(requests, timeline)
        self.assertEqual(1, len(list(availability.check_availability(outcomes))))

    def test_only_interrupted_forwarded_write_counts_in_later_phase(self) -> None:
        boundary_ns = 5 * 10**9
        phases = [Interval("first", 0, boundary_ns), Interval("last", boundary_ns, 10**10)]
        outage = Interval("a0", boundary_ns + 1, 10**10)
        timeline = Timeline("abc", 2, phases=phases, unresponsive=[outage])

        def list_phases(request: Request, by_send_time_only: bool = False) -> list[str]:
            outcomes = availability.count_outcomes([request], timeline, by_send_time_only)
            return [name.split()[0] for name in outcomes]

        interrupted = Request("SET", boundary_ns - 1, boundary_ns + 2, "UNKNOWN", node_id="a1")
        self.assertEqual(["last"], list_phases(interrupted))
        self.assertEqual(["first"], list_phases(interrupted, by_send_time_only=True))
        for request in (
            interrupted._replace(outcome="BUSY"),
            interrupted._replace(command="GET", outcome="DEADLINE"),
            interrupted._replace(node_id="b0"),
            interrupted._replace(node_id="b1"),
            interrupted._replace(shards=(1,)),
            interrupted._replace(receive_ns=boundary_ns),
            interrupted._replace(send_ns=boundary_ns - 10**9),
        ):
            self.assertEqual(["first"], list_phases(request), request)

    def test_refusal_after_pause(self) -> None:
        timeline = Timeline("abc", 2, pauses=[Interval("a0", 0, 10**9)])
        refused = Request("SET", 10**9 + 1, 2 * 10**9, "UNAVAILABLE")
        self.assertTrue(availability.is_documented_refusal(refused, timeline))
        for request in (
            refused._replace(outcome="UNKNOWN"),
            refused._replace(command="GET"),
            refused._replace(node_id="b0"),
            refused._replace(send_ns=11 * 10**8 + 1),
        ):
            self.assertFalse(availability.is_documented_refusal(request, timeline))

    def test_deadlines(self) -> None:
        requests = [Request("GET", 0, 4 * 10**9), Request("GET", 0, 10**9)]
        self.assertEqual(1, len(list(availability.check_deadlines(requests, Timeline("abc", 2)))))


class CoverageTest(unittest.TestCase):
    def test_scenarios_must_reach_their_subject(self) -> None:
        recording = Recording(History(), Timeline("abc", 2), [], [])
        for name in ("bulk", "secure"):
            self.assertTrue(list(check_scenario_coverage(recording, SCENARIOS[name])))
        recording.sorted_file_count = 100
        recording.history.requests = [Request("SET", 0, 1, code) for code in ("NOAUTH", "NOPERM")]
        for name in ("bulk", "secure"):
            self.assertFalse(list(check_scenario_coverage(recording, SCENARIOS[name])))

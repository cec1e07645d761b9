"""The checks of update_checks.py accept valid histories, and reject each kind of violation."""

import itertools
import random
import unittest

import update_checks
from records import (
    COUNTER_PREFIX,
    EXPIRING_PREFIX,
    OK,
    REGISTER_PREFIX,
    Interval,
    KeyOperation,
    Request,
)

SECOND_NS = 10**9
# The command, the start and end in seconds, the argument, and the result or the error code.
Row = tuple[str, int, int, int, int | str]


def build_operations(key: str, rows: list[Row]) -> list[KeyOperation]:
    return [
        KeyOperation(
            Request(
                name, start * SECOND_NS, end * SECOND_NS, reply if isinstance(reply, str) else OK
            ),
            key,
            argument * (SECOND_NS if key == EXPIRING_PREFIX else 1),
            0 if isinstance(reply, str) else reply,
        )
        for name, start, end, argument, reply in rows
    ]


def is_linearizable(rows: list[Row]) -> bool:
    """Tries every order of a register's operations, all of which have succeeded."""
    for order in itertools.permutations(rows):
        value, is_valid = 0, all(a[1] <= b[2] for a, b in itertools.combinations(order, 2))
        for name, _, _, argument, result in order:
            is_valid &= name == "SET" or result == value
            value = value if name == "GET" else argument
        if is_valid:
            return True
    return False


class UpdateChecksTest(unittest.TestCase):
    def test_counters(self) -> None:
        first: Row = ("INCR", 0, 2, 0, 1)
        cases: list[tuple[list[Row], bool]] = [
            ([first, ("INCR", 1, 3, 0, 2), ("GET", 1, 4, 0, 0)], False),
            ([first, ("INCR", 3, 4, 0, "UNKNOWN"), ("GET", 5, 6, 0, 2)], False),
            ([first, ("INCR", 1, 3, 0, 1)], True),
            ([first, ("GET", 3, 4, 0, 0)], True),
            ([first, ("GET", 3, 4, 0, 2), ("INCR", 5, 6, 0, "UNKNOWN")], True),
            ([first, ("INCR", 3, 4, 0, "BUSY"), ("GET", 5, 6, 0, 2)], True),
        ]
        for rows, is_violation in cases:
            violations = list(update_checks.check_counters(build_operations(COUNTER_PREFIX, rows)))
            self.assertEqual(is_violation, bool(violations), rows)

    def test_registers_agree_with_an_exhaustive_search(self) -> None:
        generator = random.Random(1)
        valid_count = 0
        for _ in range(3000):
            rows: list[Row] = []
            for value in range(1, generator.randint(3, 6)):
                start = generator.randrange(10)
                name = generator.choice(["SET", "GETSET", "GET"])
                end = start + generator.randrange(5)
                rows.append((name, start, end, value, generator.randrange(value + 1)))
            operations = build_operations(REGISTER_PREFIX, rows)
            is_valid = not list(update_checks.check_registers(operations))
            self.assertEqual(is_linearizable(rows), is_valid, rows)
            valid_count += is_valid
        self.assertGreater(valid_count, 300)

    def test_failed_writes_of_a_register(self) -> None:
        later_rows: list[Row] = [("SET", 2, 3, 2, 1), ("GET", 4, 5, 0, 1)]
        for code, is_violation in [("LOST", False), ("UNAVAILABLE", True)]:
            operations = build_operations(REGISTER_PREFIX, [("GETSET", 0, 1, 1, code), *later_rows])
            self.assertEqual(is_violation, bool(list(update_checks.check_registers(operations))))

    def test_expiry(self) -> None:
        cases: list[tuple[list[Row], bool]] = [
            ([("GET", 2, 3, 0, 1), ("GET", 9, 11, 0, 0), ("GET", 9, 12, 0, 1)], False),
            ([("PEXPIREAT", 2, 3, 20, "UNKNOWN"), ("GET", 11, 12, 0, 1)], False),
            ([("PEXPIREAT", 2, 3, 20, "UNKNOWN"), ("GET", 11, 12, 0, 0)], False),
            ([("GET", 11, 12, 0, 1)], True),
            ([("GET", 2, 3, 0, 0)], True),
            ([("PEXPIREAT", 11, 12, 20, 1)], True),
            ([("PEXPIREAT", 2, 3, 20, 1), ("GET", 11, 12, 0, 0)], True),
            ([("PEXPIREAT", 2, 3, 20, "BUSY"), ("GET", 11, 12, 0, 1)], True),
            ([("PEXPIREAT", 9, 15, 20, 1), ("GET", 11, 12, 0, 0), ("GET", 13, 14, 0, 1)], True),
        ]
        for rows, is_violation in cases:
            operations = build_operations(EXPIRING_PREFIX, [("SET", 0, 1, 10, 1), *rows])
            self.assertEqual(is_violation, bool(list(update_checks.check_expiry(operations))), rows)

    def test_replies_and_coverage(self) -> None:
        rows: list[Row] = [("GET", 0, 1, 0, "MOVED"), ("INCR", 0, 1, 0, "MOVED")]
        operations = build_operations(COUNTER_PREFIX, [*rows, ("INCR", 0, 1, 0, "ERR")])
        violations = list(update_checks.check_replies(operations, [Interval("a0", 0, 1)]))
        self.assertEqual(2, len(violations))
        self.assertTrue(list(update_checks.check_coverage(operations)))

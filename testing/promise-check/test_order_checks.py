"""The checks of order_checks.py accept valid histories, and reject each kind of violation."""

import unittest

import order_checks
from records import CLIENT_TIMEOUT_MESSAGE, History, Read, Request, Write
from test_checks import build_read, build_write
from write_index import WriteIndex

OLD_WRITE = build_write("old", 1, 10)
SLOW_WRITE = Write(Request("CSET", 20, 90), "key", "new", 5)


def build_plain_read(value_id: str | None, send_ns: int) -> Read:
    return Read(Request("GET", send_ns, send_ns + 5), "key", value_id, None)


def count_order_violations(*writes: Write, is_resharding: bool = False) -> int:
    index = WriteIndex(History(writes=list(writes)))
    return len(list(order_checks.check_shard_write_order(index, is_resharding)))


def count_read_violations(writes: list[Write], *reads: Read) -> int:
    index = WriteIndex(History(writes=[OLD_WRITE, SLOW_WRITE, *writes], reads=list(reads)))
    return len(list(order_checks.check_plain_reads(reads, index)))


class OrderCheckTest(unittest.TestCase):
    def test_order_across_the_keys_of_a_shard(self) -> None:
        first = build_write("first", 5, 10)._replace(key="other")
        second = build_write("second", 4, 20)
        self.assertEqual(1, count_order_violations(first, second))
        self.assertEqual(0, count_order_violations(first, second, is_resharding=True))
        self.assertEqual(0, count_order_violations(first, build_write("second", 6, 20)))
        self.assertEqual(0, count_order_violations(first, build_write("second", 4, 12)))
        self.assertEqual(0, count_order_violations(first, build_write("x", 4, 20, shards=(1,))))
        backfill = build_write("second", 4, 20, is_backfill=True)
        self.assertEqual(0, count_order_violations(first, backfill))

    def test_order_after_unknown(self) -> None:
        second = build_write("second", 4, 20)
        for message, expected_count in (("UNKNOWN", 1), (CLIENT_TIMEOUT_MESSAGE, 0)):
            first = build_write("first", 5, 10, outcome="UNKNOWN", message=message)
            self.assertEqual(expected_count, count_order_violations(first, second))

    def test_plain_read_is_not_stale(self) -> None:
        self.assertEqual(0, count_read_violations([], build_plain_read("old", 80)))
        self.assertEqual(1, count_read_violations([], build_plain_read("old", 100)))
        self.assertEqual(1, count_read_violations([], build_plain_read(None, 30)))

    def test_plain_read_follows_earlier_plain_reads(self) -> None:
        first = build_plain_read("new", 30)
        self.assertEqual(1, count_read_violations([], first, build_plain_read("old", 40)))
        self.assertEqual(0, count_read_violations([], first, build_plain_read("old", 32)))
        self.assertEqual(0, count_read_violations([], first, build_read("old", 1, 40)))

    def test_write_follows_earlier_plain_reads(self) -> None:
        read = build_plain_read("new", 30)
        self.assertEqual(1, count_read_violations([build_write("third", 4, 40)], read))
        self.assertEqual(0, count_read_violations([build_write("third", 6, 40)], read))

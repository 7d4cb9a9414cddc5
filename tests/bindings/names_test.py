"""The names of arrays, as `ferry status` sees them. Every rank runs the same tests in the same order."""
import json
import os
import subprocess
import unittest

import ferry
import numpy as np


def shown():
    ferry.barrier()
    launcher = os.getppid()
    status = subprocess.check_output([f"/proc/{launcher}/exe", "status", "--json", f"local-{launcher}"])
    ferry.barrier()
    return {array["name"] for array in json.loads(status)["arrays"]}


class Names(unittest.TestCase):
    def test_every_way_to_make_an_array_takes_one(self):
        with (ferry.alloc(4, name="ψ"), ferry.zeros(8, name='a "b"'), ferry.array([1, 2], name="line\n"),
              ferry.from_dataset(np.ones(4), name="read") as read):
            self.assertEqual(read.name, "read")
            self.assertEqual(shown(), {"ψ", 'a "b"', "line\\x0a", "read"})
        self.assertEqual(shown(), set())

    def test_a_result_can_be_named_but_inherits_no_name_with_its_memory(self):
        with ferry.zeros(8) as a:
            first = a + 1
            first.name = "first"
            self.assertEqual(shown(), {"first"})
            memory = first._segment._handle.id
            del first
            with a + 2 as second:
                self.assertEqual((second._segment._handle.id, second.name, shown()), (memory, None, set()))

    def test_an_update_keeps_it(self):
        with ferry.zeros(8, name="sum") as a:
            for _ in range(20):
                a += 1
            self.assertEqual((a.name, shown()), ("sum", {"sum"}))

    def test_a_copy_takes_one_and_a_save_keeps_it(self):
        with ferry.zeros(8) as a, a.copy(name="copy") as copy, ferry.alloc(2, name="ψ") as segment:
            self.assertEqual(shown(), {"copy", "ψ"})
            ferry.save("named", a=a, copy=copy, segment=segment)
        loaded = ferry.load("named")
        self.assertEqual(([item.name for item in loaded.values()], shown()), ([None, "copy", "ψ"], {"copy", "ψ"}))
        for item in loaded.values():
            item.free()

    def test_one_bad_name_refuses_the_call_on_every_rank(self):
        for make in ferry.alloc, ferry.zeros:
            for bad, error in ("é" * 33, ValueError), ("a\0b", ValueError), (b"bytes", TypeError):
                with self.assertRaises(error if ferry.rank() == 1 else ferry.ArgumentError):
                    make(4, name=bad if ferry.rank() == 1 else "good")
        self.assertEqual(shown(), set())


if __name__ == "__main__":
    with ferry.session():
        assert unittest.main(exit=False, failfast=True).result.wasSuccessful()

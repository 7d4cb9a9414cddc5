"""Hand-made histories of four ranks on four nodes. Times are in seconds, and a lease is 2 s."""

import copy
import unittest

from ..checker import History, judge
from ..checker.history import SECOND, Settings

RANKS = range(4)


class Story(unittest.TestCase):
    def setUp(self):
        self.records = {rank: [{"note": "start", "nodes": list(RANKS), "t": 0}] for rank in RANKS}
        self.faults = [{"note": "settings", "records_kept": True}]
        self.dead = set()
        self.skew = 0

    def call(self, rank, op, start, end, status="OK", **fields):
        record = self.records[rank]
        number = len(record)
        record.append({"call": number, "op": op, "t": start * SECOND, **fields})
        if end is not None:
            record.append({"return": number, "status": status, "t": end * SECOND})

    def write(self, rank, start, version, status="OK", block="small", segment="mirrored"):
        self.call(rank, "write", start, start + 0.1, status, segment=segment, block=block, target=3, version=version)

    def read(self, rank, start, oldest, newest=None, invalid=0, block="small", segment="mirrored", status="OK"):
        """Of rank 0's cell on rank 3."""
        newest = oldest if newest is None else newest
        seen = [[0, oldest, newest, invalid, oldest + newest]] if status == "OK" else None
        self.call(rank, "read", start, start + 0.1, status, segment=segment, block=block, target=3, seen=seen)

    def collective(self, start, index=0, failed=(), status="OK", ranks=RANKS, name="barrier", **results):
        for rank in set(ranks) - set(failed):
            self.call(
                rank, "collective", start, start + 0.1, status, name=name, index=index, failed=[*failed], **results
            )

    def fault(self, effect, start, end, **victims):
        number = len(self.faults)
        self.faults.append({"fault": number, "kind": effect, "effect": effect, "t": start * SECOND, **victims})
        self.faults += [{"struck": number, "t": start * SECOND}, {"healed": number, "t": end * SECOND}]

    def crash(self, node, time):
        self.fault("destroy", time, time, nodes=[node])
        self.dead.add(node)

    def note(self, kind, time, **fields):
        self.faults.append({"note": kind, "t": time * SECOND, **fields})

    def rank_notes(self, rank, kind, time, **fields):
        self.records[rank].append({"note": kind, "t": time * SECOND, **fields})

    def status_shows(self, time, *shards):
        """Each is a rank, its state, its primary and its mirror."""
        listed = [dict(zip(("rank", "state", "primary", "mirror"), shard)) for shard in shards]
        self.note("shards", time, listed=listed, **{"from": time * SECOND})

    def keep_reading(self, start, end, targets=RANKS, rank=0, block="small"):
        for time in range(start, end):
            for target in targets:
                self.call(rank, "read", time, time + 0.1, segment="mirrored", block=block, target=target)

    def breaks(self, *rules):
        """Asserts that the story so far breaks exactly these rules."""
        records = copy.deepcopy(self.records)
        for rank in set(records) - self.dead:
            records[rank].append({"note": "end", "how": "finished", "t": 999 * SECOND})
        violations = judge(History(records, self.faults, Settings(lease=2 * SECOND, skew=self.skew * SECOND)))
        self.assertEqual({violation.rule for violation in violations}, set(rules), "\n".join(map(str, violations)))

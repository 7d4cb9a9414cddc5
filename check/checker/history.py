"""The records of one job, as README.md describes them. Times are nanoseconds."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterable, NamedTuple

SECOND = 1_000_000_000
NEVER = math.inf
SLACK = 3 * SECOND  # For scheduling on a busy machine, and for what progress a call made before it stalled.
GIVE_UP = 300 * SECOND  # For so much longer a watched task repeats its calls.

DONE = {"OK", "UNPROTECTED", "INEXACT", "RANKS_FAILED"}
REFUSED = {"ARGUMENT", "BOUNDS", "STATE", "NO_MEMORY", "UNREACHABLE", "CONFLICT"}  # The last is of a block.
TIMED_OUT = {"UNREACHABLE", "TIMEOUT"}

UNHEARD = {"silence", "hamper", "half"}  # The effects that cost a node its shards, and in the end its ranks.
HARMLESS = {"no_datagrams", "drain"}  # The effects that excuse nothing.
FACTS_OF_FAULTS = ("nodes", "ranks", "links", "datagrams_pass", "in_write", "only_copy", "emptied", "sides")


class Call:
    """A call, with its arguments and results as attributes. Those that the record lacks are None."""

    end = NEVER
    status = segment = target = name = expect = steps = first = verb = waits = watched = None  # __getattr__ is slow.

    def __init__(self, rank: int, line: dict):
        self.__dict__ = line
        self.rank, self.start = rank, line.pop("t")

    def __getattr__(self, _):
        return None

    def __str__(self):
        shown = {k: v for k, v in vars(self).items() if k not in ("rank", "op", "start", "end", "return", "steps")}
        return f"rank {self.rank} {self.op} [{self.start / SECOND:.6f}, {self.end / SECOND:.6f}] {json.dumps(shown)}"


@dataclass
class Fault:
    """It began between `start` and `struck`, and was over by `healed`."""

    kind: str
    effect: str  # README.md lists them.
    start: float
    nodes: list[int] = field(default_factory=list)
    ranks: list[int] = field(default_factory=list)
    links: list = field(default_factory=list)  # Those that lost packets.
    datagrams_pass: bool = False
    in_write: bool = False  # The stopped rank was in the middle of one.
    only_copy: bool = False  # The node had gone on alone.
    emptied: bool = False  # The nodes had been warned, and went only when they held nothing.
    sides: list[list[int]] = field(default_factory=list)  # Of a cut: the nodes at each end. All reach the view store.
    struck: float = NEVER
    healed: float = NEVER

    @property
    def noticed_over(self) -> float:
        """TCP may take as long again to notice that a cut has healed."""
        return self.healed + (self.healed - self.start if self.links else 0)

    def __str__(self):
        times = f"[{self.start / SECOND:.6f}, {self.healed / SECOND:.6f}]"
        return f"fault {self.kind} {times} nodes {self.nodes} ranks {self.ranks}"


class Violation(NamedTuple):
    rule: str
    message: str
    evidence: tuple = ()

    def __str__(self):
        return "\n    ".join([f"{self.rule}: {self.message}", *(str(e) for e in self.evidence if e is not None)])


@dataclass
class Settings:
    lease: float = 1 * SECOND
    timeout: float = 10 * SECOND
    expel: float = 30 * SECOND
    skew: float = 0  # The most that two ranks' clocks may differ.

    @property
    def half_failure(self) -> float:
        """After so long without progress, a node that answers pings has lost its shards."""
        return 13 * self.lease

    @property
    def stopped_holder(self) -> float:
        """After so long, the mirrored bytes that a stopped rank was writing are available again."""
        return 0.01 * SECOND

    @property
    def repair(self) -> float:
        """The model's "within seconds": a lease to notice, one copy to repair, and another to go home."""
        return self.lease + 2 * SLACK


class History:
    def __init__(self, records: dict[int, Iterable[dict]], faults: Iterable[dict] | None, settings: Settings):
        self.settings = settings
        self.calls: list[Call] = []
        self.notes: dict[str, list[dict]] = defaultdict(list)
        self.node_of: list[int] = []
        for rank, lines in records.items():
            self._add_record(rank, lines)
        self.calls.sort(key=lambda call: call.start)
        self._by_op = group(self.calls, lambda call: call.op)
        self._by_target = group(self.of("read", "write"), lambda call: (call.target, call.op))
        self.ends = {note["rank"]: note["how"] for note in self.notes["end"]}
        self.last_heard = {call.rank: call.start for call in self.calls}
        self.recorded = set(records)
        self.uses_unmirrored = any(call.segment == "unmirrored" for call in self.calls)
        self._stalls = group(self.notes["stall"], lambda note: note["rank"])

        # Without a list of the faults, the rules assume that whatever failed had a reason to.
        self.knows_faults = faults is not None
        self.faults: list[Fault] = []
        self._add_faults(faults or ())
        # A record without an end may have lost its tail along with its machine, unless the nemesis says otherwise.
        kept = any(note.get("records_kept") for note in self.notes["settings"])
        self.whole = self.recorded if kept else set(self.ends)
        self.tight = any(note.get("little_memory") for note in self.notes["settings"])
        self._nodes_per_machine = max((note.get("nodes_per_machine", 1) for note in self.notes["settings"]), default=1)

    def _add_record(self, rank, lines):
        pending = {}
        for line in lines:
            if "call" in line:
                pending[line["call"]] = call = Call(rank, line)
                self.calls.append(call)
            elif "return" in line:
                line["end"] = line.pop("t")
                vars(pending.pop(line["return"])).update(line)
            else:
                self.notes[line["note"]].append(line | {"rank": rank})
                self.node_of = line.get("nodes", self.node_of)

    def _add_faults(self, lines):
        by_id = {}
        for line in lines:
            if "fault" in line:
                facts = {name: line[name] for name in FACTS_OF_FAULTS if name in line}
                fault = Fault(line["kind"], line["effect"], line["t"], **facts)
                by_id[line["fault"]] = fault
                self.faults.append(fault)
            elif "struck" in line:
                by_id[line["struck"]].struck = line["t"]
            elif "healed" in line:
                by_id[line["healed"]].healed = line["t"]
            else:
                self.notes[line["note"]].append(line)
        self.faults.sort(key=lambda fault: fault.start)
        for note in self.notes["settings"]:
            vars(self.settings).update({k: note[k] for k in ("lease", "timeout", "expel") if k in note})

    @classmethod
    def load(cls, directory: Path, settings: Settings) -> "History":
        records = {int(path.stem.removeprefix("rank-")): _lines(path) for path in directory.rglob("rank-*.jsonl")}
        faults = directory / "faults.jsonl"
        return cls(records, _lines(faults) if faults.exists() else None, settings)

    def of(self, *ops: str) -> list[Call]:
        return [call for op in ops for call in self._by_op.get(op, ())]

    def at(self, target: int, op: str) -> list[Call]:
        """The reads or the writes of one target."""
        return self._by_target.get((target, op), [])

    @property
    def ranks(self) -> range:
        return range(len(self.node_of))

    @property
    def all_whole(self) -> bool:
        return self.whole >= set(self.ranks)

    def before(self, time: float, call: Call) -> bool:
        """Whether `time`, on any clock, is surely before the call began."""
        return time + self.settings.skew < call.start

    def grace(self, fault: Fault) -> float:
        """For how long a silent node is waited for. The margin is for the heartbeat that came before the fault."""
        grace = 0.8 * self.settings.expel * (2 if fault.only_copy else 1)
        if fault.effect == "half":
            grace += 7 * self.settings.lease  # No sooner does it count as silent.
        return grace

    def destroys(self, fault: Fault) -> bool:
        """Whether the job may give the fault's nodes up."""
        return fault.effect == "destroy" or (fault.effect in UNHEARD and fault.healed - fault.start > self.grace(fault))

    def down_at(self, time: float) -> set[int]:
        """The nodes that may have been given up by then, and are not known to have rejoined."""
        down = set()
        for fault in self.faults:
            if fault.effect == "restart" and fault.healed < time:
                down -= set(fault.nodes)
            elif fault.start < time and self.destroys(fault):
                down |= set(fault.nodes)
        return down

    def nodes_of(self, fault: Fault) -> set[int]:
        return {*fault.nodes, *(self.node_of[rank] for rank in fault.ranks)}

    def machines_of(self, nodes: Iterable[int]) -> set[int]:
        return {node // self._nodes_per_machine for node in nodes}

    def leaves_one_machine(self, fault: Fault) -> bool:
        """The rest then cannot tell a crash from a cut, and has nowhere to mirror until the nodes are expelled."""
        return len(self.machines_of(set(self.node_of) - self.down_at(fault.start) - set(fault.nodes))) == 1

    def expelled_by(self, fault: Fault) -> float:
        return fault.healed + self.settings.expel * (2 if self.leaves_one_machine(fault) else 1)

    def time_awake(self, rank: int, start: float, end: float) -> float:
        return end - start - sum(max(0, min(end, s["t"]) - max(start, s["from"])) for s in self._stalls[rank])

    def stalled(self, start: float, end: float) -> bool:
        """Whether the machine was so busy, then or a lease before, that an agent may really have been silent."""
        return any(start - self.settings.lease < stall["t"] and stall["from"] < end for stall in self.notes["stall"])

    def alone(self, fault: Fault, but: str = "kill_ranks") -> bool:
        """Whether no other fault overlaps it. Those that hold up nothing do not count."""
        others = (f for f in self.faults if f is not fault and f.effect not in HARMLESS | {"kill_ranks", but})
        return not any(f.start < fault.healed and fault.start < f.healed for f in others)

    def doomed(self, rank: int, by: float) -> bool:
        """Whether a fault that began by then allows the rank to fail."""
        return not self.knows_faults or any(
            (fault.effect == "kill_ranks" and rank in fault.ranks)
            or (self.destroys(fault) and self.node_of[rank] in fault.nodes)
            for fault in self.faults
            if fault.start <= by + self.settings.skew
        )


def group(items, key) -> dict:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def _lines(path: Path) -> list[dict]:
    lines = path.read_text(errors="replace").split("\n")[:-1]  # A process that is killed may leave half a line.
    return json.loads(f"[{','.join(lines)}]")

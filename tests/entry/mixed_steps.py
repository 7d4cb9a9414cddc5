"""Runs a program of mixed_programs.py in Python."""
import os
import signal
import sys
import threading
import time
from typing import Any, Callable

import ferry

STEPS = sys.argv[1].split(",")
DEATHS = [sys.argv[at:at + 4] for at in range(2, len(sys.argv), 4)]
TASKS = 24


def say(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def die(kind: str) -> None:
    if kind != "exit":
        os.kill(0 if kind == "node" else os.getpid(), signal.SIGKILL)
    os._exit(0)


class Program:
    def __init__(self) -> None:
        self.me, self.size = ferry.rank(), ferry.size()
        self.members = list(range(self.me % 2, self.size, 2))
        self.state = ferry.catch_up() or {
            "step": 0, "shares": ferry.zeros((len(STEPS), self.size)), "sums": ferry.zeros(TASKS),
            "counts": ferry.zeros(12), "flags": ferry.alloc((len(STEPS), 2), "int64"),
            "ours": ferry.alloc(100, group=self.members)}
        self.absent = ferry.failed_ranks()

    @property
    def step(self) -> int:
        return int(self.state["step"])

    def so_far(self, *kinds: str) -> list[int]:
        return [step for step, kind in enumerate(STEPS[:self.step + 1]) if kind in kinds]

    def run(self) -> None:
        for self.state["step"] in range(self.step, len(STEPS)):
            for step, rank, kind, delay in DEATHS:
                if (int(step), int(rank)) == (self.step, self.me) and not os.path.exists("death" + step):
                    os.mkdir("death" + step)
                    threading.Timer(int(delay) / 1e6, die, [kind]).start() if int(delay) else die(kind)
            getattr(self, STEPS[self.step])()
        assert (self.state["sums"][:] == len(self.so_far("pool", "left_pool", "open_pool"))).all()
        say("finished", self.me)

    def do_shares_of(self, ranks: list[int], steps: list[int]) -> None:
        for step in steps:
            for rank in ranks:
                self.state["shares"][step, rank] = 1

    def is_told_by(self, call: Callable[..., Any], *arguments: Any, **options: Any) -> bool:
        """Only an exception makes this program look for failed ranks."""
        try:
            self.result = call(*arguments, **options)
            return False
        except (ferry.RanksFailed, ferry.NotSaved) as news:
            self.result, self.absent = news.result, ferry.failed_ranks()
        self.do_shares_of(self.absent, self.so_far("share"))
        return True

    def share(self) -> None:
        self.do_shares_of([self.me, *self.absent], [self.step])

    def signals(self) -> None:
        left = (self.me - 1) % self.size
        mine, right = (self.state["flags"][rank % self.size][self.step] for rank in (self.me, self.me + 1))
        right[0].put_signal(7, right[1])
        for sender in [None] * (left not in self.absent) + [left]:
            try:
                mine[1].wait_until("==", 1, sender=sender)
            except ferry.DeadRank:
                assert ferry.dead_ranks()
            else:
                assert mine[0].get() == 7
                return
        say("dead", left)

    def reduce(self) -> None:
        say("told", self.me, self.step, self.is_told_by(ferry.allreduce, 1 << self.me), self.result)

    def group(self) -> None:
        is_told = self.is_told_by(ferry.allreduce, 1 << self.me, group=self.members)
        say("told", self.me, f"{self.step}/{self.me % 2}", is_told, self.result)

    def save(self) -> None:
        while self.is_told_by(ferry.save, f"save{self.step}", shares=self.state["shares"]):
            pass
        assert ferry.open_save(f"save{self.step}")["shares"][:][self.so_far("share")].all()

    def group_save(self) -> None:
        while self.is_told_by(ferry.save, f"group{self.me % 2}", ours=self.state["ours"]):
            pass

    def pool(self, leaves: bool = False, **options: Any) -> None:
        for task in ferry.tasks(TASKS, [self.state["sums"]], **options):
            if leaves:
                break
            patience = time.monotonic() + 3 * (bool(options) and task == 0 and "await_all" in STEPS)
            while ferry.dead_ranks() and time.monotonic() < patience:  # So that newcomers are likely to join.
                time.sleep(0.01)
            self.state["sums"].accumulate(task, 1)
            time.sleep(0.001)

    def left_pool(self) -> None:
        self.pool(leaves=self.me == self.step % self.size)

    def open_pool(self) -> None:
        self.pool(admit=self.state)
        self.absent = ferry.failed_ranks()
        say("told", self.me, self.step, self.absent)

    def memory(self) -> None:
        counts = self.state["counts"]
        counts += 1
        assert (counts + counts).sum() == 24 * len(self.so_far("memory"))
        assert ferry.agree(True)

    def entry(self, awaits_all: bool = False) -> None:
        while True:
            is_told, earlier = self.is_told_by(ferry.admit, **self.state), self.absent
            self.absent = ferry.failed_ranks()
            assert set(self.absent) <= set(earlier), "an entry point has kept a death from the program"
            if self.me in self.absent:  # It has passed by itself, and joins the pool that comes next.
                return
            if not awaits_all or not self.absent:
                return say("told", self.me, self.step, is_told, self.absent)
            time.sleep(0.02)

    def await_all(self) -> None:
        self.entry(awaits_all=True)


with ferry.session(carry_on=True):
    Program().run()

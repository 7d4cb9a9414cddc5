"""Runs Halcyon on the rig (rig/README.md), and makes one link worse.

It prints Halcyon's result, and when `ferry status` began and ceased to call a node slow. It needs root.
"""

import argparse
import re
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from rig.job import Job, Setup  # noqa: E402
from rig.network import Link, why_not  # noqa: E402
from rig.processes import wait_until  # noqa: E402

WORSE = 1  # The machine whose link is.


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path, help="the folder with ferry and halcyon")
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--nodes", type=int, default=1, help="on each machine")
    parser.add_argument("--ranks-per-node", type=int, default=5)
    parser.add_argument("--mib-per-rank", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--zipf", type=float, default=0.99)
    parser.add_argument("--mtu", type=int, default=60000)
    parser.add_argument("--mbit", type=int, default=600, help="of every link, each way")
    parser.add_argument("--queue", type=int, default=200, help="packets that a link holds before it drops")
    parser.add_argument("--queue-ms", type=float, help="instead, how long they may wait")
    parser.add_argument("--worse-mbit", type=int, help="of the one link")
    parser.add_argument("--worse-loss", type=float, default=0, help="percent of what that machine sends")
    parser.add_argument("--mend-after", type=float, help="seconds until that link is like the others again")
    parser.add_argument("--set", action="append", default=[], metavar="FERRY_NAME=VALUE")
    parser.add_argument("--expect", help="fail unless the changes in status are these, such as 'slow,well' or ''")
    return parser.parse_args()


def link(options, mbit: int) -> Link:
    return Link(mbit, int(options.queue_ms * mbit * 125) if options.queue_ms else options.queue * options.mtu)


def setup_of(options) -> Setup:
    halcyon = ["halcyon", f"--zipf={options.zipf}", f"--mib-per-rank={options.mib_per_rank}"]
    halcyon += [f"--seconds={options.seconds}", "--tasks=100000000", "--prefetch=15"]
    return Setup(options.programs, halcyon, [link(options, options.mbit)] * options.machines, nodes=options.nodes,
                 ranks_per_node=options.ranks_per_node, mtu=options.mtu, etcd=True, one_kernel=True,
                 settings=dict(setting.split("=") for setting in options.set))  # fmt: skip


def main(options, job: Job):
    def shape(mbit: int, loss: float = 0):
        job.network.cap(WORSE, link(options, mbit))
        if options.worse_loss:
            job.network.lose(WORSE, loss)

    job.start()
    assert wait_until(lambda: "iteration 1" in job.output(), 120), job.output()

    began, changes, slow = time.monotonic(), [], ""
    shape(options.worse_mbit or options.mbit, options.worse_loss)
    mend_at = options.mend_after
    while (elapsed := time.monotonic() - began) < options.seconds:
        if mend_at is not None and elapsed >= mend_at:
            shape(options.mbit)
            mend_at = None
        status = subprocess.run([job.ferry, "status", job.name], capture_output=True, text=True).stdout
        now_slow = "; ".join(re.findall(r"node \d+ is slow", status))
        if status and now_slow != slow:
            slow = now_slow
            changes.append("slow" if slow == f"node {WORSE} is slow" else slow or "well")
            print(f"after {elapsed:.1f} s: {slow or 'no node is slow'}", flush=True)
        time.sleep(0.5)

    statuses = job.wait(300)
    printed = job.output()
    print(*(line for line in printed.splitlines() if "verified=" in line), sep="\n")
    assert set(statuses) == {0} and "verified=yes" in printed, printed
    assert options.expect in (None, ",".join(changes)), changes


if __name__ == "__main__":
    arguments = parse()
    if reason := why_not():
        print(reason)
        sys.exit(77)
    with Job(setup_of(arguments)) as running:
        main(arguments, running)

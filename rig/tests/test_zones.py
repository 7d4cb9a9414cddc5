"""Real jobs that name zones, from the build that RIG_BUILD names."""

import json
import os
import shutil
import signal
import unittest
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from rig.job import Job, Setup
from rig.network import Link, why_not
from rig.processes import wait_until

PROGRAMS = Path(os.environ.get("RIG_BUILD", Path(__file__).resolve().parents[2] / "build"), "bin")


@dataclass
class Zoned(Setup):
    letters: list = field(default_factory=list)

    def zone_of(self, machine):
        return self.letters[machine]


class WithoutEtcd(Job):
    def _command(self, machine):
        return ["env", f"PATH={PROGRAMS}", *super()._command(machine)]


def setup_of(letters, seconds, **more):
    return Zoned(
        PROGRAMS,
        ["halcyon", "--mib-per-rank", "2", "--seconds", str(seconds)],
        [Link.holding(0.02, 40, 9000)] * len(letters),
        ranks_per_node=1,
        settings={"FERRY_EXPEL": "6s", "FERRY_LANES": "1", "FERRY_LOG": "info"},
        options=["--zone={zone}"],
        letters=list(letters),
        **more,
    )


def expect(job, condition):
    assert wait_until(condition, 60), job.output()


def outlook(job, machine):
    return json.loads(job.ask(machine, "status", "--json"))["outlives"] or {}


def lose_a_zone(store):
    """Zone a has the keeper of the folder's log, or two of five members."""
    with (WithoutEtcd if store == "folder" else Job)(setup_of("abcabc", 4, etcd=store == "etcd")) as job:
        job.start()
        expect(job, lambda: "iteration 1" in job.output())
        assert "Outlives any one zone: a, b, c\n" in job.ask(1, "status")
        job.cut_power([0, 3])
        expect(job, lambda: all(job.machines[machine].status() == 0 for machine in (1, 2, 4, 5)))
        assert "verified=yes" in job.output(), job.output()
        return job.output()


@unittest.skipIf(why_not() or not shutil.which("etcd"), "it needs the rig and etcd")
class Zones(unittest.TestCase):
    def test_one_of_three_loses_power_with_each_kind_of_store(self):
        with ProcessPoolExecutor(3) as pool:
            own, folder, _ = pool.map(lose_a_zone, ["own", "folder", "etcd"])
        self.assertIn("which can outlive 2 of them", own)
        self.assertIn("keeps the log of this job, in", folder)

    def test_the_log_and_the_mirrors_stay_apart_as_machines_leave_and_come_to_other_zones(self):
        setup = setup_of(["a", "A ", "a", "b", "c", "c"], 600)
        with Job(setup) as job:
            job.start()
            expect(job, lambda: "iteration 1" in job.output())
            self.assertRegex(job.output(), r"machines 0 \S+, 3 \S+, 4 \S+, 1 \S+, 5 \S+ run etcd")
            # The only spare would give zone a three votes of five.
            job.machines[5].warn()
            expect(job, lambda: job.machines[5].status() == 128 + signal.SIGTERM)
            expect(job, lambda: "has taken over its log" in job.output())
            setup.letters[5] = "a"
            job.boot([5])
            expect(job, lambda: json.loads(job.ask(0, "status", "--json"))["shards"] == [])
            self.assertEqual(outlook(job, 0)["any"], "zone")

    def test_a_member_is_replaced_from_its_own_zone(self):
        with Job(setup_of("aaabbbccc", 600)) as job:
            job.start()
            expect(job, lambda: "iteration 1" in job.output())
            self.assertRegex(job.output(), r"machines 0 \S+, 3 \S+, 7 \S+, 1 \S+, 5 \S+ run etcd")
            job.kill([7])
            expect(job, lambda: any("now runs a member" in job.machines[spare].log.read_text() for spare in (6, 8)))
            expect(job, lambda: outlook(job, 0).get("any") == "zone")
            self.assertNotIn("has taken over its log", job.output())

    def test_a_job_says_what_its_zones_cannot_give(self):
        setup = setup_of("aaab", 600)
        setup.settings["FERRY_KEEPERS"] = "one"
        with Job(setup) as job:
            job.start()
            expect(job, lambda: "iteration 1" in job.output())
            self.assertIn("zone a has 3 of the 4 nodes, so each of the others mirrors 3 times its share", job.output())
            self.assertIn("not zone a, which would take the job's log", job.ask(1, "status"))
            job.kill([3])
            expect(job, lambda: "not zone a, which would take every copy of some memory" in job.ask(1, "status"))

    def test_machines_of_which_only_some_name_a_zone_are_refused(self):
        setup = setup_of(["--zone=a", "--start-timeout=1min"], 1)
        setup.options = ["{zone}"]
        with Job(setup) as job:
            job.start()
            self.assertEqual(job.wait(60), [1, 1])
            self.assertRegex(job.output(), "the machines disagree: machine 0 has .* and a --zone")

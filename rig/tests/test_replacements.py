"""Machines that go for good, and others that come with new addresses."""

import json
import os
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory

from rig.job import Job, Setup
from rig.network import Link, why_not
from rig.processes import wait_until

PROGRAMS = Path(os.environ.get("RIG_BUILD", Path(__file__).resolve().parents[2] / "build"), "bin")
LINKS = [Link(1000, 2_000_000)] * 4


def status_of(job, machine):
    return json.loads(job.ask(machine, "status", "--json") or "{}")


@unittest.skipIf(why_not(), why_not())
class Replacements(unittest.TestCase):
    def start(self, **more):
        """No node is ever expelled, so no newcomer may wait for that."""
        self.finish = Path(self.enterContext(TemporaryDirectory()), "finish")
        program, settings = ["admits", str(self.finish)], {"FERRY_EXPEL": "1h"}
        job = self.enterContext(Job(Setup(PROGRAMS, program, LINKS, new_addresses=True, settings=settings, **more)))
        job.start()
        for machine in job.machines:
            self.await_work(job, machine)
        return job

    def await_work(self, job, machine):
        self.assertTrue(wait_until(lambda: job.machines[machine].log.read_text().count("works") == 2, 60), job.output())

    def replace(self, job, machine, is_warned):
        if is_warned:
            job.machines[machine].warn()
            self.assertTrue(wait_until(lambda: job.machines[machine].status() == 143, 60), job.output())
        job.cut_power([machine])
        job.boot([machine])
        self.await_work(job, machine)
        self.assertTrue(wait_until(lambda: status_of(job, machine).get("shards") == [], 60), job.output())

    def expect_success(self, job):
        self.finish.touch()
        self.assertEqual(job.wait(60), [0] * 4, job.output())
        self.assertEqual(job.output().count("finds the sum right"), 8)

    def test_each_machine_is_warned_once_and_cut_off_once(self):
        job = self.start()
        for loss in range(8):
            self.replace(job, loss % 4, is_warned=(loss + loss // 4) % 2 == 0)
        self.expect_success(job)

    def test_a_job_grows_and_the_machines_that_stay_keep_nothing_of_those_that_go(self):
        job = self.start(first_machines=3, etcd=True)
        seen = status_of(job, 0)
        self.assertEqual((seen["vacant_ranks"], seen["failed_ranks"], seen["nodes"][3]["state"]), ([6, 7], [], "vacant"))
        self.assertIn("ranks  6/8", job.ask(0, "top", "--once"))
        job.boot([3])
        self.await_work(job, 3)
        self.assertRegex(job.machines[3].ask(job.ferry, "metrics"), r"ferry_live_ranks\S+ 8\n")
        self.replace(job, 3, is_warned=True)
        _, descriptors = job.machines[0].footprint()
        for loss in range(4):
            self.replace(job, 3, is_warned=loss % 2 == 1)
        self.assertTrue(wait_until(lambda: job.machines[0].footprint()[1] < descriptors + 4, 60), descriptors)
        self.expect_success(job)

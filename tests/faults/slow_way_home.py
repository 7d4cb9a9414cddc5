"""slow_way_home.py BIN: an allocation fits only once a machine has its copies back, and its link is so slow that each
takes longer than FERRY_TIMEOUT. That is the rule for a slow node. Here a drain has taken them away."""

import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
rig, network = importlib.import_module("rig.job"), importlib.import_module("rig.network")

SETTINGS = {"FERRY_MEMORY": "20MiB", "FERRY_TIMEOUT": "2s", "FERRY_LEASE": "1s", "FERRY_SHED": "off"}
FAST, SLOW = network.Link(400, 1 << 20), network.Link.holding(0.05, 6, 1500)


def main(programs):
    setup = rig.Setup(programs, [], [FAST] * 3, ranks_per_node=1, mtu=1500, settings=SETTINGS)
    with rig.scratch("/tmp") as steps, rig.Job(setup) as job:

        def await_all(step):
            assert rig.wait_until(lambda: job.output().count(f"awaits {step}") == 3, 120), job.output()

        setup.program = ["allocate_twice", str(steps)]
        job.start()
        await_all(0)
        print(job.ask(0, "drain", 1))
        (steps / "0").touch()
        await_all(1)
        assert "holds no shard" in (status := job.ask(0, "status")), status
        job.network.cap(1, SLOW)
        print(job.ask(0, "drain", 1, "--undo", "--no-wait"))
        (steps / "1").touch()
        assert job.wait(240) == [0, 0, 0], job.output()


if __name__ == "__main__":
    if reason := network.why_not():
        print(reason)
        sys.exit(77)
    main(Path(sys.argv[1]))

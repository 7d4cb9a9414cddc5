"""Machines that are warned, leave the job, and come back empty. Until one goes, its warning excuses only its ranks."""

import time
from signal import SIGKILL, SIGSTOP, SIGTERM

from ..nemesis import Nemesis
from .deaths import await_end_of, crash
from .passing import between, paused, send, shuffled_machines, with_launcher
from .repairing import SecondFault


def _nodes_on(n: Nemesis, machines: list[int]) -> list[int]:
    return [node for machine in machines for node in n.cluster.nodes_on(machine)]


def _works_on(n: Nemesis, machine: int) -> bool:
    return n.shape.ignores_warnings and bool(set(n.cluster.ranks_on(n.cluster.nodes_on(machine))) - n.failed)


def _warn(n: Nemesis, machines: list[int]) -> None:
    ranks = n.cluster.ranks_on(_nodes_on(n, machines))
    n.failed.update(ranks)
    with n.fault("warn_machines", "kill_ranks", ranks=[] if n.shape.ignores_warnings else ranks) as struck:
        for machine in machines:
            processes = with_launcher(n, machine)
            send(n.random.choice([processes, processes[:1]]), SIGTERM)  # Slurm signals every process.
            time.sleep(n.random.choice([0, n.random.uniform(0, 0.02)]))
        struck()


def _note_given_up(n: Nemesis, gone: dict[int, int]) -> None:
    """Asks `ferry status` once. `gone` says since when each node has been away, and loses those that have failed."""
    status = gone and n.cluster.status()
    for entry in status["nodes"] if status else ():
        node = entry["node"]
        if node in gone and entry["state"] == "failed" and {*n.cluster.ranks_on([node])} <= {*status["failed_ranks"]}:
            n.log(note="given_up", nodes=[node], **{"from": gone.pop(node)})


def _await_expulsion(n: Nemesis, gone: dict[int, int]) -> None:
    n.expect(f"nodes {[*gone]} to be given up", lambda: _note_given_up(n, gone) or not gone)


def _see_off(n: Nemesis, machines: list[int], nodes: list[int], last_seen: int) -> None:
    """The launchers exit by themselves. The fault begins when all these nodes were last seen to be up."""
    up, gone = set(nodes), {}

    def have_left():
        nonlocal last_seen
        now = time.monotonic_ns()
        have_exited = all(n.cluster.launchers[machine].poll() is not None for machine in machines)
        gone.update({node: now for node in up if have_exited or not n.cluster.agent(node)})
        up.difference_update(gone)
        if up == set(nodes):
            last_seen = now
        _note_given_up(n, gone)
        return have_exited

    n.expect(f"machines {machines} to leave", have_left)
    with n.fault("leave", "destroy", nodes=nodes, emptied=True, t=last_seen) as struck:
        struck()
    for machine in machines:
        if set(n.cluster.nodes_on(machine)) <= set(nodes):
            n.log(note="departed", machine=machine, code=n.cluster.launchers[machine].returncode)
    _await_expulsion(n, gone)


def _take_away(n: Nemesis, machines: list[int], nodes: list[int], rankless: set[int]) -> None:
    """Their ranks are still at work when the machines are cut off, and go on trying until the others have gone on."""

    def are_empty():
        """One without ranks is expelled after a short pause. Others must not be: the next fault would excuse it."""
        status = n.cluster.status()
        return status and all(
            entry.get("roles") == 0 or (entry["state"] == "failed" and entry["node"] in rankless)
            for entry in status["nodes"]
            if entry["node"] in nodes
        )

    n.expect(f"the memory of machines {machines} to move", are_empty)
    links = between(machines, [*range(n.shape.machines), "store"]) - {(machine, machine) for machine in machines}
    old = [process for machine in machines for process in with_launcher(n, machine)]
    with n.fault("take_away", "destroy", nodes=nodes, emptied=True) as struck:
        n.cluster.network.cut("power", links)
        struck()
        # They have ranks, so they are waited for like any others: twice FERRY_EXPEL by nodes that doubt themselves.
        _await_expulsion(n, dict.fromkeys(nodes, time.monotonic_ns() + round(2e9 * n.shape.expel)))
        n.await_rounds(f"the job to go on without machines {machines}")
        send(old, SIGSTOP)
        send(old, SIGKILL)
        for machine in machines:
            n.cluster.launchers[machine].wait()
        n.cluster.network.heal("power", links)


def leave(n: Nemesis, trouble: bool = False, pause: bool = False):
    machines = shuffled_machines(n)[: n.random.choice([1, 2])]
    work_on = _works_on(n, machines[0])
    machines = [machine for machine in machines if _works_on(n, machine) == work_on]
    nodes = [node for node in _nodes_on(n, machines) if n.cluster.agent(node)]
    if not n.can_spare(nodes) or {n.cluster.machine_of(node) for node in nodes} != set(machines):
        return
    second, old = SecondFault(n), n.cluster.processes_on(nodes)
    others, began = sorted(set(n.nodes_up) - set(nodes)), time.monotonic_ns()
    rankless = {node for node in nodes if n.failed.issuperset(n.cluster.ranks_on([node]))}
    _warn(n, machines)
    if trouble:
        time.sleep(n.random.choice([0, n.random.uniform(0, 0.3)]))
        second.any("in_leaving", others if work_on else others + nodes[:1])
    if pause and work_on:
        time.sleep(2 * n.shape.lease)
        with paused(n, "pause_after_warning", "hamper", old, nodes=nodes):
            time.sleep(0.4 * n.shape.expel)
        n.await_rounds(f"the job to go on with machines {machines}")
    emptied = [node for node in nodes if node not in second.crashed]
    if work_on:
        _take_away(n, machines, emptied, rankless)
    else:
        _see_off(n, machines, emptied, began)
    for machine in machines:
        n.cluster.launch(machine, rejoin=True)
    await_end_of(n, _nodes_on(n, machines), old, restarted=True)
    second.crashed = [node for node in second.crashed if node in others]
    second.await_end()


def trouble_in_leaving(n: Nemesis):
    leave(n, trouble=True)


def pause_after_warning(n: Nemesis):
    """Ranks that work on after the warning outlive a pause, though their machine has been emptied."""
    leave(n, pause=True)


def warn_without_room(n: Nemesis):
    """The machine moves what it can, and its end is then a single crash."""
    if n.shape.machines != n.shape.nodes or not n.can_spare(nodes := shuffled_machines(n)[:1]):
        return
    old = with_launcher(n, nodes[0])
    _warn(n, nodes)
    time.sleep(n.random.choice([n.random.uniform(0, 0.3), 3]))
    crash(n, "crash_after_warning", nodes, old)
    n.cluster.launchers[nodes[0]].wait()
    n.cluster.launch(nodes[0], rejoin=True)
    await_end_of(n, nodes, old, restarted=True)

"""Nobody reaches the view store for longer than FERRY_EXPEL, so nobody can be expelled, and nobody may give up."""

import time
from signal import SIGCONT, SIGSTOP

from ..nemesis import Nemesis
from .deaths import await_end_of, crash, spare_nodes
from .machines import LONG
from .passing import between, cut_off, send, with_launcher


def _long(n: Nemesis) -> float:
    return n.random.choice([1.3, LONG]) * n.shape.expel


def black_out_network(n: Nemesis):
    machines = list(range(n.shape.machines))
    links = between(machines, [*machines, "store"]) - {(machine, machine) for machine in machines}
    with cut_off(n, "black_out_network", "blackout", machines, links):
        time.sleep(_long(n))


def lose_all_large_packets(n: Nemesis):
    """Here the view store can be reached. But every link is as bad as the next, so nobody is to blame."""
    machines = list(range(n.shape.machines))
    links = between(machines, machines) - {(machine, machine) for machine in machines}
    with cut_off(n, "lose_all_large_packets", "blackout", machines, links, ("meta length > 1400",)):
        time.sleep(_long(n))


def suspend_job(n: Nemesis):
    """The machines wake one after another, all within a third of FERRY_EXPEL."""
    machines = [with_launcher(n, machine) for machine in n.cluster.launchers]
    with n.fault("suspend_job", "blackout", nodes=n.nodes_up) as struck:
        for processes in machines:
            send(processes, SIGSTOP)
        struck()
        time.sleep(_long(n))
        for processes in n.random.sample(machines, len(machines)):
            send(processes, SIGCONT)
            time.sleep(n.random.uniform(0, 0.3 * n.shape.expel / len(machines)))


def crash_in_store_blackout(n: Nemesis):
    nodes, machines = spare_nodes(n), list(range(n.shape.machines))
    old = n.cluster.processes_on(nodes)
    with cut_off(n, "black_out_store", "blackout", machines, between(machines, ["store"])):
        if nodes:
            crash(n, "crash_in_store_blackout", nodes, old)
        time.sleep(_long(n))
    if nodes:
        await_end_of(n, nodes, old, n.shape.restart_agents)

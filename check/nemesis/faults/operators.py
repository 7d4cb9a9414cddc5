"""What somebody does to a job by hand, rightly or not: `ferry drain --gone`, and emptying its etcd."""

import time
from contextlib import ExitStack
from signal import SIGCONT, SIGKILL, SIGSTOP

from ..nemesis import Nemesis
from .deaths import await_end_of
from .machines import LONG, nodes_on, powered_off, with_ranks
from .passing import any_length, any_node, pause_node, paused, send, with_launcher

RESTORING = 3  # Seconds for which a machine waits for the others once it has seen a loss. The store is down meanwhile.


def _neighbours(n: Nemesis) -> list[int]:
    """Two machines that hold both copies of some memory, if the job can do without them."""
    first = with_ranks(n)[0]
    pair = [first, (first + 1) % n.shape.machines]
    return pair if set(nodes_on(n, pair)) <= set(n.nodes_up) and n.can_spare(nodes_on(n, pair)) else []


def _say_gone(n: Nemesis, nodes: list[int]) -> None:
    for node in nodes:
        answer = n.cluster.ask("drain", node, "--gone")
        n.log(note="said_gone", node=node, code=answer.returncode, said=(answer.stdout + answer.stderr).decode())


def give_up_both_holders(n: Nemesis):
    """They lose power at once, so the job waits for them until it is told. Then it must go on."""
    if pair := _neighbours(n):
        with ExitStack() as off:
            for machine in pair:
                off.enter_context(powered_off(n, "give_up_both_holders", machine))
            time.sleep(n.random.choice([3 * n.shape.lease, LONG * n.shape.expel]))
            _say_gone(n, nodes_on(n, pair))


def give_up_paused_holders(n: Nemesis, ranks_wake: bool = False):
    """The operator is wrong: their agents wake, with whole copies. Those must stay lost."""
    if not (pair := _neighbours(n)):
        return
    nodes, old = nodes_on(n, pair), [process for machine in pair for process in with_launcher(n, machine)]
    with ExitStack() as faults:
        for machine in pair:
            struck = faults.enter_context(n.fault("give_up_paused_holder", "destroy", nodes=nodes_on(n, [machine])))
            send(with_launcher(n, machine), SIGSTOP)  # While its launcher answers, the order is refused.
            struck()
        n.failed.update(n.cluster.ranks_on(nodes))
        time.sleep(3 * n.shape.lease)
        _say_gone(n, nodes)
        n.await_rounds(f"the job to give up nodes {nodes}")
    if not ranks_wake:
        send([n.cluster.ranks[rank] for rank in n.cluster.ranks_on(nodes)], SIGKILL)
    send(n.cluster.processes_on(nodes), SIGCONT)
    time.sleep(n.shape.lease)  # The launchers bring the news.
    send(old, SIGCONT)
    await_end_of(n, nodes, old, restarted=False)


def give_up_live_ranks(n: Nemesis):
    """A known issue: the two go on answering their own ranks."""
    give_up_paused_holders(n, ranks_wake=True)


def give_up_healthy_node(n: Nemesis):
    """The order is refused, and must not come true at the node's next pause either."""
    node = any_node(n)
    with n.fault("give_up_healthy_node", "drain", nodes=[node]) as struck:
        struck()
        _say_gone(n, [node])
    with paused(n, "pause_node", "silence", n.cluster.processes_on([node]), nodes=[node]):
        time.sleep(any_length(n))


def lose_log(n: Nemesis, kind: str, lose) -> None:
    """The launchers must put it back, also while one node cannot hear of that."""
    with n.fault(kind, "store") as struck:
        lose()
        struck()
        if n.random.random() < 0.5:
            pause_node(n)
        n.expect("the log to be put back", lambda: n.cluster.etcd.healthy() and n.cluster.etcd.keys())
        time.sleep(RESTORING + n.shape.lease)


def delete_log(n: Nemesis):
    lose_log(n, "delete_log", n.cluster.etcd.delete_keys)


def empty_etcd(n: Nemesis):
    lose_log(n, "empty_etcd", n.cluster.etcd.restart_empty)

"""Old news: datagrams that come again, packets that come late, and an etcd that comes back with old disks."""

import time

from ..nemesis import Nemesis
from .deaths import kill_node, kill_rank
from .operators import lose_log
from .passing import any_length, between, cut_off, pause_node, shuffled_machines


def echo_into_cut(n: Nemesis):
    """Nothing leaves a machine, and only echoes reach it. Those of datagrams from before must renew no lease."""
    machine, *others = shuffled_machines(n)
    with n.cluster.network.echoing(machine):
        time.sleep(2 * n.shape.lease)
        links = between([machine], [*others, "store"])
        with cut_off(n, "echo_into_cut", "silence", [machine], links, ("ip dscp != cs7",)):
            time.sleep(0.4 * n.shape.expel)


def hold_packets(n: Nemesis):
    """All that is sent to a machine waits in the switch, and arrives at once."""
    machine, *others = shuffled_machines(n)
    links = [(other, machine) for other in [*others, "store"]]
    with n.fault("hold_packets", "hamper", nodes=n.cluster.nodes_on(machine), links=links) as struck:
        with n.cluster.network.holding(machine):
            struck()
            time.sleep(any_length(n))


def restore_old_etcd(n: Nemesis):
    """The log has grown since the backup, by a failover or a death."""
    with n.fault("back_up_etcd", "store") as struck:
        struck()
        n.cluster.etcd.back_up()
    n.random.choice([pause_node, kill_rank, kill_node])(n)
    if n.random.random() < 0.5:
        n.await_recovery()
    lose_log(n, "restore_old_etcd", n.cluster.etcd.restart_from_backup)

"""Old news: datagrams that come again, packets that come late, and a store that comes back with old disks."""

import time

from ..nemesis import Nemesis
from .deaths import kill_node, kill_rank
from .operators import RESTORING, lose_log
from .passing import any_length, between, cut_off, isolate_machine, pause_machine, pause_node, shuffled_machines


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


def restore_old_folder(n: Nemesis):
    """The same for a log in the folder, which is down for a lease or more. A node or a machine may sleep through it."""
    (folder,) = (path for path in (n.cluster.directory / "meeting").glob(".ferry-*/*") if path.is_dir())
    backup = set(folder.iterdir())
    n.random.choice([pause_node, isolate_machine, kill_rank, kill_node])(n)
    if n.random.random() < 0.5:
        n.await_recovery()
    with n.fault("restore_old_folder", "store") as struck:
        folder.chmod(0)
        struck()
        time.sleep(n.random.uniform(1, 3) * n.shape.lease)
        for path in (lost := set(folder.iterdir()) - backup):
            path.unlink(missing_ok=True)
        n.log(note="restored", files_lost=len(lost))
        folder.chmod(0o700)
        if n.random.random() < 0.5:
            n.random.choice([pause_node, pause_machine])(n)
        time.sleep(RESTORING + n.shape.lease)

"""Bytes that change on their way."""

import time

from ..nemesis import Nemesis
from .passing import between, shuffled_machines

# In a packet's payload. The first fall mostly in a message's header, and the others in its data.
OFFSETS = [range(0, 8), range(8, 64), range(64, 1400), range(1400, 8000)]


def _counted(n: Nemesis) -> int:
    return sum(link["messages"] for link in (n.cluster.status() or {}).get("damaged_links", ()))


def damage_bytes(n: Nemesis):
    machines, before = shuffled_machines(n), _counted(n)
    links = between(n.random.choice([machines, machines[:1]]), machines) - {(m, m) for m in machines}
    offsets, one_in = [n.random.choice(choices) for choices in OFFSETS], n.random.choice([100, 1000])
    with n.fault("damage_bytes", "damage", offsets=offsets, one_in=one_in) as struck:
        name = f"damage{n.count}"
        n.cluster.network.damage(name, links, offsets, one_in)
        struck()
        time.sleep(n.random.uniform(1, 4))
        packets = n.cluster.network.heal(name, links)
    n.log(note="damaged", packets=packets["tcp"], datagrams=packets["udp"], counted=_counted(n) - before)

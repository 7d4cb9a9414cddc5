"""Bytes that change on their way."""

import time

from ..nemesis import Nemesis
from .passing import between, shuffled_machines

# In a packet's payload. The first fall mostly in a message's header, and the others in its data.
OFFSETS = [range(0, 8), range(8, 64), range(64, 1400), range(1400, 8000)]


def damage_bytes(n: Nemesis):
    machines = shuffled_machines(n)
    links = between(n.random.choice([machines, machines[:1]]), machines) - {(m, m) for m in machines}
    offsets, one_in = [n.random.choice(choices) for choices in OFFSETS], n.random.choice([100, 1000])
    with n.fault("damage_bytes", "damage", offsets=offsets, one_in=one_in) as struck:
        name = f"damage{n.count}"
        n.cluster.network.damage(name, links, offsets, one_in)
        struck()
        time.sleep(n.random.uniform(1, 4))
        n.log(note="damaged", **n.cluster.network.heal(name, links))

"""bad_lifelines.py AGENT: first lines that the fuzzer found. The agent must refuse each with a message."""

import json
import os
import socket
import subprocess
import sys

ANYWHERE = {"address": 0x7F000001, "port": 0}
CONFIG = {"job": "j", "secret": "s", "node": 0, "incarnation": 1, "machine": 0, "node_of": [0], "supervised": True,
          "has_ranks": True, "zone": "", "has_standby": False}

for change, complaint in (
    ({"node_of": []}, "without ranks"),
    ({"node_of": [0, 2]}, "without ranks"),
    ({"node": 1}, "without ranks"),
    ({"machine": 1e300}, "bad number"),
):
    ours, its = socket.socketpair()
    with ours, its:
        ours.sendall(json.dumps(CONFIG | {"listen": ANYWHERE, "store": ANYWHERE} | change).encode() + b"\n")
        agent = subprocess.run(
            sys.argv[1], preexec_fn=lambda: os.dup2(its.fileno(), 3), close_fds=False, capture_output=True, timeout=60
        )
    assert agent.returncode == 1 and complaint in agent.stderr.decode(), (change, agent)

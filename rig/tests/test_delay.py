"""Delayed links. A busy host only adds time, so no test here sets an upper bound on a single packet."""

import json
import re
import subprocess
import sys
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from rig.delay import Delay
from rig.network import Link, Network, why_not

from .test_runs import RIG

ECHO = """import socket
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
s.bind(("", 7))
print(flush=True)
while True:
    s.sendto(*s.recvfrom(99))"""

# Sends bursts of numbers. Prints those that come back, each with its milliseconds.
ASK = """import json, socket, sys, time
address, bursts, each, patience = sys.argv[1], *map(int, sys.argv[2:])
s, back = socket.socket(type=socket.SOCK_DGRAM), []
s.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
s.settimeout(patience)
try:
    for burst in range(bursts):
        began = time.monotonic()
        for number in range(burst * each, (burst + 1) * each):
            s.sendto(str(number).encode(), (address, 7))
        for _ in range(each):
            back.append((int(s.recv(99)), 1e3 * (time.monotonic() - began)))
except TimeoutError:
    pass
print(json.dumps(back))"""

SINK = """import hashlib, socket, time
server = socket.create_server(("", 9))
print(flush=True)
stream, began = server.accept()[0].makefile("rb"), time.monotonic()
print(hashlib.file_digest(stream, "md5").hexdigest(), time.monotonic() - began)"""

SOURCE = """import hashlib, os, socket
data = os.urandom(5_000_000)
socket.create_connection(("10.214.0.2", 9)).sendall(data)
print(hashlib.md5(data).hexdigest())"""


@unittest.skipIf(why_not(Delay(1)), why_not(Delay(1)))
class DelayedLinks(unittest.TestCase):
    def connect(self, delay):
        log = Path(self.enterContext(tempfile.TemporaryDirectory()), "log")
        self.network = self.enterContext(closing(Network(3, log, delay=delay)))

    def serve(self, namespace, program=ECHO):
        command = [*namespace.enter, sys.executable, "-c", program]
        server = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(server.kill)
        server.stdout.readline()
        return server

    def ask(self, end, bursts, each=1, patience=30):
        words = map(str, (Network.address(end), bursts, each, patience))
        return json.loads(self.network.machines[0].run(sys.executable, "-c", ASK, *words).stdout)

    def test_the_delay_is_that_of_a_round_trip_to_a_machine_or_the_store(self):
        self.connect(Delay(40))
        for end, namespace in (1, self.network.machines[1]), ("store", self.network.hub):
            self.serve(namespace)
            self.assertTrue(40 <= min(ms for _, ms in self.ask(end, 20)) < 60)

    def test_jitter_spreads_round_trips_and_reorders_nothing(self):
        self.connect(Delay(2, 20))
        self.serve(self.network.machines[1])
        trips = [ms for _, ms in self.ask(1, 100)]
        self.assertTrue(2 <= min(trips) < 12 < max(trips), trips)
        self.assertEqual([number for number, _ in self.ask(1, 10, 100)], list(range(1000)))

    def test_a_stream_arrives_whole_and_no_faster_than_either_link(self):
        for capped in 0, 1:
            self.connect(Delay(4, 2))
            self.network.cap(capped, Link.holding(0.02, 40, 1500))
            sink = self.serve(self.network.machines[1], SINK)
            sent = self.network.machines[0].run(sys.executable, "-c", SOURCE).stdout.strip()
            received, seconds = sink.stdout.readline().split()
            self.assertEqual(received, sent)
            self.assertGreater(float(seconds), 0.8)

    def test_faults_strike_their_machine_alone_and_a_new_boot_is_delayed_too(self):
        self.connect(Delay(10))
        network = self.network
        for machine in 1, 2:
            self.serve(network.machines[machine])
        faults = [
            (lambda: network.cut("cut", [(1, 0)]), lambda: network.heal("cut", [(1, 0)])),
            (lambda: network.lose(1, 100), lambda: network.lose(1, 0)),
            (lambda: network.unplug([1]), lambda: (network.renew(1), self.serve(network.machines[1]))),
        ]
        for strike, mend in faults:
            strike()
            self.assertEqual(self.ask(1, 1, patience=1), [])
            self.assertEqual(len(self.ask(2, 3)), 3)
            mend()
            self.assertEqual([ms >= 10 for _, ms in self.ask(1, 3)], [True] * 3)

    def test_halcyon_feels_the_round_trip_and_accounts_for_its_time(self):
        words = "--machines 3 --delay-ms 8 --expect claim_p99_us>8000 -- halcyon --mib-per-rank 1 --tasks 600"
        ran = subprocess.run([*RIG, *words.split(), "--compute-us", "2000"], capture_output=True, text=True)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
        phases = re.findall(r"^ *([a-z]+)(?: +\d+\.\d{3}){5} +\d$", ran.stdout, re.M)
        self.assertEqual(phases, "start allocate fill clear tasks drain fold check".split())
        shares = re.findall(r"^ *(?:computing|sending|waiting|untimed) +([\d.]+)", ran.stdout, re.M)
        self.assertAlmostEqual(sum(map(float, shares)), 100, delta=1)
        # Six ranks were in the pool for at most so long, and 600 tasks computed for 2 ms each at least.
        ranks_seconds = 6 * float(re.search(r"^halcyon: ops_per_s=\S+ seconds=(\S+)", ran.stdout, re.M)[1])
        self.assertGreater(float(shares[0]) / 100 * ranks_seconds, 0.95 * 600 * 0.002)

"""A job whose ranks run whatever Python they are sent, so that a test can live outside it and outlive any node."""
import functools
import math
import os
import signal
import socket
import subprocess
import sys
import tempfile
import warnings
from multiprocessing.connection import Client, Connection

PATIENCE = 120  # Seconds after which a rank that has not answered is taken to hang.
QUESTIONS = "ferry_rank", "ferry_size", "ferry_rank_failed", "ferry_signs_and_news", "ferry_swap_wish"


class Job:
    """`ranks` holds the connections of those that are alive. Each process first runs the code `on_arrival`."""

    def __init__(self, nodes, ranks_per_node, on_arrival=""):
        from ferry._library import COMMAND, __file__ as locations
        self._folder, self._listener, self.ranks = tempfile.TemporaryDirectory(), socket.socket(socket.AF_UNIX), {}
        self._listener.bind(f"{self._folder.name}/socket")
        self._listener.listen()
        self._listener.settimeout(PATIENCE)
        self._launcher = subprocess.Popen([
            os.path.join(os.path.dirname(locations), COMMAND), "run", "--nodes", str(nodes), "--ranks-per-node",
            str(ranks_per_node), "--survive", "--", sys.executable, __file__, self._listener.getsockname(), on_arrival])
        self.await_processes(nodes * ranks_per_node)

    def await_processes(self, count):
        connections = [Connection(self._listener.accept()[0].detach()) for _ in range(count)]
        self.ranks = dict(sorted([*self.ranks.items(), *((each.recv(), each) for each in connections)]))

    def run(self, code, ranks=None, **variables):
        """What each rank that lived through the code left in `answer`, or the exception that it got."""
        ranks, answers = list(self.ranks) if ranks is None else ranks, {}
        for rank in ranks:
            try:
                self.ranks[rank].send((code, variables))
            except ConnectionError:
                pass
        for rank in ranks:
            assert self.ranks[rank].poll(PATIENCE), f"rank {rank} hangs in: {code}"
            try:
                answers[rank] = self.ranks[rank].recv()
            except (EOFError, ConnectionError):
                self.ranks.pop(rank).close()
        return answers

    def end(self):
        self._listener.close()
        self._folder.cleanup()
        for connection in self.ranks.values():
            connection.close()
        try:
            self._launcher.wait(PATIENCE)
        finally:
            self._launcher.send_signal(signal.SIGINT)


class Fuse:
    """Counts this rank's calls into the library."""

    def __init__(self, lib):
        self._calls, self._fenced, self._fence = math.inf, False, lib.ferry_fence
        for name, function in list(vars(lib).items()):
            if name.startswith("ferry_") and name not in QUESTIONS:
                setattr(lib, name, functools.partial(self._call, function))

    def crash_after(self, calls, fenced=False):
        """Kills this rank's node when it is about to make one more call than that. Its last writes may be lost, unless
        they are `fenced`, which is the worse case for work that is done again."""
        self._calls, self._fenced = calls, fenced

    def _call(self, function, *arguments):
        self._calls -= 1
        if self._calls < 0:
            if self._fenced:
                self._fence()
            os.killpg(0, signal.SIGKILL)
        return function(*arguments)


def obey(address, on_arrival):
    import ferry
    import numpy as np
    warnings.simplefilter("ignore")
    names = {"ferry": ferry, "np": np, "crash_after": Fuse(ferry._c.lib).crash_after}
    with ferry.session(carry_on=True), Client(address) as connection:
        exec(on_arrival, names)
        connection.send(ferry.rank())
        while True:
            try:
                code, variables = connection.recv()
            except (EOFError, ConnectionError):
                return
            names.update(variables, answer=None)
            try:
                exec(code, names)
            except Exception as error:
                names["answer"] = next(kind for kind in type(error).__mro__
                                       if kind.__module__ in ("builtins", "ferry.errors"))(str(error))
            connection.send(names["answer"])


if __name__ == "__main__":
    obey(*sys.argv[1:])

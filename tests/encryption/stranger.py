"""A proxy that knows no secret. It keeps all that passes, and meddles with it when it is told to."""

import asyncio
import collections
import socket
import struct

PORT, FIRST_PORT, STATUS_PORT = 6000, 7000, 7003
RULE = f"ip daddr 127.0.0.2-127.0.0.3 meta l4proto tcp mark != 1 redirect to :{PORT}"
SO_ORIGINAL_DST, CONDUCTOR = 80, 16
# What each end says before its first message: so many bytes in each step, and then so many steps of TLS.
OPENINGS = {("agent", "dialler"): [136], ("log", "dialler"): [64], ("agent", "acceptor"): [16, 32],
            ("log", "acceptor"): [16, 32], ("status", "dialler"): [], ("status", "acceptor"): [16]}
HANDSHAKES = {"dialler": 2, "acceptor": 1}
PROTECTION_AT = {"agent": 88, "log": 56}
QUESTION_BYTES = 324


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 4]) + data[at + 1:]


class Call:
    def __init__(self, port, is_of_first_machine):
        self.kind = self.port = {FIRST_PORT: "agent", STATUS_PORT: "status"}.get(port, "log")
        self.is_spared = self.kind == "status" and is_of_first_machine  # An observer there needs no answer.
        self.blows = []

    def on_hello(self, hello):
        channel, rank = struct.unpack_from("12xI32xQ", hello)
        self.kind = "idle" if channel > CONDUCTOR else "conductor" if channel == CONDUCTOR else "lane"
        if self.kind == "lane" and rank:
            self.kind = "rank"


class Stranger:
    def __init__(self, expects_tls):
        self.expects_tls = expects_tls
        self.heard = collections.defaultdict(bytearray)  # By the kind of connection.
        self._plans, self._last, self._tasks = {}, {}, set()

    async def listen(self):
        return await asyncio.start_server(self._serve, "127.0.0.1", PORT)

    def meddle(self, kind, speaker, how):
        """Does so once. What it returns is done when one of the ends has hung up for it."""
        self._plans[kind, speaker] = how, asyncio.Future()
        return self._plans[kind, speaker][1]

    def has_heard(self, kind, speaker):
        return (kind, speaker) in self._last

    def _take_plan(self, call, speaker):
        if call.is_spared or call.blows or (call.kind, speaker) not in self._plans:
            return None
        how, blow = self._plans.pop((call.kind, speaker))
        call.blows.append(blow)
        return how

    async def _serve(self, from_dialler, to_dialler):
        self._tasks.add(asyncio.current_task())
        called = to_dialler.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        port, address = struct.unpack("!2xH4s8x", called)
        call, far, relays, writers = Call(port, address[3] == 2), socket.socket(), [], [to_dialler]
        far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            far.connect((socket.inet_ntoa(address), port))
            from_acceptor, to_acceptor = await asyncio.open_connection(sock=far)
            writers.append(to_acceptor)
            relays = [asyncio.create_task(self._relay(call, *way))
                      for way in (("dialler", from_dialler, to_acceptor), ("acceptor", from_acceptor, to_dialler))]
            await asyncio.wait(relays, return_when=asyncio.FIRST_COMPLETED)
        except OSError:
            pass
        for relay in relays:
            relay.cancel()
        for writer in writers:
            writer.close()
        for blow in call.blows:
            blow.set_result(None)

    async def _relay(self, call, speaker, source, sink):
        try:
            for size in OPENINGS[call.port, speaker]:
                step = await source.readexactly(size)
                if (call.port, speaker) == ("agent", "dialler"):
                    call.on_hello(step)
                self.heard[call.kind] += step
                if speaker == "dialler" and (protection := self._take_plan(call, "hello")) is not None:
                    at = PROTECTION_AT[call.port]
                    assert step[at] == 1
                    step = step[:at] + bytes([protection]) + step[at + 1:]
                sink.write(step)
            for _ in range(HANDSHAKES[speaker] if call.kind != "status" else 0):
                step = await self._record(call, speaker, source)
                sink.write(step[:-1] if speaker == "acceptor" and self._take_plan(call, "handshake") else step)
            while True:
                await self._pass_on(call, speaker, source, sink)
        except (asyncio.IncompleteReadError, OSError):
            pass

    async def _record(self, call, speaker, source):
        if call.kind == "status":
            record = await (source.readexactly(QUESTION_BYTES) if speaker == "dialler" else source.read())
        elif self.expects_tls:
            header = await source.readexactly(4)
            record = header + await source.readexactly(struct.unpack("HH", header)[0])
        else:
            record = await source.read(1 << 16)
        if not record:
            raise ConnectionResetError
        self.heard[call.kind] += record
        return record

    async def _pass_on(self, call, speaker, source, sink):
        record = await self._record(call, speaker, source)
        earlier, self._last[call.kind, speaker] = self._last.get((call.kind, speaker)), record
        match self._take_plan(call, speaker):
            case "change":
                sink.write(flipped(record, len(record) // 2))
            case "change its length":
                sink.write(flipped(record, 7))
            case "repeat":
                sink.write(2 * record)
            case "replace by an earlier one":
                sink.write(earlier)
            case "reorder":
                sink.write(await self._record(call, speaker, source) + record)
            case "cut off":
                sink.write(record[:-1])
                sink.write_eof()
                await source.read()
            case _:
                sink.write(record)

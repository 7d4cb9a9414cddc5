"""relay.py FILE ADDRESS PORT...: passes calls on to the same ports of loopback, and holds each answer back.

That is for as many seconds as FILE says, and for none while there is no such file.
"""

import asyncio
import sys
import time
from contextlib import closing, suppress
from pathlib import Path


def _lag() -> float:
    with suppress(OSError, ValueError):
        return float(Path(sys.argv[1]).read_text())
    return 0


async def _pass_on(source: asyncio.StreamReader, sink: asyncio.StreamWriter, lag) -> None:
    held = asyncio.Queue()

    async def deliver():
        with closing(sink):
            while chunk := await held.get():
                await asyncio.sleep(chunk[0] - time.monotonic())
                sink.write(chunk[1])

    delivery = asyncio.create_task(deliver())
    with suppress(OSError):
        while data := await source.read(1 << 16):
            held.put_nowait((time.monotonic() + lag(), data))
    held.put_nowait(None)
    await delivery


async def _serve(questions: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
    with closing(caller), suppress(OSError):
        answers, server = await asyncio.open_connection("127.0.0.1", caller.get_extra_info("sockname")[1])
        await asyncio.gather(_pass_on(questions, server, lambda: 0), _pass_on(answers, caller, _lag))


async def _listen(address: str, *ports: str) -> None:
    servers = [await asyncio.start_server(_serve, address, int(port)) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(_listen(*sys.argv[2:]))

"""slow_proxy.py PORT FAR_PORT: passes calls on. Answers take as many seconds as the file `delay` says."""

import asyncio
import sys
from pathlib import Path

HOST = "192.0.2.254"


async def carry(reader, writer, is_answer):
    def later(*call):
        asyncio.get_running_loop().call_later(float(Path("delay").read_text()) if is_answer else 0, *call)

    try:
        while data := await reader.read(65536):
            later(writer.write, data)
    finally:
        later(writer.close)


async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection(HOST, int(sys.argv[2]))
    await asyncio.gather(carry(reader, far_writer, False), carry(far_reader, writer, True))


async def main():
    await (await asyncio.start_server(serve, HOST, int(sys.argv[1]))).serve_forever()


asyncio.run(main())

#!/bin/bash
# Every answer of --etcd comes after 2 s, and a machine crashes. Its memory must be taken over. With CONTROL=1 answers come at once.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
cat >proxy.py <<'END'
import asyncio, os
async def carry(reader, writer, is_answer):
    loop = asyncio.get_running_loop()
    delay = lambda: 2 if is_answer and os.path.exists("slow") else 0
    try:
        while data := await reader.read(65536):
            loop.call_later(delay(), writer.write, data)
    finally:
        loop.call_later(delay(), writer.close)
async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("192.0.2.254", 2379)
    await asyncio.gather(carry(reader, far_writer, False), carry(far_reader, writer, True))
async def main():
    await (await asyncio.start_server(serve, "192.0.2.254", 2479)).serve_forever()
asyncio.run(main())
END
python3 proxy.py 2>/dev/null &
store[1]=http://192.0.2.254:2479
await 30 "ETCDCTL_ENDPOINTS=${store[1]} etcdctl get key &>/dev/null" || broken "there is no proxy"
start_job 3 2 --survive
((CONTROL)) || touch slow
sleep 5
signal_machine KILL 2
order 0 get
says 60 0 'the get gave FERRY_OK and 1' || fail "there is no failover"

#!/bin/bash
# One member of three of --etcd slows down by degrees, until its answers take 6 s. The launchers that use it must leave it, or a
# crash is not failed over, and their machines are expelled. With CONTROL=1 it becomes so slow at once.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 5
(umask 077 && head -c 32 /dev/urandom >secret) && ip address add 192.0.2.254/24 dev hub
at=http://192.0.2.254
for i in 0 1 2; do
  etcd --name e$i --data-dir disk$i --listen-client-urls $at:237$i --advertise-client-urls $at:237$i --listen-peer-urls $at:238$i \
    --initial-advertise-peer-urls $at:238$i --initial-cluster e0=$at:2380,e1=$at:2381,e2=$at:2382 &>/dev/null &
done
cat >proxy.py <<'END'
import asyncio
async def carry(reader, writer, is_answer):
    loop = asyncio.get_running_loop()
    delay = lambda: float(open("delay").read()) if is_answer else 0
    try:
        while data := await reader.read(65536):
            loop.call_later(delay(), writer.write, data)
    finally:
        loop.call_later(delay(), writer.close)
async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("192.0.2.254", 2370)
    await asyncio.gather(carry(reader, far_writer, False), carry(far_reader, writer, True))
async def main():
    await (await asyncio.start_server(serve, "192.0.2.254", 2470)).serve_forever()
asyncio.run(main())
END
delay() { echo "$1" >next && mv next delay; }
delay 0
python3 proxy.py 2>/dev/null &
await 60 "ETCDCTL_ENDPOINTS=$at:2470 etcdctl get key &>/dev/null" || broken "there is no etcd"
store=(--etcd "$at:2470,$at:2371,$at:2372" --secret-file secret)
FERRY_MIRROR_WIDTH=1 start_job 5 4 --survive
for seconds in 1 2 4 6; do
  delay $((CONTROL ? 6 : seconds))
  sleep 5
done
signal_machine KILL 4
order 1 get
says 60 1 'the get gave FERRY_OK and 1' || fail "two members of etcd are healthy, and there is no failover"

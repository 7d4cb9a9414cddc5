#!/bin/bash
# --etcd has a password, and is behind a proxy that hangs up after 10 s of silence. It is restored from a snapshot, and then holds
# requests whose token is from its future. The launchers must log in again. With CONTROL=1 the proxy waits for 60 s.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 3
start_etcd disk
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>/dev/null || broken "no user"
(umask 077 && echo word >password)
export ETCDCTL_USER=root:word
for _ in {1..40}; do etcdctl put key value >/dev/null; done # It has been used before.
cat >proxy.py <<'END'
import asyncio, sys, time
async def serve(reader, writer):
    last = [time.time()]
    async def carry(source, target):
        while data := await source.read(65536):
            last[0] = time.time()
            target.write(data)
    async def idle():
        while time.time() < last[0] + float(sys.argv[1]):
            await asyncio.sleep(0.1)
    try:
        far_reader, far_writer = await asyncio.open_connection("192.0.2.254", 2379)
        tasks = [asyncio.create_task(t) for t in (carry(reader, far_writer), carry(far_reader, writer), idle())]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        far_writer.close()
    finally:
        writer.close()
async def main():
    await (await asyncio.start_server(serve, "192.0.2.254", 2479)).serve_forever()
asyncio.run(main())
END
python3 proxy.py $((CONTROL ? 60 : 10)) 2>/dev/null &
store[1]=http://192.0.2.254:2479
await 30 "ETCDCTL_ENDPOINTS=${store[1]} etcdctl get key &>/dev/null" || broken "there is no proxy"
start_job 3 2 --survive --etcd-user root --etcd-password-file password
sleep 2
{ etcdctl snapshot save snapshot && kill_etcd; etcdctl snapshot restore snapshot --data-dir restored; } &>/dev/null ||
  broken "there is no backup"
sleep 1
start_etcd restored
sleep 20
signal_machine KILL 2
order 0 get
says 90 0 'the get gave FERRY_OK and 1' || fail "etcd answers, and there is no failover"
ends_well 0 1 || fail "the job does not end"

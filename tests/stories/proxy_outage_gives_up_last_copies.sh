#!/bin/bash
# Both holders of a word are behind proxies. Those are stopped, and the way is down, for five times FERRY_EXPEL. No
# process of the job has died, so the word must not be given up. CONTROL=1 leaves the proxies running.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python ""
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  ferry_status status;
  int64_t word = 42, whole = 0;
  if (ferry_init() || ferry_alloc(8, NULL, &s) || ferry_put((ferry_address){s, ferry_rank(), 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  while (access("read", F_OK)) usleep(20000);
  for (int rank = 0; rank < 3; ++rank) {
    while ((status = ferry_get(&word, (ferry_address){s, rank, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    if (status) dprintf(1, "rank %d got %s\n", ferry_rank(), ferry_status_name(status));
    whole += status == FERRY_OK && word == 42;
  }
  dprintf(1, "rank %d has read %ld of 3 words\n", ferry_rank(), whole);
  pause();
}
END
compile test
cat >proxy.py <<'END'
import asyncio, sys
async def pump(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()
async def serve(reader, writer):
    from_agent, to_agent = await asyncio.open_connection(sys.argv[1], 7000)
    await asyncio.gather(pump(reader, to_agent), pump(from_agent, writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, sys.argv[1], 8000)).serve_forever()
asyncio.run(main())
END
machines 3
behind="1 2"
export FERRY_EXPEL=4s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
start_proxies() {
  proxies=()
  for m in $behind; do ip netns exec m"$m" "$python" proxy.py 192.0.2.$((m + 1)) 2>/dev/null & proxies+=($!); disown; done
}
for m in $behind; do
  ip netns exec m"$m" nft 'add table ip t; add chain ip t c { type nat hook prerouting priority -100; }
    add rule ip t c iifname eth0 tcp dport 7000 redirect to :8000' || exit 2
done
start_proxies
for m in $behind; do await 30 "ip netns exec m$m ss -Hltn | grep -q :8000" || broken "a proxy did not start"; done
for m in 0 1 2; do
  ip netns exec m$m ferry run --job job --machine $m --machines 3 --meet-in "$PWD/folder" --interface eth0 --port 7000 \
    --survive -- ./test >>log 2>&1 </dev/null &
  disown
done
await 40 '[ $(grep -c ^ready log) = 3 ]' || broken "the job did not start"
sleep 3
[[ $CONTROL == 1 ]] || kill "${proxies[@]}"
sleep 0.2
for m in $behind; do ip link set port"$m" nomaster; done
sleep 20
[[ $CONTROL == 1 ]] || start_proxies
sleep 1
for m in $behind; do ip link set port"$m" master hub; done
sleep 3
touch read
await 30 '[ $(grep -c "has read" log) = 3 ]'
grep -v ^ready log | awk '!seen[$0]++'
grep -q 'has read' log || broken "no rank went on"
grep -q 'has read 3 of 3' log

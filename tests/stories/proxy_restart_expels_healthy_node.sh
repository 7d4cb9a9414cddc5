#!/bin/bash
# An agent talks through a proxy, which is away for 6 s. No rank may fail, and every word must be read, of unmirrored
# memory too. CONTROL=1 cuts the machine off for as long instead.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python ""
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  ferry_segment s[2];
  ferry_status status, barrier;
  int64_t word = 42, whole = 0;
  if (ferry_init() || ferry_alloc(8, NULL, &s[0]) || ferry_alloc(8, &one_copy, &s[1])) return 2;
  for (int i = 0; i < 6; ++i) ferry_put((ferry_address){s[i / 3], i % 3, 0}, &word, 8, NULL);
  if (ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  while (access("read", F_OK)) usleep(20000);
  while ((barrier = ferry_barrier()) == FERRY_ERR_TIMEOUT) continue;
  for (int i = 0; i < 6; ++i) {
    while ((status = ferry_get(&word, (ferry_address){s[i / 3], i % 3, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    if (status == FERRY_ERR_LOST) dprintf(1, "the %smirrored word of rank %d is lost\n", i / 3 ? "un" : "", i % 3);
    whole += status == FERRY_OK && word == 42;
  }
  dprintf(1, "rank %d: the barrier gave %s, and %ld of 6 words are there\n", ferry_rank(), ferry_status_name(barrier), whole);
  pause();
}
END
compile test
cat >proxy.py <<'END'
import asyncio, socket
async def pump(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()
async def serve(reader, writer):
    address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, 80, 16)[4:8]  # SO_ORIGINAL_DST
    far = socket.socket()
    far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    far.setblocking(False)
    await asyncio.get_running_loop().sock_connect(far, (socket.inet_ntoa(address), 7000))
    from_agent, to_agent = await asyncio.open_connection(sock=far)
    await asyncio.gather(pump(reader, to_agent), pump(from_agent, writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 8000)).serve_forever()
asyncio.run(main())
END
machines 3
ip netns exec m1 nft 'table ip t {
  chain in { type nat hook prerouting priority -100; iifname eth0 tcp dport 7000 redirect to :8000; }
  chain out { type nat hook output priority -100; oifname eth0 tcp dport 7000 mark != 1 redirect to :8000; }
  chain no_udp { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; }
  chain none_out { type filter hook output priority 0; oifname eth0 meta l4proto udp drop; }; }' || exit 2
start_proxy() { ip netns exec m1 "$python" proxy.py 2>/dev/null & proxy=$!; disown; }
start_proxy
await 30 'ip netns exec m1 ss -Hltn | grep -q :8000' || broken "the proxy did not start"
for m in 0 1 2; do
  ip netns exec m$m ferry run --job job --machine $m --machines 3 --meet-in "$PWD/folder" --interface eth0 --port 7000 \
    --survive -- ./test >>log 2>&1 </dev/null &
  disown
done
await 40 '[ $(grep -c ^ready log) = 3 ]' || broken "the job did not start"
sleep 3
if [[ $CONTROL == 1 ]]; then
  ip link set port1 nomaster; sleep 6; ip link set port1 master hub
else
  kill $proxy; sleep 6; start_proxy
fi
sleep 3
touch read
await 30 '[ $(grep -c "barrier gave" log) = 3 ]'
grep -v ^ready log | awk '!seen[$0]++'
grep -q 'barrier gave' log || broken "no rank went on"
[[ $(grep -c 'gave FERRY_OK, and 6 of 6' log) == 3 ]]

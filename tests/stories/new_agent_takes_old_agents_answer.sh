#!/bin/bash
# A rank's get is held at its target, whose mirror is out of reach for less than a lease. The rank's agent is killed and
# restarted, and the newcomer gets another word from that target. It must not be given the answer to the first get.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {.rank = 1};
  const ferry_saved* saved;
  long words[] = {11, 22}, value = 0;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &word.segment) : ferry_alloc(sizeof words, NULL, &word.segment)) return 2;
  if (ferry_rank() == 1 && ferry_put(word, words, sizeof words, NULL)) return 2;
  ferry_tasks pool; // While it is open, a newcomer gets in without the others.
  if (!saved && (ferry_admit(&word.segment, 1, NULL, 0) || ferry_tasks_begin(100000, NULL, 0, &pool))) return 2;
  dprintf(1, "entered\n");
  for (int64_t task; ferry_rank() != 3 || access("cut", F_OK); usleep(100000)) ferry_tasks_next(pool, &task);
  const char* who = saved ? "the newcomer" : "the rank";
  ferry_request request;
  word.offset = saved ? sizeof value : 0;
  if (ferry_get(&value, word, sizeof value, &request)) return 2;
  dprintf(1, "%s has asked\n", who);
  const ferry_status status = ferry_wait(&request);
  dprintf(1, "%s was given %s and %ld\n", who, ferry_status_name(status), value);
  pause();
}
END
compile reader
machines 6
program=(./reader)
export FERRY_LEASE=20s FERRY_TIMEOUT=120s FERRY_DIRECT_GETS=0 FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..5}; do boot "$m" 6 --machine "$m" --restart-agents; done
for m in {0..5}; do says entered "$m" || broken "the job has not begun"; done
ip netns exec m0 ferry drain job 3 &>log-drain || broken "node 3 was not drained" # So that its crash needs no failover.
ip -n m1 link add nowhere type veth && ip -n m1 link set nowhere up && ip -n m1 route add 192.0.2.3 dev nowhere ||
  broken "there is no cut"
touch cut
says "the rank has asked" 3 || broken "the rank has not asked"
sleep 1 # The get reaches its target.
kill -KILL "$(pgrep -x ferry-agent -P "${launchers[3]}")"
says "the newcomer has asked" 3 || broken "there is no newcomer"
sleep 1
ip -n m1 route del 192.0.2.3
says "the newcomer was given" 3 || fail "the get has not returned"
grep -q "the newcomer was given FERRY_OK and 22" log3 || fail "the newcomer has not got its own word"

#!/bin/bash
# An heir that catches SIGTERM is copying the job's memory when `ferry run` gets its first warning. It must be left to
# finish. With CONTROL=1 the signal goes straight to the heirs.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void note(int unused) { (void)unused; }
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  signal(SIGTERM, note);
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)) return 2;
  if (saved) {
    dprintf(1, "copying in %d\n", getpid());
    while (access("warned", F_OK)) usleep(10000);
    for (int i = 0; i < 30; ++i) usleep(100000);
    return word = 0, ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL), dprintf(1, "an heir has %ld\n", word) < 0;
  }
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_admit(&s, 1, NULL, 0) || ferry_barrier()) return 2;
  raise(SIGKILL);
}
END
compile steps
ferry run --nodes 2 --survive -- ./steps &>log </dev/null &
warned=($!)
await 30 "((\$(grep -c copying log) == 2))" || broken "there are no heirs"
((CONTROL)) && mapfile -t warned < <(awk '/^copying/ {print $3}' log)
kill -TERM "${warned[@]}" && touch warned
wait
grep -q 'an heir has 42' log || fail "the warning has killed the heirs"

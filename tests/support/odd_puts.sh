# shellcheck shell=bash
# shellcheck source=tests/support/scene.sh
source "$(dirname "${BASH_SOURCE[0]}")/scene.sh"

# put_odd_rows SECONDS PREPARE: on machine 0 of two, a rank puts three long rows with an odd end into its own memory, and fences.
# Machine 1 first runs the command PREPARE, and its rank runs $AFTER_ALLOC. CONTROL=1 aligns the rows.
put_odd_rows() {
  local m before=(: "$2")
  machines 2
  cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
static char row[16 << 20];
int main(void) {
  ferry_address at = {.offset = *getenv("CONTROL") == '1' ? 0 : 4};
  if (ferry_init() || ferry_alloc(ferry_rank() ? 0 : sizeof row + 8, NULL, &at.segment)) return 2;
  if ((ferry_rank() == 1 && system("eval \"$AFTER_ALLOC\"")) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  for (int i = 0; i < 3 && ferry_rank() == 0; ++i) {
    const ferry_status status = ferry_put(at, row, sizeof row, NULL);
    dprintf(1, "it gave %s\n", ferry_status_name(status ? status : ferry_fence()));
  }
  ferry_finalize();
}
END
  compile test
  export -f in_control_group broken
  export FERRY_KEEPERS=one FERRY_LEASE=60s FERRY_EXPEL=10min FERRY_TIMEOUT=60s
  for m in 0 1; do
    unshare --mount nsenter "--net=/run/netns/m$m" bash -c "${before[m]} &&
      timeout -s KILL $1 ferry run --job job --machine $m --machines 2 --interface eth0 --meet-in /run/scene/folder -- ./test" \
      &>"log$m" </dev/null &
  done
  wait
  grep -q ready log0 || broken "the job did not start"
  [[ $(grep -c 'gave FERRY_OK' log0) == 3 ]] || fail "not all rows were confirmed"
}

#!/bin/bash
# A copy that is taken during a save may get the new attempt before its commit, and the old one while or after it is
# removed. Each such copy must give an error, and not pass for no save. A job that is killed in its first save must still
# leave no save, also in a folder that was cleared. CONTROL=1 leaves the old save whole in the copies.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#define _GNU_SOURCE
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
static int dies_before_commit;
int renameat(int in, const char* from, int into, const char* to) {
  if (dies_before_commit && strstr(to, ".saved")) raise(SIGKILL);
  return renameat2(in, from, into, to, 0);
}
int main(int count, char** words) {
  ferry_segment s;
  const ferry_saved* saved;
  if (!strcmp(words[1], "look")) {
    const ferry_status status = ferry_saved_open(words[2], FERRY_SAVED_ALONE | FERRY_SAVED_OPTIONAL, &saved);
    return puts(status ? ferry_status_name(status) : saved ? "a save" : "no save") < 0;
  }
  dies_before_commit = !strcmp(words[1], "die");
  return ferry_init() || ferry_alloc(8, NULL, &s) || ferry_save(s, words[2]) || ferry_finalize();
}
END
compile test
job() { timeout -s KILL 60 ferry run --nodes 1 -- ./test "$@" &>>log </dev/null; }
die_in_save() { ! job die "$1" && compgen -G "$1/save-*/*.begun" >/dev/null || broken "the job did not die in its save"; }
expect() { [[ $(./test look "$1") == "$2" ]] || fail "$3 gives $(./test look "$1"), and not $2: $(find "$1")"; }

die_in_save first && expect first "no save" "a first save that was cut short"
die_in_save first && expect first "no save" "a second try at it"

job save live || broken "there is no save"
die_in_save live && expect live "a save" "a second save that was cut short"
discard='mv save-1/ferry-1.saved save-1/ferry-1.discarded'
for missed in 'rm -r save-1' "$discard" 'rm save-1/*' 'rm -r save-1 save-2/*' "rm -r save-2 && $discard" 'rm -r save-2 save-1/*' \
  'rm -r save-*'; do
  rm -rf copy && cp -a live copy && (cd copy && { ((CONTROL)) || eval "$missed"; }) || broken "there is no copy"
  expect copy "$( ((CONTROL)) && echo "a save" || echo FERRY_ERR_DISK)" "a copy as after '$missed'"
done
job save copy || fail "a job that never looked cannot save in the copy"
expect copy "a save" "a new save in the copy"

rm -r live/* && expect live "no save" "a folder that was cleared"
die_in_save live && expect live "no save" "a first save there that was cut short"

#!/bin/bash
# A machine is warned, its rank ends, and it is paused until it has been expelled. The job goes on, and the machine's launcher exits
# with 0. Breaks clusters.md, by which a warned machine exits with 143. (CONTROL=1: there is no pause.)
# Cause, as far as known: its member of etcd is withdrawn meanwhile, and it then stays to the end, where it takes the job's status.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; cat output-*; rm -rf "$work"' EXIT
cat >stay.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(256 << 20, NULL, &s)) return 2;
  printf("ready %d\n", getpgrp()), fflush(stdout);
  while (access("go", F_OK)) usleep(20000);
  ferry_finalize();
}
C
cc stay.c $(pkg-config --cflags --libs ferry) -o stay || exit 2

mkdir -m 700 folder
export FERRY_LEASE=500ms FERRY_EXPEL=3s
for machine in 0 1 3 2; do
  ferry run --meet-in "$PWD/folder" --interface lo --job job --machines 4 --machine $machine --survive -- ./stay &>output-$machine &
done
leaver=$!
timeout 30 sh -c "until grep -qs ready output-2; do sleep 0.05; done" || exit 2
node=$(sed -n 's/^ready //p' output-2)
kill -TERM $leaver
if [ -z "$CONTROL" ]; then
  sleep 0.05
  kill -STOP -- $leaver "-$node" || exit 2
  sleep 6
  kill -CONT -- "-$node" $leaver
fi
sleep 4
touch go
wait $leaver
status=$?
wait
echo "The warned machine has exited with $status."
case $status in 0) exit 1 ;; 143) exit 0 ;; *) exit 2 ;; esac

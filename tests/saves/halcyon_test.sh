#!/bin/sh
# halcyon_test.sh FERRY HALCYON ARCHIVE: Halcyon goes on from the checkpoint in the archive, and then from its own.
# It does not begin afresh while that is compressed, or where its folder's parent is missing.
set -e
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
tar -xf "$3" -C "$folder"
ferry=$1 halcyon=$2
is_refused() {
  ! "$ferry" run --nodes 2 -- "$halcyon" --mib-per-rank 0.0625 --tasks 10 --iterations 1 --save "$1" >"$folder/log" 2>&1 &&
    grep -q "$2" "$folder/log" || { cat "$folder/log"; exit 1; }
}
is_refused "$folder/away/checkpoint" 'checkpoint is missing'
[ ! -e "$folder/away" ]
gzip -r "$folder/input" "$folder/progress"
is_refused "$folder" 'Was it compressed'
gunzip -r "$folder/input" "$folder/progress"
for last in 3 4; do
  "$1" run --nodes 2 -- "$2" --mib-per-rank 0.0625 --tasks 10 --save "$folder" --resume --iterations $last \
    >"$folder/log" 2>&1 || { cat "$folder/log"; exit 1; }
  grep -q verified=yes "$folder/log"
  [ "$(grep -o 'iteration [0-9]* of' "$folder/log")" = "iteration $last of" ]
done

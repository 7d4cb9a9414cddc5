#!/bin/sh
# halcyon_test.sh FERRY HALCYON ARCHIVE: Halcyon goes on from the checkpoint in the archive, and then from its own.
set -e
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
tar -xf "$3" -C "$folder"
for last in 3 4; do
  "$1" run --nodes 2 -- "$2" --mib-per-rank 0.0625 --tasks 10 --save "$folder" --resume --iterations $last \
    >"$folder/log" 2>&1 || { cat "$folder/log"; exit 1; }
  grep -q verified=yes "$folder/log"
  [ "$(grep -o 'iteration [0-9]* of' "$folder/log")" = "iteration $last of" ]
done

#!/bin/bash
# However FERRY_INPUTS is typed, a change to the file that it means must keep a newcomer out, or the job must not start.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
mkdir 'my data' data
file='my data/run 12:30,b'
ln -s "../$file" data/link
touch first

for list in "first,$file" " first , $file ," "$file:first" "first $file" $'first\r\n'"$file"$'\r\n' "\"first\"; '$file'" \
  '"first,data"' 'first,./data//' 'None, ~/data/'; do
  echo 1 >"$file"
  FERRY_INPUTS=$list HOME=$PWD newcomer_says 'another version of .*data/' "echo 9 >'$file'"
done
FERRY_INPUTS=$'"NONE"\r' newcomer_says entered 'touch NONE'

# A name that is misspelt or misread would leave the real file unchecked.
touch stop
for list in frist first,frist '(first)' 'my\ data' off $'\xef\xbb\xbffirst'; do
  ! FERRY_INPUTS=$list ferry run --ranks-per-node 3 --survive -- ./steps &>log </dev/null &&
    (($(grep -c 'there is no input' log) == 3)) && ! grep -q ^entered log || fail "the job starts with: $list"
done

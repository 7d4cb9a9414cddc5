#!/bin/bash
# However FERRY_INPUTS is typed, a change to the file that it means must keep a newcomer out.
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
  ! grep -q 'does not exist' log || fail "a name is misread in: $list"
done
FERRY_INPUTS=$'"NONE"\r' newcomer_says entered 'touch NONE'
FERRY_INPUTS=frist newcomer_says entered :
grep -q 'frist does not exist' log || fail "nobody hears of a misspelt name"

#!/bin/bash
# A job declares a folder, such as a Zarr array, and an optional file if that exists. A newcomer must be refused after any change to
# what is in those, and be told where. It must get in if a file has only been written again as it was.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
export FERRY_INPUTS=input
program=(bash -c '[[ ! -e optional ]] || FERRY_INPUTS+=,optional; exec ./steps')

after() {
  rm -rf input optional outside
  mkdir -p input/deep
  echo "adds 1" | tee input/{0,deep/0} >outside
  truncate -s 100M input/large
  touch input/empty && ln -s ../outside input/link && ln -s .. input/deep/loop
  newcomer_says "$2" "$1"
}
after 'echo "adds 9" >input/0' 'another version of .*/input/0'
after 'echo "adds 9" >next && mv next input/deep/0' 'another version of .*/input/deep/0'
after 'echo 9 | dd of=input/large bs=1M seek=99 conv=notrunc status=none' 'another version of .*/input/large'
after 'cp -p input/0 was && echo "adds 9" >input/0 && touch -r was input/0' 'another version of .*/input/0'
after 'echo "adds 9" >outside' 'another version of .*/input/link'
after 'touch input/added' 'without the input .*/input/added'
after 'rm input/empty' 'input/empty, which this lacks'
after 'touch optional' 'without the input .*/optional'
after 'rm -r input' 'input, which is missing here'
after 'echo "adds 1" >input/0; cp -a input copy && rm -r input && mv copy input' entered

mkdir many && touch many/{1..1500}
FERRY_INPUTS=many newcomer_says 'another version of .*/many' 'mv many/999 many/999a'

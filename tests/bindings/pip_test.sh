#!/bin/bash
# `pip install .` without a network, and then an example with nothing but what pip installed.
set -euo pipefail
source=$1 python=$2

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
"$python" -m venv --system-site-packages venv
venv/bin/pip install --quiet --no-index "$source"
test "$(venv/bin/ferry run --nodes 2 --ranks-per-node 2 -- venv/bin/python "$source/examples/gram.py")" = "trace = 3003600"
[[ $(PATH=$scratch/venv/bin:$PATH ferry run --nodes 2 -- halcyon --mib-per-rank 1 --tasks 256) == *verified=yes* ]]
venv/bin/python -c 'import ferry, importlib.metadata as about; assert ferry.__version__ == about.version("ferry")'

# On a machine that has Ninja and no make, CMake is told so. The stand-ins only note their arguments.
mkdir bare
printf '#!/bin/sh\necho "$@" >>%s/calls\n' "$scratch" | tee bare/cmake >bare/ninja
chmod +x bare/*
PATH=$scratch/bare venv/bin/pip wheel --quiet --no-index --no-deps "$source"
grep -q -- -GNinja calls

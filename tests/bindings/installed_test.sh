#!/bin/bash
# The Fortran and Python examples, from an installation that has been moved.
set -euo pipefail
build=$1 examples=$2 libdir=$3 python_dir=$4 fortran=$5 python=$6

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
cmake --install "$build" --prefix "$scratch/first" >/dev/null
mv first moved
export PKG_CONFIG_PATH=$scratch/moved/$libdir/pkgconfig PYTHONPATH=$scratch/moved/$python_dir

"$fortran" "$examples/gram.f90" $(pkg-config --cflags --libs ferry-fortran) -o gram
run=(moved/bin/ferry run --nodes 2 --ranks-per-node 2 --)
test "$("${run[@]}" ./gram)" = "trace = 3003600"
test "$("${run[@]}" "$python" "$examples/gram.py")" = "trace = 3003600"

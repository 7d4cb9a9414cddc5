# shellcheck shell=bash
# Runs docs/linalg.md on the package in the build.
export PATH=~/build/bin:$PATH PYTHONPATH=~/build/python
# shellcheck source=/dev/null
source blocks.sh

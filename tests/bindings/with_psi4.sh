# shellcheck shell=bash
# For the test of an example that needs Psi4: skips it if there is none, and enters a new folder.
set -euo pipefail
command -v psi4 >/dev/null || exit 77
eval "$(psi4 --psiapi-path)"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

# shellcheck shell=bash
# docs/signals.md needs the same scene.
# shellcheck source=/dev/null
source "$(dirname "$0")/coming-back.sh"

# shellcheck shell=bash
# Runs docs/collectives.md on ferry as the guide installs it.
cmake --install build --prefix ~/ferry >/dev/null
export PATH=~/ferry/bin:$PATH PKG_CONFIG_PATH=~/ferry/lib/pkgconfig PYTHONPATH=~/ferry/lib/python3/dist-packages
export FERRY_TIMEOUT=5min
# shellcheck source=/dev/null
source blocks.sh

# Shared by the scripts in this folder, which run from the root of the repository.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

jobs=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}

say() { echo "${0##*/}: $*" >&2; }

# install_packages PURPOSE...: installs what scripts/packages lists for these purposes and this machine lacks.
install_packages() {
  local wanted missing=() package as_root=()
  wanted=$(awk -v purposes=" $* " 'index(purposes, " " $1 " ") && NF { for (i = 2; i <= NF; ++i) print $i }' \
    scripts/packages | sort -u)
  if ! command -v apt-get >/dev/null; then
    say "this is not Debian, so make sure yourself that you have the like of:" $wanted
    return
  fi
  for package in $wanted; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0

  if ((EUID != 0)); then
    command -v sudo >/dev/null || { say "ask root to run: apt-get install ${missing[*]}"; exit 1; }
    as_root=(sudo)
  fi
  say "installing missing Debian packages: ${missing[*]}"
  "${as_root[@]}" apt-get -qq update
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -o DPkg::Lock::Timeout=300 install --no-install-recommends "${missing[@]}" >/dev/null
}

# configure DIRECTORY [CMAKE OPTION...]
configure() {
  local directory=$1 first_time=()
  shift
  if [[ ! -e $directory/CMakeCache.txt ]]; then
    first_time=(-G Ninja)
    if command -v ccache >/dev/null; then first_time+=(-DCMAKE_{C,CXX}_COMPILER_LAUNCHER=ccache); fi
  fi
  cmake -S . -B "$directory" --log-level=WARNING "${first_time[@]}" "$@" >/dev/null
}

# Shared by the scripts that build other people's programs from Debian's source packages. Source it; set $work first.

say() { echo "$(basename "$0"): $*" >&2; }
die() { say "$@" && exit 1; }

# need PACKAGE...: installs the ones that are missing.
need() {
    local missing=() sudo=
    for package; do
        [[ $(dpkg-query -W -f '${Status}' "$package" 2>/dev/null) == *' installed' ]] || missing+=("$package")
    done
    ((${#missing[@]})) || return 0
    ((EUID == 0)) || sudo=sudo
    say "installing ${missing[*]}"
    $sudo apt-get update -qq >&2
    $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
}

# step NAME COMMAND...: runs the command in a subshell unless it has succeeded before, with its output in a log.
step() {
    local name=$1
    shift
    mkdir -p "$work/log"
    (
        flock 9
        [[ ! -e $work/log/$name.done ]] || exit 0
        say "$name (log: $work/log/$name.log)"
        set +e
        (set -e && "$@") >"$work/log/$name.log" 2>&1 9>&-
        (($? == 0)) || { tail -n 20 "$work/log/$name.log" >&2 && die "$name failed"; }
        touch "$work/log/$name.done"
    ) 9>"$work/log/$name.lock"
}

# unpack_source PACKAGE: puts it in $work/PACKAGE. It comes from the Debian mirror that apt already uses, through a
# private list of sources, so the system's own list stays as it is.
unpack_source() {
    local apt=$work/apt-$1 options
    rm -rf "$apt" "${work:?}/$1"
    mkdir -p "$apt"/{lists/partial,cache,none}
    apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Created-By: Packages' \
        "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" 'Component: main' | sort -u >"$apt/sources.list"
    options=(-o Dir::Etc::SourceList="$apt/sources.list" -o Dir::Etc::SourceParts="$apt/none"
        -o Dir::State::Lists="$apt/lists" -o Dir::Cache="$apt/cache")
    apt-get "${options[@]}" update
    (cd "$apt" && apt-get "${options[@]}" source --download-only "$1")
    dpkg-source --extract "$apt"/*.dsc "$work/$1"
    rm -rf "$apt"
}

#!/bin/bash
# A save has lost both of its small files, or its folder has been renamed. load(missing_ok=True) must raise, and not
# give None. CONTROL=1 removes only the manifest.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python ""
cat >test.py <<'END'
import glob, os, ferry
def remove(pattern):
    return lambda name: [os.unlink(file) for file in glob.glob(f"{name}/save-1/{pattern}")]
cases = {"cut": remove("ferry-*"), "renamed": lambda name: os.rename(f"{name}/save-1", f"{name}/save-9"),
         "zero": lambda name: os.rename(f"{name}/save-1", f"{name}/save-0")}
with ferry.session():
    for name, damage in ({"control": remove("*.saved")} if os.environ["CONTROL"] == "1" else cases).items():
        ferry.save(name, a=ferry.zeros(6), step=1000)
        if ferry.rank() == 0:
            damage(name)
        try:
            verdict = "right: loaded" if ferry.load(name, missing_ok=True) else "wrong: passes for no save"
        except ferry.DiskError:
            verdict = "right: DiskError"
        if ferry.rank() == 0:
            print(name, verdict)
END
timeout -s KILL 60 ferry run --nodes 3 -- "$python" test.py >log </dev/null || { cat log; exit 2; }
cat log
! grep -q wrong log

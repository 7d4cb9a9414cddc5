#!/bin/bash
# A job finds no save, and makes one, of which the manifest is then deleted, the identity cut, or both deleted. The
# job's later saves must replace it. CONTROL=1 opens the save before the damage.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python ""
cat >test.py <<'END'
import glob, os, ferry
unlink_both = lambda file: list(map(os.unlink, glob.glob("both/save-1/ferry-*")))
with ferry.session():
    for name, damage in ("saved", os.unlink), ("identity", lambda file: os.truncate(file, 0)), ("both", unlink_both):
        a = ferry.load(name, missing_ok=True) or ferry.zeros(6)
        a.save(name)
        if os.environ["CONTROL"] == "1":
            ferry.load(name)
        if ferry.rank() == 0:
            damage(f"{name}/save-1/ferry-1.{name}")
        verdict = "right: saved"
        for step in range(2, 5):
            try:
                a.save(name)
            except ferry.DiskError as error:
                verdict = f"wrong: step {step}: {error}"
        if ferry.rank() == 0:
            print(verdict)
END
timeout -s KILL 60 ferry run --nodes 3 -- "$python" test.py >log </dev/null || { cat log; exit 2; }
cat log
! grep -q wrong log

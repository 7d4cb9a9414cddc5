"""example_crash_test.py EXAMPLE: runs it under `ferry run --survive`, and the first rank that would print crashes."""
import builtins
import os
import runpy
import signal
import sys

marker = os.path.join(os.environ["SCRATCH"], "crashed")


def crash_or_print(*values, say=print, **options):
    try:
        os.mkdir(marker)
    except FileExistsError:
        return say(*values, **options)
    os.killpg(0, signal.SIGKILL)


builtins.print = crash_or_print
runpy.run_path(sys.argv[1], run_name="__main__")

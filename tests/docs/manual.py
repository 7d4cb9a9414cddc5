"""manual.py FERRY: checks that the man page is well formed, and names exactly the commands and options that exist."""

import re
import subprocess
import sys
from pathlib import Path

PAGE = Path(__file__).resolve().parents[2] / "docs/ferry.1"
OPTION = r"--[a-z][a-z-]*"


def help_of(*command):
    return subprocess.run([sys.argv[1], *command, "--help"], capture_output=True, text=True).stdout


text = PAGE.read_text().replace("\\-", "-")
common = set(re.findall(OPTION, text.split(".SH AN ETCD")[1].split(".SH")[0])) | {"--help"}
sections = dict(re.findall(r"(?ms)^\.SS ferry (\w+)\n(.*?)(?=^\.S[SH])", text))
commands = re.findall(r"(?m)^  (\w+) ", help_of().split("Subcommands:")[1])

faults = [f"ferry {name} is in only one of the page and the program" for name in set(commands) ^ set(sections)]
for name in set(commands) & set(sections):
    differences = (set(re.findall(OPTION, help_of(name))) ^ set(re.findall(OPTION, sections[name]))) - common
    faults += [f"{option} of ferry {name} is in only one of the page and the program" for option in differences]
faults += subprocess.run(["groff", "-man", "-ww", "-z", PAGE], capture_output=True, text=True).stderr.splitlines()
sys.exit("\n".join(faults) or None)

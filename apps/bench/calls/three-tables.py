"""Runs the table three times, then the slow rows between nodes for longer, and the split of Python's time.
It prints the figures as short codes, in the order of KEY, with a checksum for each line."""
import json, math, os, re, string, subprocess, zlib

DIGITS = string.ascii_letters + string.digits + "+/"
KEY = "interface", "work", "calls", "size", "place"


def table(*more, python="/usr/bin/python3"):
    out = subprocess.run(["build/bin/ferry", "bench", "calls", "--json", "--python", python, *more],
                         stdout=subprocess.PIPE, env=os.environ | {"SPLIT": "/tmp/split"}).stdout
    whole = json.loads(out)
    print(len(whole["rows"]), whole["verified"], whole["notes"], end=" ")
    return {tuple(row[name] for name in KEY): row for row in whole["rows"]}


def code(us):
    return "".join(DIGITS[digit] for digit in divmod(round(math.log(us * 1e3) * 170), 64))


def show(text):
    print()
    for at in range(0, len(text), 240):
        print(text[at:at + 240], zlib.crc32(text[at:at + 240].encode()) % 1000)


runs, text, slow = [table() for _ in range(3)], "", []
for key in sorted(runs[0]):
    best, median, worst = sorted(run[key]["us"] for run in runs)
    beside = sorted(run[key]["reference_us"] for run in runs)[1]
    text += code(median) + code(beside)
    text += "".join(DIGITS[min(63, round(20 * math.log(ratio)))] for ratio in (median / best, worst / median))
    if median > 3 * beside and runs[0][key]["reference"] == "MPI" and key[4] in ("far", "near", "all"):
        slow.append(key)
show(text)
again = table("--seconds=15", "--only=^(" + "|".join(
    re.sub(r"[()]", ".", " ".join(key[i] for i in (0, 4, 3, 1, 2))) for key in slow) + ")$")
order = sorted(runs[0])
show("".join(DIGITS[order.index(key) // 64] + DIGITS[order.index(key) % 64] + code(again[key]["us"]) for key in slow))
table("--only=^Python ", python=os.path.abspath("apps/bench/calls/split-python.py"))
show("".join(DIGITS[round(50 * json.loads(line)["inside"])] for line in open("/tmp/split")))

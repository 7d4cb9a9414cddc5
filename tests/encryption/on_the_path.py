"""on_the_path.py BIN STORY: a job on two machines, all of whose connections pass a stranger. The machines are two
addresses in a network of the test's own."""

import asyncio
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from stranger import FIRST_PORT, RULE, Stranger

BIN, JOB = Path(sys.argv[1]).resolve(), "overheard"
TEXT, AGENT_IN_LOG = b"SECRETS!", socket.inet_aton("127.0.0.3")[::-1] + struct.pack("I", FIRST_PORT)
TELLTALES = {"lane": TEXT, "conductor": TEXT, "rank": TEXT, "log": AGENT_IN_LOG}
WITHIN_MACHINE, OFF = 0, 2
OBSERVERS_PATIENCE = 3
OWN_PROCESSES = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]


async def start(folder, *settings):
    return [await asyncio.create_subprocess_exec(
        *OWN_PROCESSES, BIN / "ferry", "run", "--meet-in", folder, "--job", JOB, "--machines", "2",
        "--machine", str(machine), "--interface", f"127.0.0.{2 + machine}", "--port", str(FIRST_PORT),
        "--", BIN / "exchanges", folder / "enough", stderr=subprocess.PIPE,
        env=os.environ | {"FERRY_EXPEL": "1h", "FERRY_TIMEOUT": "1h"} | own) for machine, own in enumerate(settings)]


async def ends_of(machines):
    return [((await machine.communicate())[1].decode(), machine.returncode) for machine in machines]


async def run_until(play, machines, folder):
    playing, ending = asyncio.ensure_future(play), asyncio.create_task(ends_of(machines))
    await asyncio.wait([playing, ending], return_when=asyncio.FIRST_COMPLETED)
    (folder / "enough").touch()
    ends = await ending
    assert [status for _, status in ends] == [0, 0], ends
    playing.result()


async def status_on(machine):
    """It sees only that machine's processes, and so must ask the other."""
    first = Path(f"/proc/{machine.pid}/task/{machine.pid}/children").read_text().strip()
    asking = await asyncio.create_subprocess_exec("nsenter", "-t", first, "-p", "-m", BIN / "ferry", "status", "--json",
                                                  stdout=subprocess.PIPE)
    return json.loads((await asking.communicate())[0])


async def meddled(folder):
    stranger = Stranger(expects_tls=True)
    await stranger.listen()
    machines = await start(folder, {}, {})

    async def meddle_with(kind):
        for speaker in "dialler", "acceptor":
            for how in "change", "change its length", "repeat", "replace by an earlier one", "reorder", "cut off":
                await stranger.meddle(kind, speaker, how)
                print(kind, speaker, how, flush=True)
        for step, how in ("hello", WITHIN_MACHINE), ("hello", OFF), ("handshake", "shorten"):
            await asyncio.gather(stranger.meddle(kind, step, how), stranger.meddle(kind, "dialler", "change"))

    async def meddle_with_status(speaker, how):
        """An observer may leave out a machine that is slow, but not one whose answer was damaged."""
        while True:
            blow, began = stranger.meddle("status", speaker, how), time.monotonic()
            damaged = (await status_on(machines[0]))["damaged_links"]
            if {(0, 1), (1, 0)} <= {(link["from"], link["to"]) for link in damaged}:
                return await blow
            assert time.monotonic() - began >= OBSERVERS_PATIENCE and not blow.done(), (speaker, how, damaged)

    async def play():
        await asyncio.gather(*map(meddle_with, TELLTALES))
        while not stranger.has_heard("status", "acceptor"):
            await status_on(machines[0])
        for speaker in "dialler", "acceptor":
            for how in "change", "replace by an earlier one", "cut off":
                await meddle_with_status(speaker, how)

    await run_until(play(), machines, folder)
    for kind, heard in stranger.heard.items():
        assert not any(telltale in heard for telltale in (TEXT, AGENT_IN_LOG, JOB.encode())), kind


async def plain(folder, settings=None):
    """With FERRY_ENCRYPT=off, the stranger finds what it looks for."""
    stranger = Stranger(expects_tls=False)
    await stranger.listen()

    async def play():
        while not all(telltale in stranger.heard[kind] for kind, telltale in TELLTALES.items()):
            await asyncio.sleep(0.05)

    await run_until(play(), await start(folder, *2 * [{"FERRY_ENCRYPT": "off"} | (settings or {})]), folder)


async def disagreeing(folder):
    for said, status in await ends_of(await start(folder, {}, {"FERRY_ENCRYPT": "off"})):
        assert status == 1 and "the machines disagree" in said and "FERRY_ENCRYPT=off" in said, said


def policy_of(folder, level):
    """What a system's administrator sets for all users of OpenSSL."""
    file = folder / f"level-{level}.cnf"
    file.write_text("openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n"
                    f"[policy]\nCipherString = DEFAULT@SECLEVEL={level}\n")
    return {"OPENSSL_CONF": str(file)}


def info_under(settings):
    return subprocess.check_output([BIN / "ferry", "info"], env=os.environ | settings, text=True)


async def strict_policy(folder):
    """Security level 3 allows ferry's TLS. One machine cannot load ipsec-mb either, so the two may differ in cipher."""
    for major in 1, 2:
        (folder / f"libIPSec_MB.so.{major}").touch()
    strict = policy_of(folder, 3)
    bare = strict | {"LD_LIBRARY_PATH": ":".join(filter(None, [str(folder), os.environ.get("LD_LIBRARY_PATH")]))}
    assert "Encryption uses the AES-GCM of " in info_under(strict)
    assert "Encryption uses the AES-GCM of OpenSSL" in info_under(bare)
    stranger = Stranger(expects_tls=True)
    await stranger.listen()

    async def play():
        while not all(stranger.has_heard(kind, "acceptor") for kind in TELLTALES):
            await asyncio.sleep(0.05)

    await run_until(play(), await start(folder, strict, bare), folder)
    assert not any(telltale in stranger.heard[kind] for kind, telltale in TELLTALES.items())


async def refusing_policy(folder):
    """Security level 4 forbids keys of 128 bits. The job says so at once, and the way out that it names works."""
    refusing, cause = policy_of(folder, 4), "this machine's OpenSSL refuses TLS 1.3"
    assert f"Encryption does not work: {cause}" in info_under(refusing)
    for said, status in await ends_of(await start(folder, refusing, refusing)):
        assert status == 1 and cause in said and "FERRY_ENCRYPT=off" in said, said
    await plain(folder, refusing)


def main():
    if os.getpid() != 1:
        if subprocess.run([*OWN_PROCESSES, "--net", "nft", "add table ip path"], capture_output=True).returncode != 0:
            sys.exit(77)
        os.execvp("unshare", [*OWN_PROCESSES, "--net", *sys.orig_argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    chain = f"chain out {{ type nat hook output priority 0; {RULE}; }}"
    subprocess.run(["nft", f"table ip path {{ {chain}; }}"], check=True)
    story = {each.__name__: each for each in (meddled, plain, disagreeing, strict_policy, refusing_policy)}[sys.argv[2]]
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(asyncio.wait_for(story(Path(folder)), 300))


main()

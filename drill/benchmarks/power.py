#!/usr/bin/env python3
"""Play a workload on one machine, and cut the power of servers' disks.

    power.py PROGRAM WORKLOAD OUT PERIOD:SECONDS:SERVERS...

PROGRAM is lanternwall-drill.

`4:29:1234567` cuts all seven, 29 s into period 4, for 10 s. A cut waits for the round before to be
published, so `4:0:2` comes just after that.

Each server has an ext4 image of its own. A cut shuts that down without flushing its journal, which drops
every write that was not synced. Unlike a real cut, it closes the server's connections and tears no sector.
This needs root and loop devices. It uses private mount and network namespaces.
"""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

SERVERS = range(1, 8)
SWARMS = 8
DARK_S = 10
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*args):
    subprocess.run(args, check=True)


class Machine:
    """A server, its keeper and its disk."""

    def __init__(self, program, out, number):
        self.image, self.disk = out / f"disk{number}.img", out / f"disk{number}"
        self.command = [program, "keep", "--run", self.disk / "run", "--server", str(number), "--out", out / "parts"]
        self.disk.mkdir()
        run("mkfs.ext4", "-q", self.image, "4G")
        run("mount", "-o", "loop", self.image, self.disk)
        shutil.copytree(out / "run", self.disk / "run")
        run("sync", "-f", self.disk)
        self.keeper = subprocess.Popen(self.command)

    def freeze(self):
        """Stop the programs first, so that they cannot act on the disk's errors."""
        self.keeper.send_signal(signal.SIGSTOP)
        tasks = Path(f"/proc/{self.keeper.pid}/task").glob("*/children")
        self.children = [int(pid) for task in tasks for pid in task.read_text().split()]
        assert self.children, "the keeper has no server"
        for pid in self.children:
            os.kill(pid, signal.SIGSTOP)

    def cut(self):
        with open(self.disk / "canary", "wb", buffering=0) as canary:
            canary.write(b"not synced")
            fcntl.ioctl(canary, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        for pid in self.children + [self.keeper.pid]:
            os.kill(pid, signal.SIGKILL)

    def boot(self):
        self.keeper.wait()
        run("umount", self.disk)
        run("mount", "-o", "loop", self.image, self.disk)
        canary = self.disk / "canary"
        assert not canary.exists() or canary.read_bytes() != b"not synced", "the cut kept an unsynced write"
        canary.unlink(missing_ok=True)
        self.keeper = subprocess.Popen(self.command)


def period_begins(out, readers, period):
    """Wait until the round before this period's is published, and return its deadline."""
    path = out / "parts/readers.events.jsonl"
    while readers.poll() is None and not path.exists():
        time.sleep(0.1)
    first, deadlines, line = None, {}, b""
    with open(path, "rb") as events:
        while readers.poll() is None:
            line += events.readline()
            if not line.endswith(b"\n"):
                if first is not None and first + period - 2 in deadlines:
                    return deadlines[first + period - 2]
                time.sleep(0.01)
                continue
            e, line = json.loads(line), b""
            if e["event"] == "start":
                first = e["round"]
            elif e["event"] == "round":
                deadlines[e["round"]] = e["deadline"]
    sys.exit(f"the run ended before period {period}")


def note(out, servers, state):
    with open(out / "parts/power.events.jsonl", "a", encoding="utf-8") as f:
        print(json.dumps({"event": "fault", "t": time.time(), "servers": servers, "kind": "power", "state": state}), file=f)


def main(program, workload, out, *cuts):
    out = Path(out).resolve()
    (out / "parts").mkdir(parents=True)
    run("ip", "link", "set", "lo", "up")
    run(program, "prepare", workload, "--run", out / "run", "--hosts", ",".join(f"127.0.0.{n}" for n in SERVERS))
    folders = ["--run", out / "run", "--out", out / "parts"]
    machines, crowd = {}, []
    try:
        for n in SERVERS:
            machines[n] = Machine(program, out, n)
        crowd += [subprocess.Popen([program, "swarm", "--slice", str(i), "--of", str(SWARMS), *folders]) for i in range(SWARMS)]
        crowd.append(subprocess.Popen([program, "watch", *folders]))
        for cut in cuts:
            period, seconds, servers = cut.split(":")
            servers = [int(digit) for digit in servers]
            time.sleep(max(0, period_begins(out, crowd[-1], int(period)) + float(seconds) - time.time()))
            note(out, servers, "on")
            for step in (Machine.freeze, Machine.cut):
                for n in servers:
                    step(machines[n])
            time.sleep(DARK_S)
            for n in servers:
                machines[n].boot()
            note(out, servers, "off")
        for part in crowd + [m.keeper for m in machines.values()]:
            part.wait()
    finally:
        for part in crowd + [m.keeper for m in machines.values()]:
            part.terminate()
            part.send_signal(signal.SIGCONT)
    merge = subprocess.run([program, "merge", workload, out / "parts", "--out", out], check=False)
    if merge.returncode:
        sys.exit(f"FAIL: the disks are kept in {out}")
    for m in machines.values():
        m.image.unlink()


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    if "POWER_NAMESPACE" not in os.environ:
        os.environ["POWER_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv])
    main(*sys.argv[1:])

#!/usr/bin/env python3
"""Plays a workload, and freezes all its clients for 4.2 s at chosen times, as a busy machine might.

    drill/benchmarks/freeze.py lanternwall-drill WORKLOAD OUT 4:20 5:15

That freezes them 20 s before the deadline of period 4, and 15 s before that of period 5. Give the times in order.
It assumes that no round is so late that a deadline moves. At the end it prints who missed each round.
"""
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

FROZEN_S = 4.2


def await_start(drill, events):
    while drill.poll() is None:
        for line in events.read_text().split("\n")[:-1] if events.exists() else []:
            event = json.loads(line)
            if event["event"] == "start":
                return event["t"]
        time.sleep(1)
    sys.exit("the drill ended before its start")


def freeze(drill):
    swarms = subprocess.check_output(["pgrep", "-P", str(drill.pid), "-f", " swarm "]).split()
    try:
        for pid in swarms:
            os.kill(int(pid), signal.SIGSTOP)
        time.sleep(FROZEN_S)
    finally:
        for pid in swarms:
            os.kill(int(pid), signal.SIGCONT)


def main(program, workload, out, *times):
    period = json.loads(pathlib.Path(workload).read_text()).get("period_s", 30)
    with subprocess.Popen([program, workload, "--enrolled", "--out", out]) as drill:
        start = await_start(drill, pathlib.Path(out, "parts/readers.events.jsonl"))
        for when in times:
            number, lead = map(float, when.split(":"))
            time.sleep(max(start + number * period - lead - time.time(), 0))
            freeze(drill)
    print("period closed clients missed receipt-p99")
    for number, r in enumerate(json.loads(pathlib.Path(out, "report.json").read_text())["rounds"], 1):
        print(number, round(r["closed_s"]), r["participants"], r["missed"], round(r["receipt_s"]["p99"], 1), r.get("why", ""))
    return drill.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

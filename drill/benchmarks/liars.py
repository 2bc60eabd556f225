#!/usr/bin/env python3
"""Prints what each of servers 1 to 5 spent in each period of a drill, and its peak memory.

    lanternwall-drill drill/workloads/benchmarks/liars.json --out attacked
    drill/benchmarks/liars.py drill/workloads/benchmarks/liars.json attacked

For the quiet figures, play a copy of the workload without its faults.
"""
import json
import sys
from pathlib import Path


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


workload, out = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
period, periods = workload.get("period_s", 30), len(workload["posts"])
start = next(e["t"] for e in lines(out / "parts/readers.events.jsonl") if e["event"] == "start")
for server in range(1, 6):
    cpu, peak = [0.0] * periods, 0
    for m in lines(out / f"parts/server{server}.measures.jsonl"):
        if "server" not in m:
            continue
        s, end = m["server"], m["t"] - start
        for p in range(periods):  # a sample may straddle two periods
            cpu[p] += s["cpu_s"] * max(0, min(end, (p + 1) * period) - max(end - s["seconds"], p * period)) / s["seconds"]
        if end <= periods * period:
            peak = max(peak, s["peak_rss_bytes"])
    print(f"server {server}: CPU", *(f"{c:5.1f}" for c in cpu), f"s; peak {peak / 1e6:.0f} MB")

#!/usr/bin/env python3
"""Show that each attack and traitor bites: take its defence out, and see the drill fail.

    drill/bites/bites.py [--jobs N] [--intact | --check] [NAME ...]

Each case builds the drill with a few lines of the product changed, in an overlay, and plays a small
workload of factored tables. It passes if the drill reports the expected harm. With --intact the same
workloads are played with nothing changed, and every promise must hold. --check only makes sure that
the quoted lines still exist.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from cases import CASES  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]
WORKLOAD = {"seed": 1, "tables": "factored", "clients": 40, "period_s": 5, "posts": [20] * 5, "drain": 4, "rtt_ms": 40}


def overlay(edits, folder):
    """Writes the changed files, and returns the flag that makes Go build with them."""
    texts = {}
    for name, old, new in edits:
        text = texts.get(name) or (ROOT / name).read_text()
        if text.count(old) != 1:
            sys.exit(f"{name} must have this exactly once: {old}")
        texts[name] = text.replace(old, new)
    replace = {str(ROOT / name): str(folder / f"{i}.go") for i, name in enumerate(texts)}
    for name, text in texts.items():
        Path(replace[str(ROOT / name)]).write_text(text)
    (folder / "overlay.json").write_text(json.dumps({"Replace": replace}))
    return f"-overlay={folder / 'overlay.json'}"


def play(name, intact, out):
    """Returns whether the case came out as it should, and the line that shows it."""
    case, folder = CASES[name], out / name
    folder.mkdir()
    env = os.environ | {"GOFLAGS": overlay([] if intact else case.edits, folder)}
    if isinstance(case.play, str):
        command = ["sh", "-c", case.play]
    else:
        (folder / "workload.json").write_text(json.dumps(WORKLOAD | {"name": name} | case.play))
        command = ["go", "run", "./cmd/lanternwall-drill", folder / "workload.json", "--out", folder / "out"]
    result = subprocess.run(command, cwd=ROOT, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    (folder / "log").write_text(result.stdout)
    shutil.rmtree(folder / "out" / "run", ignore_errors=True)
    if intact:
        return result.returncode == 0, result.stdout.strip().splitlines()[-1] if result.returncode else "no harm"
    harm = re.search(f"(VIOLATION|_test.go).*({case.harm}).*", result.stdout)
    return bool(result.returncode and harm), harm[0].strip().removeprefix("VIOLATION ") if harm else "not the expected harm"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=max(os.cpu_count() // 4, 1))
    parser.add_argument("--intact", action="store_true")
    parser.add_argument("--check", action="store_true")
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(CASES))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        for case in CASES.values():
            overlay(case.edits, Path(scratch))
    if args.check:
        return 0
    names, out, failed = args.names or list(CASES), Path(tempfile.mkdtemp(prefix="bites")), 0
    with ThreadPoolExecutor(args.jobs) as pool:
        for name, (good, line) in zip(names, pool.map(lambda name: play(name, args.intact, out), names)):
            failed += not good
            print(f"{'ok' if good else 'FAIL':4} {name:17} {line}", flush=True)
    print(f"{len(names) - failed} of {len(names)} as expected. The logs are in {out}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())

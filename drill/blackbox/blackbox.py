#!/usr/bin/env python3
"""Test Lanternwall with nothing but its commands, and signals.

    blackbox.py LANTERNWALL DIR

It forms a federation as docs/operators/setup.md says, joins clients as docs/sources.md says, and posts all the
time while it kills, pauses and wipes servers and clients. What every `post` and `read` printed is kept in
DIR/record.jsonl, and held against what those guides promise. Every other client is the small program,
which must be beside the full one.
"""

import json
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

SEED = 7100
PERIOD = 3
CLIENTS = 16
SERVERS = range(1, 8)
DRAIN_S = 120
LEVEL_S = 8


class Wall:
    """A federation's processes, and the record of what they printed."""

    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self.running = {}  # by the name of its home
        self.children, self.record = [], []

    def note(self, event, **fields):
        self.record.append(dict(event=event, t=time.time(), **fields))

    def command(self, args):
        args = [str(a) for a in args]
        small = any(re.fullmatch(r"client\d*[13579]", a) for a in args)
        return [self.program + "-source" if small else self.program, *args]

    def run(self, *args, check=True):
        done = subprocess.run(self.command(args), cwd=self.folder, capture_output=True, text=True, timeout=90)
        if check and done.returncode:
            raise RuntimeError(f"{' '.join(map(str, args))}: {done.stderr}")
        return done

    def spawn(self, args, **options):
        child = subprocess.Popen(self.command(args), cwd=self.folder, stdin=subprocess.DEVNULL, **options)
        self.children.append(child)
        return child

    def listen(self, event, args, **fields):
        """Run a command in the background, and note each line that it prints."""
        child = self.spawn(args, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        def lines():
            with child.stdout:
                for line in child.stdout:
                    self.note(event, line=line.strip(), **fields)
            self.note(event + " exit", status=child.wait(), **fields)

        threading.Thread(target=lines, daemon=True).start()

    def start(self, *homes):
        for home in homes:
            with open(self.folder / f"{home}.log", "a") as log:
                self.running[home] = self.spawn([home.rstrip("0123456789"), "--home", home], stdout=log, stderr=log)
            self.note("signal", home=home, signal="start")

    def send(self, sig, *homes):
        for home in homes:
            if self.running[home].poll() is not None:
                raise RuntimeError(f"{home} ended by itself: see its log")
            self.running[home].send_signal(sig)
            self.note("signal", home=home, signal=sig.name)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            for home in homes:
                self.running[home].wait(30)

    def read(self, *args):
        return self.run("read", "--federation", "federation.toml", "--json", *args).stdout


def free_ports(count):
    while True:
        first = random.SystemRandom().randrange(10000, 19000)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue


def form(w, *rules):
    port = free_ports(35)
    for s in SERVERS:
        w.run("init", "--home", f"server{s}", "--name", f"Group {s}", "--host", "127.0.0.1", "--port", port + 5 * (s - 1))
    w.run("newsroom", "init", "--home", "gazette", "--name", "The Gazette")
    w.run("federation", "assemble", "--name", "The Wall", "--min-crowd", CLIENTS // 2, "--period", f"{PERIOD}s",
          "--capacity", 20, "--newsroom", "gazette/card.toml=100", *rules, *(f"server{s}/card.toml" for s in SERVERS))
    shown = w.run("federation", "show", "federation.toml").stdout
    assert all(re.search(rf"^{s} +Group {s} ", shown, re.M) for s in SERVERS), shown
    for s in SERVERS:
        fingerprint = re.search("Fingerprint: (.*)", shown)[1]
        w.run("federation", "accept", "federation.toml", "--home", f"server{s}", "--fingerprint", fingerprint)
        w.start(f"server{s}")
    while w.run("status", "--home", "server1", check=False).returncode:
        w.send(signal.SIGCONT, *w.running)  # fails if one of them has ended
        time.sleep(0.5)
    invitations = w.run("newsroom", "invite", "--home", "gazette", "--federation", "federation.toml", "--count", CLIENTS + 1)
    for c, invitation in enumerate(invitations.stdout.split()):
        w.run("join", invitation, "--home", f"client{c}")
        w.start(f"client{c}")  # client0 never posts
    w.note("reuse", status=w.run("join", invitation, "--home", "thief", check=False).returncode)


def begin(w):
    form(w)
    for s in SERVERS:
        w.listen("read", ["read", "--federation", "federation.toml", "--json", "--follow", "--server", s], server=s)


def write(w, stop):
    """Post in turn through every client but the first, a little slower than they can send."""
    n = 0
    while not stop.wait(1.8 * PERIOD / CLIENTS):
        home, text = f"client{1 + n % CLIENTS}", f"post {n} из источника 消息"
        w.listen("post", ["post", "--home", home, "--crowd", "0", "--no-wait", text], home=home, text=text)
        n += 1


def harass(w, stop):
    """Crash, stop or freeze one client after another, if possible just as it has said something."""
    dice, crowd = random.Random(SEED), {f"client{c}" for c in range(1, CLIENTS + 1)}
    while not stop.wait(dice.uniform(0.2, 1)):
        word, since, home = dice.choice(["saving", "queued", "sending", "saved"]), len(w.record), None
        give_up = time.time() + PERIOD
        while not home and time.time() < give_up:
            time.sleep(0.002)
            home = next((e["home"] for e in w.record[since:] if e.get("home") in crowd and e.get("line", "").startswith(word)), None)
        home = home or f"client{dice.randint(1, CLIENTS)}"
        sig = dice.choice([signal.SIGKILL] * 3 + [signal.SIGTERM, signal.SIGSTOP])
        w.send(sig, home)
        time.sleep(dice.choice([0, 0, 0.5, 1.5 * PERIOD]))
        w.send(signal.SIGCONT, home) if sig == signal.SIGSTOP else w.start(home)


def fault(w, sig, servers, at, seconds, disk=None):
    """It begins at a chosen share of a period after a deadline."""
    homes = [f"server{s}" for s in servers]
    time.sleep((at * PERIOD - time.time()) % PERIOD)
    w.send(sig, *homes)
    w.note("down", servers=list(servers), disk=disk)
    for home in homes if disk else []:
        shutil.rmtree(w.folder / home / "data")
        if disk == "old":
            shutil.move(w.folder / f"{home}.old", w.folder / home / "data")
    time.sleep(seconds)
    w.note("up", servers=list(servers))
    w.send(signal.SIGCONT, *homes) if sig == signal.SIGSTOP else w.start(*homes)


def settle():
    time.sleep(LEVEL_S + 3 * PERIOD)


def torment(w):
    """The servers' faults."""
    time.sleep(3 * PERIOD)
    w.send(signal.SIGSTOP, "server5")
    shutil.copytree(w.folder / "server5/data", w.folder / "server5.old")
    w.send(signal.SIGCONT, "server5")
    fault(w, signal.SIGKILL, [1, 2], 0.02, 10)
    settle()
    fault(w, signal.SIGKILL, [3, 7], 0.6, 2, disk="empty")
    settle()
    fault(w, signal.SIGSTOP, [4, 6], 0.05, 12)
    settle()
    fault(w, signal.SIGKILL, [5], 0.99, 1, disk="old")
    settle()
    for s in SERVERS:  # an upgrade, but faster than the guide allows
        fault(w, signal.SIGTERM, [s], 0.5, 0)
    settle()
    fault(w, signal.SIGKILL, [2, 4, 6], 0.7, 15)
    settle()
    fault(w, signal.SIGKILL, SERVERS, 0.04, 4)
    settle()
    fault(w, signal.SIGKILL, [1, 6], 0.08, 1, disk="empty")
    settle()


def said(record):
    """For each text, the lines that its `post` printed."""
    lines = defaultdict(list)
    for e in record:
        if e["event"] == "post":
            lines[e["text"]].append(e)
    return lines


def owed(record):
    """The texts that must come out: all that got past saving, and those whose client then did not crash."""
    crashes = defaultdict(list)
    for e in record:
        if e["event"] == "signal" and e["signal"] in ("SIGKILL", "SIGTERM"):
            crashes[e["home"]].append(e)
    for text, lines in said(record).items():
        if any(e["line"].startswith(("queued", "sending", "saved", "retrying", "published")) for e in lines):
            yield text
        elif lines[0]["line"].startswith("saving"):
            ends = [e["signal"] for e in crashes[lines[0]["home"]] if e["t"] > lines[0]["t"] - 1]
            if "SIGKILL" not in ends[:2]:
                yield text


def collect(w):
    """Wait for what is owed, then ask each server for the whole bulletin, and look at the clients' folders."""
    give_up = time.time() + DRAIN_S
    while time.time() < give_up:
        out = {text for line in w.read().splitlines() for text in json.loads(line)["posts"]}
        if out >= set(owed(w.record)):
            break
        time.sleep(PERIOD)
    time.sleep(4 * PERIOD)  # a doubled post would come now
    w.note("end", newest=json.loads(w.read("--last", 1))["round"])
    time.sleep(PERIOD)
    for s in SERVERS:
        w.note("archive", server=s, rounds=[brief(line) for line in w.read("--server", s).splitlines()])
    saved = w.read()
    for name, content in ("true", saved), ("forged", saved.replace('"post ', '"Post ', 1)):
        (w.folder / f"{name}.json").write_text(content)
        w.note("verify", file=name, status=w.run("verify", "--federation", "federation.toml", f"{name}.json", check=False).returncode)
    w.send(signal.SIGTERM, *w.running)
    for c in range(CLIENTS + 1):
        w.note("folder", files=sorted([f.name, f.stat().st_size] for f in (w.folder / f"client{c}").iterdir()))
    for log in w.folder.glob("*.log"):
        # Clients dial from ports above 19,999, and the servers listen below.
        address = log.name.startswith("server") and re.search(r"127\.0\.0\.1:[2-6]\d{4}", log.read_text())
        w.note("log", name=log.name, tells=bool(address) or "источника" in log.read_text())
    for s in SERVERS:
        w.note("warned", server=s, times=(w.folder / f"server{s}.log").read_text().count("the data folder is damaged"))


def read_through_proxy(w):
    """Note what a SOCKS proxy is asked for when `read` is told to use it."""
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.settimeout(30)
        env = {"HTTP_PROXY": f"socks5://127.0.0.1:{proxy.getsockname()[1]}"}
        w.spawn(["read", "--server", "http://wall.invalid"], env=env, stderr=subprocess.DEVNULL)
        with proxy.accept()[0] as caller:
            caller.recv(256)
            caller.sendall(b"\5\0")
            w.note("proxy", request=caller.recv(256).decode("latin-1"))


def brief(line):
    r = json.loads(line)
    return {k: r[k] for k in ("round", "status", "outcome", "closed", "posts", "nonces", "participants", "convicted", "signers")}


def check(record):
    """Yield a sentence for every broken promise."""
    by = defaultdict(list)
    for e in record:
        by[e["event"]].append(e)
    live = [(e, brief(e["line"])) for e in by["read"] if e["line"].startswith("{")]
    copies = {f"the archive of server {e['server']}": e["rounds"] for e in by["archive"]}
    copies |= {f"the reader of server {s}": [r for e, r in live if e["server"] == s] for s in SERVERS}
    bulletin = max(copies.values(), key=len)
    for name, rounds in copies.items():
        if len(rounds) <= by["end"][0]["newest"] or [r["round"] for r in rounds] != list(range(len(rounds))):
            yield f"{name} is behind, or has a gap"
        if any(a | {"signers": 0} != b | {"signers": 0} or len(set(a["signers"])) < 5 for a, b in zip(rounds, bulletin)):
            yield f"{name} differs from the others, or lacks signatures"
    for r in bulletin:
        if r["convicted"] or (r["status"] == "published" and r["participants"] < CLIENTS // 2):
            yield f"round {r['round']} convicts an honest client, or was opened for too few"

    lines, where = said(record), defaultdict(list)
    for r in bulletin:
        for text in r["posts"]:
            where[text].append(r["round"])
    for text in where.keys() | set(owed(record)):
        if len(where[text]) != 1 or text not in lines:
            yield f"{text!r} came out in rounds {where[text]}; post said {[e['line'] for e in lines[text]]}"
    for e in by["post exit"]:
        told = [int(m[1]) for x in lines[e["text"]] if (m := re.match(r"published in round (\d+)", x["line"]))]
        if (e["status"] == 0 or told) and (e["status"] != 0 or not told or told != where[e["text"]]):
            yield f"{e['text']!r} is in rounds {where[e['text']]}, but post said {told} and ended with {e['status']}"
    for text, told in lines.items():
        saved_in = sending = None
        for line in (e["line"] for e in told):
            if m := re.match(r"sending in round (\d+)", line):
                sending = int(m[1])
                if saved_in is not None:
                    yield f"{text!r} was saved in round {saved_in}, and sent again without a word"
            elif line.startswith("saved"):
                saved_in = sending
            elif line.startswith("retrying"):
                saved_in = None

    first_seen = {}
    for e, r in live:
        first_seen.setdefault(r["round"], e["t"])
    for down, up in zip(by["down"], by["up"]):
        a, b, servers = down["t"], up["t"], down["servers"]
        times = [t for t in first_seen.values() if a + 1 < t < b]
        if len(servers) <= 2 and any(y - x > 3 * PERIOD for x, y in zip([a] + times, times + [b])):
            yield f"rounds stopped with only {servers} down"
        if len(servers) > 2:
            during = [e["line"] for e in by["post"] if a + 1 < e["t"] < b]
            if times or any(line.startswith("saved") for line in during):
                yield f"a round or a receipt came out with {servers} down"
            if b - a > 4 * PERIOD and not any("stalled" in line for line in during):
                yield f"no post said that the federation was stalled with {servers} down"

    if {e["file"]: e["status"] == 0 for e in by["verify"]} != {"true": True, "forged": False}:
        yield "verify refused the bulletin, or took a forgery"
    if "wall.invalid" not in by["proxy"][0]["request"]:
        yield "read did not leave the name to the proxy"
    if by["reuse"][0]["status"] == 0:
        yield "an invitation worked twice"
    if any(e["files"] != by["folder"][0]["files"] for e in by["folder"]):
        yield f"clients' folders differ: {set(str(e['files']) for e in by['folder'])}"
    for e in by["log"]:
        if e["tells"]:
            yield f"{e['name']} has the text of a post, or a client's address"
    for e in by["warned"]:  # an old copy is a sound folder, and may or may not be noticed
        disks = [d["disk"] for d in by["down"] if d["disk"] and e["server"] in d["servers"]]
        if "old" not in disks and e["times"] != len(disks):
            yield f"server {e['server']} lost its folder {len(disks)} times, and warned of damage {e['times']} times"
    if len(set(owed(record))) < 200:
        yield "too few posts were accepted for the run to show anything"


def main(program, folder, name="blackbox", begin=begin, torment=torment, check=check):
    w = Wall(str(Path(program).resolve()), Path(folder))
    w.folder.mkdir(parents=True)
    stop = threading.Event()
    threading.excepthook = lambda failure: w.note("error", what=repr(failure.exc_value))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        begin(w)
        threads = [threading.Thread(target=f, args=(w, stop), daemon=True) for f in (write, harass)]
        for thread in threads:
            thread.start()
        torment(w)
        stop.set()
        for thread in threads:
            thread.join()
        collect(w)
        read_through_proxy(w)
    finally:
        stop.set()
        record = list(w.record)
        for child in w.children:
            child.kill()
        (w.folder / "record.jsonl").write_text("".join(json.dumps(e) + "\n" for e in record))
    breaches = [e["what"] for e in record if e["event"] == "error"] + list(check(record))
    for breach in breaches[:20]:
        print(" ", breach)
    signals = Counter(e["signal"] for e in record if e["event"] == "signal" and e["home"].startswith("client"))
    print(f"FAIL ({len(breaches)})" if breaches else "ok", f"{name}: {len(said(record))} posts tried, {len(set(owed(record)))} owed,",
          f"clients crashed {signals['SIGKILL']} times, stopped {signals['SIGTERM']}, frozen {signals['SIGSTOP']}")
    return 1 if breaches else 0


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(*sys.argv[1:]))

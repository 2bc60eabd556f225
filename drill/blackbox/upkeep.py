#!/usr/bin/env python3
"""Test what operators do to a running federation, with nothing but its commands, and signals.

    upkeep.py LANTERNWALL DIR

The crowd, its crashes and the rules are those of blackbox.py. Meanwhile every server moves, three withhold
a post, a member is removed and two expire. Servers are killed, paused and wiped in the middle of each.
"""

import json
import re
import shutil
import sys
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import blackbox
from blackbox import CLIENTS, PERIOD, SERVERS, fault, settle

ABSENCE_S = 36
SLEEPERS, REMOVED, NEWCOMER = ["client101", "client102"], "client103", "client104"
WITHHOLDERS = [1, 2, 3]


def begin(w):
    blackbox.form(w, "--absence", f"{ABSENCE_S}s")
    for home in *SLEEPERS, REMOVED:
        join(w, home)
    for s in SERVERS:  # a reader of one server could not hear that it has moved
        w.listen("read", ["read", "--federation", "federation.toml", "--json", "--follow"], server=s)


def join(w, home):
    invitation = w.run("newsroom", "invite", "--home", "gazette", "--federation", "federation.toml", "--count", 1).stdout.strip()
    w.run("join", invitation, "--home", home)
    w.start(home)


def post(w, home, text, event="post"):
    w.listen(event, ["post", "--home", home, "--crowd", "0", "--no-wait", text], home=home, text=text)


def expect(w, what, held):
    w.note("expect", what=what, held=bool(held))


def move_all(w):
    """Each server moves to new ports while another hangs. Nothing answers at an old address."""
    first = blackbox.free_ports(35)
    for s in SERVERS:
        home, other, port = f"server{s}", f"server{(s + 2) % 7 + 1}", first + 5 * (s - 1)
        w.send(SIGSTOP, other)
        w.send(SIGKILL, home)
        w.run("federation", "move", "--home", home, "--port", port)
        settings, ports = w.folder / home / "server.toml", (port + n for n in (0, 1, 3, 4))
        settings.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda _: f"127.0.0.1:{next(ports)}", settings.read_text()))
        w.start(home)
        time.sleep(PERIOD)
        w.send(SIGCONT, other)
        time.sleep(blackbox.LEVEL_S)
    for s in SERVERS:
        known = (w.folder / f"server{s}/federation.toml").read_text()
        expect(w, f"server {s} knows of all seven moves", all(f"127.0.0.1:{first + 5 * i}" in known for i in range(7)))
    shutil.copy(w.folder / "server1/federation.toml", w.folder)


def send_two_to_sleep(w):
    """They stop with a post in hand, and stay away until they have expired."""
    for home in SLEEPERS:
        post(w, home, f"{home} was asleep")
    time.sleep(0.5)
    w.send(SIGTERM, *SLEEPERS)


def withhold(w):
    """Returns the round of a post that three servers now withhold. One of them was down, and one is killed at once."""
    r = next(r for r in map(json.loads, w.read().splitlines()) if len(r["posts"]) > 1)
    w.send(SIGKILL, "server1")
    for s in WITHHOLDERS:
        w.run("withhold", "--home", f"server{s}", "--reason", "An order", r["round"], 1)
    w.send(SIGKILL, "server2")
    w.start("server1", "server2")
    settle()
    return r


def look_for(w, r):
    text = r["posts"][0]
    for s in SERVERS:
        line = w.read("--server", s, "--from", r["round"]).splitlines()[0]
        (w.folder / "copy.json").write_text(line)
        expect(w, f"the copy of server {s} verifies", not w.run("verify", "--federation", "federation.toml", "copy.json", check=False).returncode)
        if s in WITHHOLDERS:
            expect(w, f"server {s} shows a notice, and the other posts", json.loads(line)["posts"] == ["", *r["posts"][1:]] and "An order" in line)
            expect(w, f"server {s} has the text in no file", not any(text.encode() in contents(f) for f in (w.folder / f"server{s}").rglob("*")))
        else:
            expect(w, f"server {s} has the text", json.loads(line)["posts"] == r["posts"])
    expect(w, "a reader of all seven gets the text", json.loads(w.read("--from", r["round"]).splitlines()[0])["posts"] == r["posts"])


def contents(path):
    try:
        return path.read_bytes()
    except (FileNotFoundError, IsADirectoryError):
        return b""


def remove(w):
    """All seven are killed between the fourth vote and the fifth."""
    for s in 1, 2, 3, 4:
        w.run("vote", "remove", "The Gazette", CLIENTS + 4, "--home", f"server{s}")
    post(w, REMOVED, "four votes remove nobody")
    settle()
    fault(w, SIGKILL, SERVERS, 0.5, 1)
    settle()
    w.run("vote", "remove", "The Gazette", CLIENTS + 4, "--home", "server5")


def expired(w):
    return int(re.search(r"(\d+) expired", w.run("status", "--home", "server1", check=False).stdout)[1])


def torment(w):
    time.sleep(3 * PERIOD)
    move_all(w)
    send_two_to_sleep(w)
    r = withhold(w)
    remove(w)
    fault(w, SIGKILL, [3, 6], 0.5, 1, disk="empty")  # both must fetch the round: one to withhold the post, and one to show it
    post(w, REMOVED, "from a removed member", event="barred")
    settle()
    look_for(w, r)
    for s in WITHHOLDERS:
        w.run("withhold", "--home", f"server{s}", "--undo", r["round"], 1)
    until = time.time() + 30 * PERIOD
    while expired(w) < 3 and time.time() < until:
        time.sleep(1)
    expect(w, "both sleepers, and the removed member, have expired", expired(w) == 3)
    join(w, NEWCOMER)  # who may be given a sleeper's number
    w.start(*SLEEPERS)
    time.sleep(PERIOD)  # for its client to start
    post(w, NEWCOMER, "from a newcomer")
    fault(w, SIGKILL, [4, 7], 0.5, 10)
    for home in SLEEPERS:
        post(w, home, f"{home} is back")
    settle()
    expect(w, "both sleepers have rejoined", expired(w) == 1)


def check(record):
    yield from blackbox.check(record)  # which also fails if the removed member's post comes out, or a text stays withheld
    yield from (f"it is not so that {e['what']}" for e in record if e["event"] == "expect" and not e["held"])
    owed = set(blackbox.owed(record))
    for text in "four votes remove nobody", "from a newcomer", *(f"{home} {said}" for home in SLEEPERS for said in ("was asleep", "is back")):
        if text not in owed:
            yield f"{text!r} was never accepted"
    if not any("removed" in e["line"] for e in record if e["event"] == "barred"):
        yield "the removed member was not told so"


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(blackbox.main(*sys.argv[1:], "upkeep", begin, torment, check))

#!/usr/bin/env python3
"""Hold a drill's history against Lanternwall's promises.

    check.py WORKLOAD.json HISTORY.jsonl

This is a second opinion. It was written from the documents alone, shares nothing with the drill's own
checker, and uses only what clients and readers saw. docs/promises.md says which rule backs which promise.
From the report.json beside the history it takes one figure: how many clients were made to drop out of each round.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

SERVERS = set(range(1, 8))
QUORUM = 5
LEVEL_S = 8  # a server counts as faulty for this long after its fault ends (docs/drill.md)
SLACK_S = 0.5  # clocks may differ by this much, and a fault is not noted at the instant that it bites
MALFORMED = {"garbage", "one-word", "stuff", "two-posts", "negative", "wrong-key"}
WELL_FORMED = {"bad-shares", "cancel", "collide", "blanket", "spam"}  # if tables are factored
SILENCING = {"kill", "pause", "cut", "cut-peers", "wipe", "rollback", "power", "upgrade"}
HOSTILE = {"lie", "equivocate", "withhold", "censor", "frame", "pry", "obstruct", "exhaust", "bloat"}
SIGNED = ("status", "why", "closed", "deadline", "capacity", "chance", "participants", "count", "unrecovered", "posts", "excluded", "digest")


class History:
    """A workload and its events, indexed."""

    def __init__(self, workload, events, dropped=None):
        self.workload = workload = {k: v for k, v in workload.items() if v is not None}  # a prepared copy has nulls
        self.dropped = dropped or {}
        self.period = workload.get("period_s", 30)
        self.min_crowd = workload.get("min_crowd", workload["clients"] // 2)
        self.events = defaultdict(list)
        for e in sorted(events, key=lambda e: e["t"]):
            self.events[e["event"]].append(e)
        self.start, self.end = self.events["start"][0], self.events["end"][0]
        self.factored = self.start["tables"] == "factored"
        self.posts = {e["post"]: e for e in self.events["post"]}

        self.rounds = {}  # the first sighting of each
        self.readers = {s: [] for s in SERVERS}
        for e in self.events["round"]:
            for field in ("posts", "excluded", "signers"):
                e[field] = e.get(field) or []
            if e["why"] == "opening":  # it has no terms
                e["deadline"] = e["closed"]
            self.rounds.setdefault(e["round"], e)
            self.readers[e["server"]].append(e)
        self.judged = [r for n, r in sorted(self.rounds.items()) if self.start["round"] <= n <= self.end["round"]]

        self.told = defaultdict(dict)  # post -> round -> the event that settled it there
        for e in self.events["published"] + self.events["retry"]:
            self.told[e["post"]][e["round"]] = e
        self.convicted = {}  # client -> the first round that convicts it
        for n, r in sorted(self.rounds.items()):
            for client in r["excluded"]:
                self.convicted.setdefault(client, n)

        self.faults = []  # [server, kind, on, off]
        for e in self.events["fault"]:
            for s in e["servers"]:
                if e["state"] == "on":
                    self.faults.append([s, e["kind"], e["t"], math.inf])
                    continue
                for f in self.faults:
                    if f[:2] == [s, e["kind"]] and f[3] == math.inf:
                        f[3] = e["t"]
                        break
        recovery = max(2 * self.period, 10)
        self.waived = [(a, b + recovery) for a, b in self.outages(lambda kind: True, LEVEL_S)]

    def outages(self, counts, linger):
        """The spans in which three or more servers had a fault of a kind that counts."""
        faults = [(s, on, off + linger) for s, kind, on, off in self.faults if counts(kind)]
        spans, since = [], None
        for t in sorted({t for _, on, off in faults for t in (on, off)}):
            beyond = len({s for s, on, off in faults if on <= t < off}) > 2
            if beyond and since is None:
                since = t
            elif not beyond and since is not None:
                spans.append((since, t))
                since = None
        return spans

    def in_budget(self, a, b):
        return not any(a < y and x < b for x, y in self.waived)

    def timed(self, r):
        """Whether the budget held from the opening of r's window until it was due."""
        return self.in_budget(r["deadline"] - self.period, min(r["t"], r["deadline"] + 2 * self.period))

    def overfull(self, r):
        """Whether r had more posts than its table must carry. A factored one that fails gives no count."""
        if not self.factored:
            return r["count"] > 1.4 * r["capacity"]
        honest = {e["post"] for e in self.events["saved"] if e["round"] == r["round"]}
        hostile = [e for e in self.admitted(r["round"]) if e["kind"] not in MALFORMED and e.get("texts")]
        return len(honest) + len({e["client"] for e in hostile}) > 3 * r["capacity"]

    def admitted(self, n):
        return [e for e in self.events["attack"] if e["round"] == n and e.get("admitted")]

    def lacking(self, r):
        """How many clients, at least, kept trying and are not in r. Exact unless some stop and start."""
        w, n = self.workload, r["round"]
        biding = sum(a["clients"] for a in w.get("attacks", []) if a["period"] > n - self.start["round"] + 1)
        let_in = {e["client"] for e in self.admitted(n)} - set(r["excluded"])
        dropped = self.dropped.get(n, at_most(w["clients"], w.get("dropout", 0)))
        stopped = at_most(w["clients"], min(1, 3 * w.get("churn", 0)))
        return max(0, w["clients"] + biding + len(let_in) - dropped - stopped - r["participants"])

    def needed_a_liar(self, r):
        """Whether, at some moment while r filled, fewer than five servers were both well and honest, and one was hostile."""
        a, b = r["deadline"] - self.period, r["closed"]
        return any(
            max(a, x, on) < min(b, y, off)
            for x, y in self.outages(lambda kind: True, LEVEL_S)
            for _, kind, on, off in self.faults
            if kind in HOSTILE
        )

    def well(self, server, a, b):
        return not any(s == server and a < off + LEVEL_S and on < b for s, _, on, off in self.faults)


def at_most(n, p):
    """A bound, of five standard deviations, on how many of n things befall that each have the chance p."""
    return math.ceil(n * p + 5 * math.sqrt(n * p * (1 - p)))


RULES = []


def rule(f):
    RULES.append(f)
    return f


def quorum(servers):
    return len(set(servers) & SERVERS) >= QUORUM


# Rounds publish in strict sequence, the same for all, co-signed by five.


@rule
def in_order(h):
    for s, seen in h.readers.items():
        for n, r in enumerate(seen):
            if r["round"] != n:
                yield f"reader {s} saw round {r['round']} where {n} belongs"
                break
    for n, r in h.rounds.items():
        if n - 1 in h.rounds and r["closed"] < h.rounds[n - 1]["closed"]:
            yield f"round {n} closed before round {n - 1}"


@rule
def true_date(h):
    """A record must not claim that its posts existed before they were written."""
    for e in h.events["published"]:
        r = h.rounds.get(e["round"])
        if r and r["closed"] < h.posts[e["post"]]["t"] - SLACK_S:
            yield f"round {e['round']} is dated {h.posts[e['post']]['t'] - r['closed']:.1f} s before post {e['post']} was written"


@rule
def same_for_all(h):
    for r in h.events["round"]:
        for field in SIGNED:
            if r.get(field) != h.rounds[r["round"]].get(field):
                yield f"reader {r['server']} has another {field} for round {r['round']}"


@rule
def five_signers(h):
    for r in h.events["round"]:
        if not quorum(r["signers"]):
            yield f"reader {r['server']} took round {r['round']} signed by {r['signers']}"


@rule
def all_or_nothing(h):
    for n, r in h.rounds.items():
        if r["status"] != "published" and (r["status"] != "aborted" or r["posts"]):
            yield f"round {n} is {r['status']} with {len(r['posts'])} posts"


# A saved post is in its round or its sender is told, and it comes out exactly once.


@rule
def five_receipts(h):
    for e in h.events["saved"]:
        if not quorum(e["servers"]):
            yield f"post {e['post']} was called saved on the word of {e['servers']}"


@rule
def never_silent(h):
    for e in h.events["saved"]:
        if e["round"] not in h.told[e["post"]]:
            yield f"post {e['post']} was saved in round {e['round']}, and its sender heard no more of that"


@rule
def saved_is_kept(h):
    """A published round leaves a saved post out only if it owns up to it, as unrecovered."""
    saved = {(e["post"], e["round"]) for e in h.events["saved"]}
    left_out = Counter(e["round"] for e in h.events["retry"] if (e["post"], e["round"]) in saved)
    for n, count in left_out.items():
        r = h.rounds.get(n)
        if r and r["status"] == "published" and count > r["unrecovered"]:
            yield f"round {n} leaves out {count} saved posts and admits to {r['unrecovered']}"


@rule
def no_early_word(h):
    """A client that does not read never sees its post. It must not call it published before the round has closed."""
    for e in h.events["published"]:
        r = h.rounds.get(e["round"])
        if not r or r["status"] != "published" or e["t"] < r["closed"] - SLACK_S:
            yield f"post {e['post']} was called published in round {e['round']}, which was not out"


@rule
def no_jam(h):
    """A round of factored tables publishes every post that it admits, or none."""
    for n, r in h.rounds.items():
        if h.factored and r["status"] == "published":
            if r["unrecovered"]:
                yield f"round {n} left posts unrecovered"
            texts = set(r["posts"])
            for e in h.admitted(n):
                if e["kind"] in WELL_FORMED and not texts.issuperset(e["texts"]):
                    yield f"round {n} admitted the {e['kind']} post of client {e['client']} and left it out"


@rule
def exactly_once(h):
    times = Counter(e["post"] for e in h.events["published"])
    for post in h.posts:
        if times[post] != 1:
            yield f"post {post} of client {h.posts[post]['client']} was published {times[post]} times"
    for e in h.events["published"]:
        if e["round"] > h.end["round"]:
            yield f"post {e['post']} was published only after the run's last round"


@rule
def texts_add_up(h):
    """A round's texts are those that senders saw in it, and at most one of each attacker that it let pass.

    Counting catches a doubled post even when all texts are equal, and a false retry as well.
    """
    honest, hostile = defaultdict(Counter), defaultdict(dict)
    for e in h.events["published"]:
        honest[e["round"]][h.posts[e["post"]]["text"]] += 1
    for e in h.events["attack"]:
        if h.convicted.get(e["client"], math.inf) > e["round"] and e["kind"] not in MALFORMED | {"replay"}:
            hostile[e["round"]].setdefault(e["client"], set()).update(e.get("texts") or [])
    for n in sorted(h.rounds.keys() | honest.keys()):
        texts = Counter(h.rounds[n]["posts"] if n in h.rounds else [])
        if honest[n] - texts:
            yield f"round {n} lacks {(honest[n] - texts).total()} posts that senders saw in it"
        extra = texts - honest[n]
        for offered in hostile[n].values():
            extra -= Counter([text for text in offered if extra[text]][:1])
        if extra:
            yield f"round {n} has {extra.total()} posts that nobody accounts for, such as {next(iter(extra))!r}"


@rule
def one_a_round(h):
    sent = Counter((h.posts[post]["client"], n) for post, rounds in h.told.items() for n in rounds)
    for (client, n), count in sent.items():
        if count > 1:
            yield f"client {client} had {count} posts in round {n}"


# With five servers a round finalizes within two periods. With fewer, nothing happens.


@rule
def two_periods(h):
    """Timed from the deadline, so that a late close counts too, and at every server that was well."""
    due = 2 * h.period
    for r in h.judged:
        if h.timed(r) and r["t"] > r["deadline"] + due:
            yield f"round {r['round']} took {r['t'] - r['deadline']:.1f} s from its deadline"
    for s, seen in h.readers.items():
        times = {r["round"]: r["t"] for r in seen}
        for r in h.judged:
            a, b = r["deadline"] - h.period, r["deadline"] + due
            if h.in_budget(a, b) and h.well(s, a, b) and times.get(r["round"], math.inf) > b:
                yield f"server {s} was well and had not served round {r['round']} in two periods"


@rule
def keeps_coming(h):
    times = [h.start["t"]] + [r["t"] for r in h.judged] + [h.end["t"]]
    for a, b in zip(times, times[1:]):
        for since in [a] + [y for _, y in h.waived if a < y < b]:
            if b - since > 3 * h.period and h.in_budget(since, since + 3 * h.period):
                yield f"no round for {b - since:.1f} s from {since - h.start['t']:.1f} s into the run"


@rule
def no_needless_abort(h):
    w = h.workload
    present = (1 - w.get("dropout", 0)) * (1 - min(1, 3 * w.get("churn", 0)))
    least = w["clients"] * present - 4 * math.sqrt(w["clients"] * present * (1 - present))
    for r in h.judged:
        if r["status"] != "aborted" or r["why"] == "opening" or not h.timed(r):  # eras judges the opening rounds
            continue
        overfull = r["why"] == "overfull" and h.overfull(r)
        thin = r["why"] == "too_few" and least <= r["participants"] < h.min_crowd
        if not overfull and not thin:
            yield f"round {r['round']} aborted as {r['why']}: {r['participants']} took part, {r['count']} posted"


@rule
def nobody_shut_out(h):
    """A published round has every client that kept trying, also after an outage: it could have aborted instead.

    A period under 30 s is too short for a client to try three servers, so there a quarter may be missing.
    """
    allowed = 0 if h.period >= 30 else h.workload["clients"] // 4
    for r in h.judged:
        if r["status"] == "published" and h.lacking(r) > allowed and not h.needed_a_liar(r):
            yield f"round {r['round']} was published without {h.lacking(r)} clients that kept trying"


@rule
def eras(h):
    """Each change of operator costs two rounds in a row, and nothing is ever saved in those."""
    opening = [r["round"] for r in h.judged if r["why"] == "opening"]
    changes = len(h.workload.get("replacements", []))
    if len(opening) != 2 * changes or any(b != a + 1 for a, b in zip(opening[::2], opening[1::2])):
        yield f"{changes} changes of operator cost the rounds {opening}"
    for e in h.events["saved"]:
        if e["round"] in opening:
            yield f"post {e['post']} was saved in round {e['round']}, which only opens an era"


@rule
def stalls(h):
    for a, b in h.outages(lambda kind: kind in SILENCING, 0):
        for r in h.judged:
            if a + SLACK_S < r["deadline"] and r["t"] < b - SLACK_S:
                yield f"round {r['round']} closed and came out with three servers down"
    for a, b in h.outages(lambda kind: kind in SILENCING or kind == "full-disk", 0):
        for e in h.events["saved"]:
            if a + SLACK_S < h.posts[e["post"]]["t"] and e["t"] < b - SLACK_S:
                yield f"post {e['post']} was written and saved with three servers down"


# Anonymity, as far as a history shows it.


@rule
def crowd(h):
    for n, r in h.rounds.items():
        if r["status"] == "published" and r["participants"] < h.min_crowd:
            yield f"round {n} was opened for {r['participants']} participants"


@rule
def sorted_posts(h):
    for n, r in h.rounds.items():
        if r["posts"] != sorted(r["posts"], key=str.encode):
            yield f"the posts of round {n} are not sorted"


@rule
def patient_retry(h):
    """A post goes again only on proof, and skips a round if the servers may have counted it."""
    for e in h.events["retry"]:
        r, later = h.rounds.get(e["round"]), [n for n in h.told[e["post"]] if n > e["round"]]
        if not r or e["t"] < r["closed"] - SLACK_S:
            yield f"post {e['post']} was given up for round {e['round']} before that closed"
        elif (r["status"] == "aborted" or r["unrecovered"]) and e["round"] + 1 in later:
            yield f"post {e['post']} may have been counted in round {e['round']} and went in the very next"


# A disrupting client is excluded within three rounds, for good, and nobody else is.


@rule
def convicts(h):
    sent = defaultdict(list)
    for e in h.events["attack"]:
        if e["kind"] in MALFORMED and e["round"] in h.rounds:
            sent[e["client"]].append(e)
    for client, attacks in sent.items():
        if client not in h.convicted:
            yield f"client {client} sent {attacks[0]['kind']} and was never convicted"
        for e in attacks:
            r = h.rounds[e["round"]]
            audited = r["status"] == "published" or r["why"] == "overfull"
            if e.get("admitted") and audited and client not in r["excluded"]:
                yield f"round {r['round']} admitted the {e['kind']} of client {client} and did not convict it"
        # Rounds that nobody opened were not disrupted, and do not count towards the three.
        tried = [e["round"] for e in attacks if e.get("admitted") and h.rounds[e["round"]]["why"] != "too_few"]
        if tried and h.convicted.get(client, 0) > tried[0] + 2 and all(h.timed(h.rounds[n]) for n in tried):
            yield f"client {client} disrupted round {tried[0]} and lasted until {h.convicted[client]}"


@rule
def stays_out(h):
    for e in h.events["attack"]:
        if e.get("admitted") and e["round"] >= h.convicted.get(e["client"], math.inf) + 2:
            yield f"client {e['client']} was admitted to round {e['round']} after its conviction"
    enrolled = h.workload["clients"] + sum(a["clients"] for a in h.workload.get("attacks", []))
    for n, r in h.rounds.items():
        out = {c for c, since in h.convicted.items() if since + 2 <= n}
        if out & set(r["excluded"]) or r["participants"] > enrolled - len(out | set(r["excluded"])):
            yield f"round {n} had an excluded client in it"


@rule
def spares_the_honest(h):
    attacked = {(e["client"], e["round"]) for e in h.events["attack"]}
    for n, r in h.rounds.items():
        for client in r["excluded"]:
            if (client, n) not in attacked:
                yield f"round {n} convicts client {client}, which did not attack it"


@rule
def all_was_played(h):
    """A run must not pass because nothing happened in it."""
    w = h.workload
    if len(h.posts) != sum(w["posts"]) or len(h.events["post"]) != len(h.posts):
        yield f"{len(h.events['post'])} posts were handed out, not {sum(w['posts'])}"
    planned = Counter((s, f["kind"]) for f in w.get("faults", []) for s in f["servers"])
    for server, kind in planned - Counter((s, kind) for s, kind, _, _ in h.faults):
        yield f"server {server} never had its {kind}"
    planned = Counter(a["kind"] for a in w.get("attacks", []) for _ in range(a["clients"]))
    for kind in planned - Counter({e["client"]: e["kind"] for e in h.events["attack"]}.values()):
        yield f"not every {kind} attacker attacked"
    if len(h.judged) != h.end["round"] - h.start["round"] + 1:
        yield "the readers did not see every round of the run"


def check(h):
    """Every breach, as (rule, sentence)."""
    return [(f.__name__, breach) for f in RULES for breach in f(h)]


def summary(h):
    """What the run put to the test, so that an idle pass shows."""
    timed = [r["t"] - r["deadline"] for r in h.judged if h.timed(r)]
    waits = sorted(e["t"] - h.posts[e["post"]]["t"] for e in h.events["published"]) or [0]
    aborted = dict(Counter(r["why"] for r in h.judged if r["status"] == "aborted"))
    lacking = [h.lacking(r) for r in h.judged if r["status"] == "published"]
    return (
        f"{len(h.judged)} rounds ({len(timed)} timed, slowest {max(timed, default=0):.1f} s), aborted {aborted or 0}, "
        f"{len(h.posts)} posts, {len(h.events['retry'])} retries, {sum(r['unrecovered'] for r in h.judged)} unrecovered, "
        f"{len(h.convicted)} convicted, {sum(lacking)} left out (at most {max(lacking, default=0)} of a round), p99 wait {waits[len(waits) * 99 // 100]:.0f} s"
    )


def main(workload_path, history_path):
    with open(workload_path, encoding="utf-8") as w, open(history_path, encoding="utf-8") as lines:
        workload, events = json.load(w), [json.loads(line) for line in lines]
    if not {"start", "end"} <= {e["event"] for e in events}:
        sys.exit(f"FAIL {history_path}: the run has no start or no end")
    report = Path(history_path).with_name("report.json")
    rows = json.loads(report.read_text())["rounds"] if report.exists() else []
    h = History(workload, events, {row["round"]: row["dropped"] for row in rows})
    breaches = check(h)
    shown = Counter()
    for name, breach in breaches:
        shown[name] += 1
        if shown[name] <= 5:
            print(f"  {name}: {breach}")
    print(f"FAIL {dict(shown)}" if breaches else "ok", f"{workload.get('name', workload_path)}: {summary(h)}")
    return 1 if breaches else 0


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(*sys.argv[1:]))

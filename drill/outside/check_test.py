#!/usr/bin/env python3
"""Show that each rule of check.py can fail, by doctoring a small history that keeps them all."""

import functools
import unittest

import check

WORKLOAD = {"clients": 10, "capacity": 10, "posts": [2], "attacks": [{"period": 1, "clients": 1, "kind": "garbage"}]}
FIVE = [1, 2, 3, 4, 5]


def sound():
    """Round n is due at 30n s. Client 11 is convicted in round 2, where post 2 is jammed; it is out in round 4."""
    events = [
        dict(event="start", t=30, round=2, tables="whole"),
        dict(event="post", t=31, client=1, post=1, text="same"),
        dict(event="post", t=31, client=2, post=2, text="same"),
        dict(event="attack", t=40, client=11, round=2, kind="garbage", admitted=True),
        dict(event="saved", t=45, client=1, post=1, round=2, servers=FIVE),
        dict(event="saved", t=45, client=2, post=2, round=2, servers=FIVE),
        dict(event="published", t=61, client=1, post=1, round=2),
        dict(event="retry", t=61, client=2, post=2, round=2),
        dict(event="published", t=121, client=2, post=2, round=4),
        dict(event="end", t=122, round=4),
    ]
    for n in range(5):
        for server in range(1, 8):
            events.append(dict(
                event="round", t=30 * n + 1, server=server, round=n, deadline=30 * n, closed=30 * n, capacity=10,
                status="published" if n > 1 else "aborted", why="" if n > 1 else "opening", participants=10,
                count={2: 2, 4: 1}.get(n, 0), unrecovered=int(n == 2), posts=["same"] if n in (2, 4) else [],
                excluded=[11] if n == 2 else [], signers=FIVE, digest=str(n)))
    return events


def matches(event, where):
    return all(event.get(k) == v for k, v in where.items())


def change(where, **to):
    return lambda events: [e | to if matches(e, where) else e for e in events]


def drop(**where):
    return lambda events: [e for e in events if not matches(e, where)]


def add(**event):
    return lambda events: events + [event]


def in_round(n, **where):
    return dict(event="round", round=n, **where)


def down(t, servers, kind="kill", state="on"):
    return add(event="fault", t=t, servers=servers, kind=kind, state=state)


def both(*doctors):
    return lambda events: functools.reduce(lambda events, doctor: doctor(events), doctors, events)


def factored(*doctors):
    """The same run with factored tables: post 2 misses round 2, and so nothing is unrecovered."""
    return both(change(dict(event="start"), tables="factored"), drop(event="saved", post=2),
                change(in_round(2), unrecovered=0, count=1), *doctors)


def spam(n, clients):
    attacks = [dict(event="attack", t=70, client=20 + i, round=n, kind="spam", admitted=True, texts=["y"]) for i in range(clients)]
    return lambda events: events + attacks


OVERFULL = change(in_round(3), status="aborted", why="overfull", count=0)
THIN = change(in_round(3), participants=9)

DOCTORED = [
    ("no_jam", factored(change(in_round(2), unrecovered=1))),
    ("no_jam", factored(spam(3, 1))),
    ("no_needless_abort", factored(OVERFULL, spam(3, 30))),
    ("in_order", drop(**in_round(3, server=6))),
    ("in_order", change(in_round(3), closed=59)),
    ("true_date", change(in_round(2), closed=30)),
    ("same_for_all", change(in_round(4, server=7), posts=["other"])),
    ("five_signers", change(in_round(3, server=2), signers=[1, 2, 3, 4, 4])),
    ("all_or_nothing", change(in_round(1), posts=["partial"])),
    ("five_receipts", change(dict(event="saved"), servers=[1, 2, 3, 4, 8])),
    ("never_silent", drop(event="retry")),
    ("saved_is_kept", change(in_round(2), unrecovered=0)),
    ("exactly_once", drop(event="published", post=2)),
    ("exactly_once", add(event="published", t=91, client=1, post=1, round=3)),
    ("exactly_once", change(dict(event="end"), round=3)),
    ("texts_add_up", change(in_round(3), posts=["same"])),
    ("texts_add_up", change(in_round(4), posts=[])),
    ("one_a_round", change(dict(post=2), client=1)),
    ("two_periods", change(in_round(4), t=181)),
    ("two_periods", drop(**in_round(4, server=3))),
    ("two_periods", lambda events: down(35, [6, 7])(change(in_round(4), t=181)(events))),
    ("keeps_coming", change(dict(event="end"), t=300)),
    ("no_needless_abort", change(in_round(3), status="aborted", why="gave_up")),
    ("no_needless_abort", change(in_round(3), status="aborted", why="overfull", count=14)),
    ("no_needless_abort", change(in_round(3), status="aborted", why="too_few", participants=4)),
    ("no_needless_abort", factored(OVERFULL, spam(3, 30), spam(3, 1))),
    ("nobody_shut_out", THIN),
    ("nobody_shut_out", both(THIN, down(70, [1, 2, 3]), down(80, [1, 2, 3], state="off"))),
    ("nobody_shut_out", both(THIN, down(35, [7], "lie"), down(61, [1]), down(62, [1], state="off"), down(80, [2]))),
    ("nobody_shut_out", spam(3, 1)),
    ("eras", change(in_round(3), status="aborted", why="opening")),
    ("no_early_word", change(dict(event="published", post=1), t=50)),
    ("same_for_all", change(in_round(4, server=7), capacity=20)),
    ("stalls", down(100, [1, 2, 3])),
    ("crowd", change(in_round(3), participants=4)),
    ("sorted_posts", change(in_round(3), posts=["b", "a"])),
    ("patient_retry", change(dict(event="retry"), t=50)),
    ("patient_retry", change(dict(event="published", post=2), round=3)),
    ("convicts", change(in_round(2), excluded=[])),
    ("stays_out", add(event="attack", t=100, client=11, round=4, kind="garbage", admitted=True)),
    ("stays_out", change(in_round(4), participants=11)),
    ("spares_the_honest", change(in_round(3), excluded=[5])),
    ("all_was_played", drop(event="attack")),
]


def broken(events):
    return {name for name, _ in check.check(check.History(WORKLOAD, events))}


class Rules(unittest.TestCase):
    def test_a_sound_history_passes(self):
        self.assertEqual(broken(sound()), set())
        self.assertEqual(broken(factored()(sound())), set())
        self.assertEqual(broken(factored(OVERFULL, spam(3, 31))(sound())), set())

    def test_only_a_liar_that_is_needed_excuses_a_thin_round(self):
        self.assertNotIn("nobody_shut_out", broken(both(THIN, down(35, [7], "censor"), down(70, [1, 2]))(sound())))

    def test_dropouts_excuse_no_more_than_their_number(self):
        for dropped, lacking in (0, 1), (1, 0):
            h = check.History(WORKLOAD | {"dropout": 0.1}, THIN(sound()), {3: dropped})
            self.assertEqual(h.lacking(h.rounds[3]), lacking)

    def test_each_doctoring_is_caught(self):
        for i, (name, doctor) in enumerate(DOCTORED):
            with self.subTest(i=i):
                self.assertIn(name, broken(doctor(sound())))

    def test_no_rule_is_left_out(self):
        self.assertEqual({name for name, _ in DOCTORED}, {f.__name__ for f in check.RULES})


if __name__ == "__main__":
    unittest.main()

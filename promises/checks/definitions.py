"""Promise 3, and what else CREATE and DROP promise."""

import math
from itertools import pairwise

from ..queries import QUERIES
from .evidence import describe, unless


def _stamps(evidence):
    """For each acknowledged request: when it was first sent, when it was acknowledged, and its `accepted_at`."""
    return [(min(a.sent for a in r.attempts), r.acks[0].got, r.acks[0].body["accepted_at"]) for r in evidence.acked]


def queries_see_later_records(evidence):
    stamps = _stamps(evidence)
    for life in evidence.events["life"]:
        first = min((at for sent, _, at in stamps if sent > life.got), default=math.inf)
        yield unless(first >= life.starts_at, lambda: f"a record sent after {life} was stamped {first}")


def drops_come_after_earlier_records(evidence):
    stamps = _stamps(evidence)
    for drop in evidence.events["drop"]:
        last = max((at for _, got, at in stamps if got < drop.sent), default=0)
        yield unless(last < drop.ends_at, lambda: f"a record acknowledged before {drop} was stamped {last}")


def a_new_life_follows_the_old(evidence):
    for lives in evidence.lives.values():
        for old, new in pairwise(lives):
            yield unless(old.starts_at < new.starts_at and old.ends_at <= new.starts_at, lambda: f"{new} follows {old}")


def handovers_come_when_due(evidence):
    """At the first end that both share after which the new one's next window is whole, even in an outage."""
    templates = {name: lives[0].template for name, lives in evidence.lives.items()}
    for new in evidence.events["replacement"]:
        leaving, coming = QUERIES[templates[new.name]], QUERIES[new.template]
        templates[new.name] = new.template
        earliest = new.starts_at + coming.size - coming.slide
        due = earliest + -earliest % math.lcm(leaving.slide, coming.slide)
        yield unless(new.handover == due <= new.done, lambda: f"{new} was due to take over at {due}")


def no_404_after_create(evidence):
    yield from evidence.probes("no_404_after_create")
    for subscription in evidence.events["subscription"]:
        yield unless(subscription.status != 404, lambda: f"{describe(subscription)} got {subscription.error}")


def repeats_get_the_first_result(evidence):
    return evidence.probes("repeated_statements")


def names_in_use_get_409(evidence):
    return evidence.probes("names_in_use")


def statements_apply_all_or_none(evidence):
    return evidence.probes("all_or_none")


def tables_show_acknowledged_changes(evidence):
    return evidence.probes("tables")


def added_columns_work_at_once(evidence):
    return evidence.probes("added_columns")


def dropped_streams_are_gone(evidence):
    return evidence.probes("dropped_streams")


def show_is_up_to_date(evidence):
    return evidence.probes("show")


CHECKS = [
    queries_see_later_records,
    drops_come_after_earlier_records,
    a_new_life_follows_the_old,
    handovers_come_when_due,
    no_404_after_create,
    repeats_get_the_first_result,
    names_in_use_get_409,
    statements_apply_all_or_none,
    tables_show_acknowledged_changes,
    added_columns_work_at_once,
    dropped_streams_are_gone,
    show_is_up_to_date,
]

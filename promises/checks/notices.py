"""Promise 10: a row that a query matches counts in its windows, or that query's subscribers are told."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cache

from .. import layers, serial
from ..queries import QUERIES
from ..serial import end_after
from ..workload import table_of
from .evidence import describe, exactly, unless
from .results import cursors_of
from .stories import layer_of, rows_of, watermark_at
from .ticks import overlapping
from .timing import each_may_have_stalled, marked_extents

# The most that a layer's results may be behind its stream's watermark when a reader joins it.
_TRAIL_MS = 5000
# By clock, the steps of `accepted_at` in which a query on whole seconds adds up the rows that it leaves out.
_STEP_MS = {"live": 1000, "history": 200}


def _is(cause, line):
    return line.get("short", {}).get("cause") == cause


def late_notices_equal_the_serial_run(evidence):
    """So none lacks a row, and each is the same on every node."""
    for line in evidence.lines:
        if _is("late", line):
            wanted = evidence.late_notices(line["query"]).get(line["at"])
            yield unless(exactly(line["short"]) == exactly(wanted), lambda: f"got {line}, wanted {wanted}")


def late_rows_are_told(evidence):
    """The results lack just the rows that the serial run leaves out, so this leaves no row unaccounted for."""
    heard = {(line["query"], line["at"]) for line in evidence.lines if _is("late", line)}
    for name in list(evidence.lives):
        for at, notice in evidence.late_notices(name).items():
            yield unless((name, at) in heard, lambda: f"nobody was told of {notice} for {name} at {at}")


def late_notices_come_once(evidence):
    """From its position to the furthest that it is given, a subscriber gets each one, in order.

    So one that resumes from a whole cursor gets each exactly once.
    """
    for subscription in evidence.subscriptions:
        lines = [line for _, line in evidence.lines_of(subscription)]
        for name in subscription.cursors:
            notices = evidence.late_notices(name)
            got, reached, is_in_order = _follow_notices(name, lines)
            if notices or got:
                position = _position(subscription, name)
                if position is None:
                    due = [at for at in notices if at in got or _concerns(evidence, subscription, name, at)]
                else:
                    due = [at for at in notices if at > position]
                due = [at for at in due if at <= reached]
                yield unless(
                    is_in_order and got == due,
                    lambda: f"{describe(subscription)}, {name} from {position} to {reached}: got {got}, wanted {due}",
                )


def _follow_notices(name, lines):
    """The `at` of each, the position that the lines lead to, and whether each came before a position passed it."""
    got, reached, is_in_order = [], 0, True
    for line in lines:
        if "progress" in line:
            reached = max(reached, _position_in(line, name))
        elif line.get("query") == name and _is("late", line):
            is_in_order = is_in_order and line["at"] > reached
            got.append(line["at"])
            reached = max(reached, line["at"])
        elif line.get("query") == name:
            reached = max(reached, line.get("ends_at", 0))
    return got, reached, is_in_order


def _position_in(line, name):
    return max(line.get("notice_progress", 0), line.get("notices_after", {}).get(name, 0))


def _position(subscription, name):
    """None if the subscriber starts from now, or has only an `after`."""
    return subscription.rest.get(name, {}).get("notices_after", 0 if subscription.cursors[name] == 0 else None)


def _concerns(evidence, subscription, name, at):
    """A bare cursor is owed the notices from where it closed, and the earlier ones that reach a window to come."""
    after = cursors_of(evidence, subscription)[name]
    life = next(life for life in evidence.lives[name] if at <= life.ends_at)
    query = QUERIES[life.template]
    next_end = end_after(after, query.slide, query.offset)
    if next_end > life.last_end:
        return False
    has_closed = life.stream == evidence.run.stream and evidence.own_time(life, at - 1) > after
    return has_closed or evidence.late_notices(name)[at]["to"] > next_end - query.size


def late_rows_are_told_in_every_layer(evidence):
    """Each once, to a subscriber who hops between nodes and to one who starts afresh."""
    for story in evidence.events["story"]:
        rows = rows_of(story)
        for row in rows if story.clock != "arrival" else ():
            yield unless(("attempts" in row) == (row["ts"] < row["watermark"]), lambda: f"an ack was wrong about {row}")
        for reading in story.readings:
            for name in [*layers.on_clock(story.clock), "newcomer"]:
                lines = [line for line in reading if line.get("query") == story.prefix + name]
                got = [(line["at"], line["short"]) for line in lines if _is("late", line)]
                ends_at = next((line["ends_at"] for line in lines if "ends_at" in line), math.inf)
                allowed = _notices_of_layer(story, name, rows, ends_at, lines)
                wanted = got if got in allowed else allowed[0]
                yield unless(
                    exactly(got) == exactly(wanted),
                    lambda: f"{story.prefix}{name} on {story.clock}: got {[n for n in got if n not in wanted]},"
                    f" wanted {[n for n in wanted if n not in got]}, {len(got)} notices for {len(wanted)}",
                )


def _notices_of_layer(story, name, rows, ends_at, lines):
    """The lists that it may give. Only the newcomer has several, since how far its input had come is known only within bounds."""
    layer = layer_of(story, name)
    missed = [row for row in rows if layers.source_of(layer).leaves_out(row)]
    reach = layers.last_end_holding if name == "newcomer" else layers.end_of_notice
    spans = [(row["accepted_at"], layers.source_of(layer).earliest(row["ts"]), reach(layer, row["ts"])) for row in missed]
    onward = {"onward": True} if layers.reaches_onward(layer) else {}
    notices = {at: notice | onward for at, notice in serial.notices(spans, ends_at).items()}
    if name != "newcomer" or not notices:
        return [list(notices.items())]
    starts_at = story.newcomer_starts_at
    ends = (line["window_end"] - 1 for line in lines if "window_end" in line)
    latest = min([watermark_at(story, starts_at), *ends])
    earlier = (span for span in spans if end_after(span[0], 1000) <= starts_at)
    steps = [step | onward for step in serial.notices(earlier, math.inf, _STEP_MS[story.clock]).values()]
    bounds = {latest, *(step["to"] - 1 for step in steps if latest - _TRAIL_MS < step["to"] <= latest)}
    return [
        _with_earlier_rows(notices, starts_at, ends_at, [step for step in steps if step["to"] > passed])
        for passed in sorted(bounds, reverse=True)
    ]


def _with_earlier_rows(notices, starts_at, ends_at, steps):
    """A new reader's first notice also has the earlier steps that reach the windows which its input had yet to pass."""
    first_at = min(end_after(starts_at, 1000), ends_at)
    first = steps + [notice for at, notice in notices.items() if starts_at < at <= first_at]
    later = [(at, notice) for at, notice in notices.items() if at > first_at]
    if not first:
        return later
    span = {"from": min(n["from"] for n in first), "to": max(n["to"] for n in first)}
    return [(first_at, first[0] | span | {"count": sum(n["count"] for n in first)}), *later]


def _names_of(subscription, line):
    return [line["query"]] if "query" in line else line.get("queries", list(subscription.cursors))


def other_notices_have_a_cause(evidence):
    """A stall must explain each second of a `delayed` one. No run loses records, so only a reused name explains a `lost` one."""
    stalled = cache(lambda start, end: each_may_have_stalled(evidence, start, end, 1000, 1000))
    told = defaultdict(set)
    for subscription in evidence.subscriptions:
        for _, number in subscription.lines:
            if _is("delayed", evidence.lines[number]):
                told[number].update(_names_of(subscription, evidence.lines[number]))
    for number, line in enumerate(evidence.lines):
        if "short" in line and not _is("late", line) and not _is("lost", line):
            names = told[number] or line.get("queries", evidence.lives)
            kept = _is("delayed", line) and stalled(_delayed_from(evidence, line, names), line["short"]["to"])
            yield unless(kept, lambda: f"{line} has no cause")
    for subscription in evidence.subscriptions:
        for _, line in evidence.lines_of(subscription):
            if _is("lost", line):
                kept = all(
                    _may_pass_over(evidence, subscription, name) or _is_withheld(evidence, name, line["short"])
                    for name in _names_of(subscription, line)
                )
                yield unless(kept, lambda: f"{describe(subscription)} from {subscription.cursors}: {line} has no cause")

    for story in evidence.events["story"]:
        for line in (line for reading in story.readings for line in reading if _is("lost", line)):
            yield f"{story.prefix}: {line} has no cause"


def _delayed_from(evidence, line, names):
    """A table's notice to a join on measured time is in stamps. So it begins at the watermark, which trailed the delay by the lag.

    It must be due to each of its names, so one that joins on `accepted_at` allows no lag.
    """

    def joins_it(life):
        return line.get("stream") == table_of(life.stream) and life.template in QUERIES and QUERIES[life.template].join

    lags = ([life.lag for life in evidence.lives[name] if joins_it(life)] for name in names)
    return min(line["short"]["from"] + min(map(max, filter(None, lags)), default=0), line["short"]["to"] - 1)


def _may_pass_over(evidence, subscription, name):
    """The cursor has no `life`, and the name has had queries on both clocks."""
    is_bare = subscription.cursors[name] and "life" not in subscription.rest.get(name, {})
    return is_bare and len({life.lag for life in evidence.lives[name]}) > 1


def _is_withheld(evidence, name, notice):
    """It spans just the windows that a life on a slower clock does not give, since the name's last life had passed them.

    Or it spans those that a hold kept open at a life's `DROP`.
    """
    for life, after, _ in evidence.expectations.definitions(name):
        query = QUERIES.get(life.template)
        if life.lag and query and query.slide:
            first = end_after(evidence.own_time(life, life.starts_at), query.slide, query.offset)
            last = end_after(after, query.slide, query.offset) - query.slide
            if first <= last and (notice["from"], notice["to"]) == (first - query.size, last):
                return True
            ends_at = getattr(life, "ends_at", math.inf)
            if ends_at < math.inf:
                first = end_after(max(after, evidence.own_time(life, ends_at)), query.slide, query.offset)
                last = end_after(ends_at - life.lag, query.slide, query.offset) - query.slide
                if first <= last and (notice["from"], notice["to"]) == (first - query.size, last):
                    return True
    return False


def marked_windows_are_told(evidence):
    """A window on `accepted_at` that encloses a marked one, or overlaps an outage, has a line or is in a notice.

    Either comes before the `progress` that passes the window.
    """
    extents = sorted(marked_extents(evidence).get(evidence.run.stream, ()))
    marked_windows = cache(lambda name: _marked_windows(evidence, name, extents))
    for subscription in (s for s in evidence.subscriptions if s.purpose not in ("SELECT", "kafka out")):
        passed = cursors_of(evidence, subscription)
        given, told = set(), defaultdict(list)
        for _, line in evidence.lines_of(subscription):
            if "window_end" in line:
                given.add((line["query"], line["window_end"]))
            elif _is("delayed", line):
                for name in _names_of(subscription, line):
                    told[name].append((line["short"]["from"], line["short"]["to"]))
            elif "progress" in line:
                for name, after in passed.items():
                    ends, starts = marked_windows(name)
                    for place in range(bisect_right(ends, after), bisect_right(ends, line["progress"])):
                        start, end = starts[place], ends[place]
                        kept = (name, end) in given or overlapping(told[name], start, end)
                        yield unless(kept, lambda: f"{describe(subscription)} was not told of {name} at {end}")
                    passed[name] = max(after, line["progress"])


def _marked_windows(evidence, name, extents):
    """Their ends, and the starts of the parts that the query saw. Alarms have `alarms_tell_of_marked_windows`."""
    windows = {}
    for life, after, through in evidence.expectations.definitions(name):
        query = QUERIES.get(life.template)
        if query and query.slide and query.clock == "accepted_at" and life.stream == evidence.run.stream:
            after = max(after, life.starts_at)
            through = min(through, max((end for _, end in extents + evidence.ticks.outages), default=0) + query.size)
            for end in range(end_after(after, query.slide, query.offset), through + 1, query.slide):
                start = max(end - query.size, life.starts_at)
                inside = extents[bisect_left(extents, (start,)) : bisect_left(extents, (end,))]
                if any(inner <= end for _, inner in inside) or overlapping(evidence.ticks.outages, start, end):
                    windows[end] = start
    return sorted(windows), [windows[end] for end in sorted(windows)]


def lives_are_starts(evidence):
    """Each `life` that a subscriber is given is the `starts_at` of the definition whose lines follow."""
    definitions = cache(lambda name: list(evidence.expectations.definitions(name)))
    for subscription in evidence.subscriptions:
        lives = {}
        for _, line in evidence.lines_of(subscription):
            lives |= line.get("lives", {})
            if "window_end" in line and line["query"] in lives:
                name, end = line["query"], line["window_end"]
                wanted = next((life.starts_at for life, _, through in definitions(name) if end <= through), None)
                yield unless(lives[name] == wanted, lambda: f"{describe(subscription)}: {name} at {end} is of {wanted}")


CHECKS = [
    late_notices_equal_the_serial_run,
    late_rows_are_told,
    late_notices_come_once,
    late_rows_are_told_in_every_layer,
    other_notices_have_a_cause,
    marked_windows_are_told,
    lives_are_starts,
]

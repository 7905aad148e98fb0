"""Queries over queries, SELECT, the handling of alarms, and long requests."""

from collections import defaultdict
from functools import cache

from .. import crowd, layers
from .evidence import exactly, unless
from .holds import held_clock
from .ticks import overlapping
from .timing import NOTICE_MS

# A call that fails this soon found no process at the port.
_REFUSED_WITHIN_MS = 100


def _by_query(story, reading):
    lines = defaultdict(list)
    for line in reading:
        if not {"ends_at", "lost", "short"} & line.keys() and line.get("window_end", 0) <= story.until:
            lines[line["query"].removeprefix(story.prefix)].append(line)
    return lines


def layer_of(story, query):
    """The newcomer gives the rows of the layer that it copies."""
    name = query.removeprefix(story.prefix)
    return story.copied if name == "newcomer" else name


def _marked(lines, mark):
    return {line["window_end"] for line in lines if line.get(mark)}


def rows_of(story):
    """In the order of the log. On measured time, each has the watermark that it met."""
    rows = sorted(story.rows + story.late, key=lambda row: row["accepted_at"])
    if story.clock == "arrival":
        return rows
    return [row | {"watermark": watermark_at(story, row["accepted_at"])} for row in rows]


def watermark_at(story, time):
    if story.clock == "live":
        return held_clock([(hold["from"], hold["until"]) for hold in story.holds], time) - layers.DELAY_MS
    return max((row["ts"] for row in story.rows + story.late if row["accepted_at"] < time), default=0) - layers.DELAY_MS


@cache
def _serial_runs(evidence):
    """Each story with its results."""
    return [(story, layers.serial_run(story.clock, rows_of(story))) for story in evidence.events["story"]]


def _compare(what, lines, results, until):
    got = [(line.get("window_end"), line.get("rows", line)) for line in lines]
    wanted = [(end, rows) for end, rows in results.items() if end <= until]
    for one, other in zip([*got, "no more"], [*wanted, "no more"]):
        if exactly(one) != exactly(other):
            yield f"{what}: got {one}, wanted {other}"
            return
        yield None


def layers_equal_the_serial_run(evidence):
    """For a subscriber who hops between nodes all along, and for one who starts afresh at the end."""
    for story, results in _serial_runs(evidence):
        for reading in story.readings:
            lines = _by_query(story, reading)
            for name in results:
                yield from _compare(f"{story.prefix}{name} on {story.clock}", lines[name], results[name], story.until)


def crowds_equal_the_serial_run(evidence):
    for sent in evidence.events["crowd"]:
        lines = _by_query(sent, sent.lines)
        for name, results in crowd.serial_run().items():
            yield from _compare(sent.prefix + name, lines[name], results, sent.until)


def a_new_reader_sees_later_windows(evidence):
    for story, results in _serial_runs(evidence):
        for reading in story.readings:
            lines = _by_query(story, reading)["newcomer"]
            first = min([story.joined_at + 1, *(line["window_end"] for line in lines if "rows" in line)])
            later = {end: rows for end, rows in results[story.copied].items() if end >= first}
            yield from _compare(f"{story.prefix}newcomer on {story.copied}", lines, later, story.until)


def marks_reach_readers(evidence):
    """History has only the marks of its counters, and every node gives the same."""
    for story in evidence.events["story"]:
        rows = rows_of(story)
        lines, again = (_by_query(story, reading) for reading in story.readings)
        for name, layer in layers.on_clock(story.clock).items():
            for mark in ("gap", "partial"):
                what, marked = f"{mark} in {story.prefix}{name} on {story.clock}", _marked(lines[name], mark)
                yield unless(marked == _marked(again[name], mark), lambda: f"{what} came both ways")
                doubtful = layers.doubtful_ends(name, rows) if mark == "gap" else set()
                due = {end for end in doubtful if end <= story.until}
                is_right = marked == due if story.clock == "history" else marked >= due
                yield unless(is_right, lambda: f"{what} at {marked}, with doubtful steps at {due}")
                below = set().union(*(_marked(lines[source], mark) for source in layer.inputs))
                for end in (line.get("window_end", 0) for line in lines[name]):
                    if any(end - layer.size < other <= end for other in below):
                        yield unless(end in marked, lambda: f"{what} is missing at {end}")


def our_delays_mark_every_layer(evidence):
    """An outage does on `accepted_at`. On live measured time, so does a row that was sent on time to a serving node and is left out."""
    for story in evidence.events["story"]:
        late = (row for row in rows_of(story) if "attempts" in row)
        missed = [row for row in late if any(_is_owed_a_mark(evidence, row, each) for each in row["attempts"])]
        for line in story.readings[0]:
            if "window_end" in line and line["query"] != story.prefix + "high":
                source = layers.source_of(layer_of(story, line["query"]))
                moments = [(row["ts"], row["ts"] + 1, row["attempts"]) for row in missed if source.leaves_out(row)]
                spoiled = {"arrival": evidence.ticks.outages, "live": moments, "history": []}
                start = max(line["window_start"], story.starts_at)
                if causes := overlapping(spoiled[story.clock], start, line["window_end"]):
                    yield unless(
                        "gap" in line, lambda: f"{line['query']} at {line['window_end']} is not marked: {causes}"
                    )


def _is_owed_a_mark(evidence, row, attempt):
    """A node serves a producer whose request it took or refused, until it is gone and the producer is on time elsewhere.

    At any other node the row is owed only its notice, which `late_rows_are_told_in_every_layer` demands.
    """
    served_at = attempt.get("served_at", 0)
    if attempt["sent"] - row["ts"] > layers.DELAY_MS - NOTICE_MS or served_at is None:
        return False
    return not any(
        pulse.node == attempt.get("node") and pulse.status == 0 and pulse.got - pulse.sent < _REFUSED_WITHIN_MS
        for pulse in evidence.events["pulse"]
        if served_at < pulse.sent and pulse.got < attempt.get("on_time_through", 0)
    )


def selects_equal_the_serial_run(evidence):
    for story, results in _serial_runs(evidence):
        for read in story.reads:
            wanted = layers.read(read["text"], results[read["query"]], read["through"])
            yield unless(exactly(read["rows"]) == exactly(wanted), lambda: f"{story.prefix}: {read}, wanted {wanted}")


def latest_rows_reflect_every_ack(evidence):
    return evidence.probes("latest_rows")


def cascades_drop_just_the_readers(evidence):
    return evidence.probes("cascades")


def catalogs_are_up_to_date(evidence):
    return evidence.probes("catalogs")


def long_requests_apply_all_or_none(evidence):
    return evidence.probes("long_requests")


class _HandledAlarm:
    def __init__(self, limit):
        self._limit = limit
        self._raised = {}
        self._acknowledged = set()
        self._shelved = set()
        self.changes = []

    def take(self, verb, key, value):
        chosen = {raised for raised in self._raised if raised <= key}
        if verb == "REPLACE":
            self._limit = value
        elif verb == "ACKNOWLEDGE":
            self._acknowledged |= chosen
        elif verb == "SHELVE":
            self._shelved = self._shelved | chosen if value % 2 else {each for each in self._shelved if each > key}
        elif verb == "CLEAR":
            for cleared in sorted(chosen):
                self._clear(cleared, None)
        elif value > self._limit and key not in self._raised:
            self._raised[key] = value
            self.changes.append((key, "raised", value))
        elif value <= self._limit and key in self._raised:
            self._clear(key, value)

    def _clear(self, key, value):
        del self._raised[key]
        self._acknowledged.discard(key)
        self.changes.append((key, "cleared", value))

    def raised(self):
        return [(key, v, key in self._acknowledged, key in self._shelved) for key, v in sorted(self._raised.items())]


def handled_alarms_equal_the_serial_run(evidence):
    for handling in evidence.events["handling"]:
        alarm = _HandledAlarm(handling.limit)
        for number, step in enumerate(handling.steps):
            alarm.take(step["verb"], step["key"], step["value"])
            if "raised" in step:
                got = [
                    (r["k"], r["v"], bool(r.get("_acknowledged_at")), bool(r.get("_shelved_until")))
                    for r in step["raised"]
                ]
                yield unless(
                    got == alarm.raised(), lambda: f"{handling.name}, step {number}: {step}, wanted {alarm.raised()}"
                )
        got = [(row["k"], row["alarm"], row["v"]) for row in handling.changes]
        yield unless(got == alarm.changes, lambda: f"{handling.name} gave {got}, wanted {alarm.changes}")


CHECKS = [
    layers_equal_the_serial_run,
    crowds_equal_the_serial_run,
    a_new_reader_sees_later_windows,
    marks_reach_readers,
    our_delays_mark_every_layer,
    selects_equal_the_serial_run,
    latest_rows_reflect_every_ack,
    cascades_drop_just_the_readers,
    catalogs_are_up_to_date,
    long_requests_apply_all_or_none,
    handled_alarms_equal_the_serial_run,
]

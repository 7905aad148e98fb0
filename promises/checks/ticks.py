"""What clients can know of the ticks: the times of some, and so where there may have been gaps."""

import math
from bisect import bisect_right
from itertools import groupby, pairwise

GAP_MS = 1000
_STEP_MS = 100

# A node may vote a little before it answers clients, and its clock may differ from ours.
_MARGIN_MS = 500

# A leader that cannot commit goes on making ticks for 100 ms, up to 50 ms apart, and its clock may differ from ours.
_LAST_TICKS_MS = 160


class Ticks:
    """`quiet` lists the stretches in which a gap may lie, and `stopped` those that must be inside one.

    In one of `elections`, a new leader may have been unable to account for the time, which marks windows too.
    Every window on `accepted_at` that overlaps one of `outages` must be marked.
    """

    def __init__(self, events, logs):
        times = {entry[1] + 1 for log in logs.values() for entry in log}
        times |= {attempt.body["accepted_at"] + 1 for attempt in events["attempt"] if attempt.status == 200}
        times |= {clock.time for clock in events["clock"]} | {life.starts_at for life in events["life"]}
        self._times = [*sorted(times), math.inf]
        self.quiet = [(start, end) for start, end in pairwise(self._times) if end - start > GAP_MS]
        clocks = pairwise(sorted(events["clock"], key=lambda clock: (clock.time, clock.term)))
        # A status shows a new term before that term's first tick.
        changes = [(old.time, self.next_after(new.time)) for old, new in clocks if old.term != new.term]
        self.elections = [
            (start, end)
            for start, end in pairwise(self._times)
            if _STEP_MS < end - start <= GAP_MS and overlapping(changes, start, end)
        ]
        self.stopped = [
            (start, end)
            for outage in _outages(events)
            for stretch in self.quiet
            if (end := min(outage[1], stretch[1])) - (start := max(outage[0], stretch[0])) > GAP_MS
        ]
        self.outages = [(outage.began + _LAST_TICKS_MS, outage.ended) for outage in events["outage"]]
        # The rows that an outage held up land after it, so its end needs no margin.
        self.outages += [(start, end + _MARGIN_MS) for start, end in self.stopped]

    def next_after(self, time):
        return self._times[bisect_right(self._times, time)] if time < math.inf else time

    def any_in(self, start, end):
        return self.next_after(start - 1) < end

    def deadlines(self, since, hold):
        """The earliest and the latest time at which a timer may run out, given that it stands still in gaps."""
        return _deadline(since, hold, self.stopped), _deadline(since, hold, self.quiet)


def overlapping(stretches, start, end):
    return [stretch for stretch in stretches if stretch[0] < end and start < stretch[1]]


def _deadline(since, hold, stretches):
    deadline = since + hold
    for start, end in stretches:
        if since < end and start <= deadline:
            deadline += end - max(start, since)
    return deadline


def _outages(events):
    """The times in which too few nodes answered at all for a tick to be agreed."""
    urls = events["run"][0].urls
    edges = []
    for url in urls:
        for answered, pulses in groupby((p for p in events["pulse"] if p.node == url), lambda p: p.status != 0):
            pulses = list(pulses)
            if not answered:
                edges += [(pulses[0].sent, 1), (pulses[-1].got, -1)]
    needed = max(1, len(urls) - 1)
    down = 0
    for time, step in sorted(edges):
        down += step
        if step > 0 and down == needed:
            start = time
        elif step < 0 and down == needed - 1:
            yield start + _MARGIN_MS, time - _MARGIN_MS

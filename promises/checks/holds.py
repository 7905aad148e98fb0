"""When the live stream's watermark waited for rows that the cluster held up."""

BOUND_MS = 20_000
# The most that retries are given after the bound.
RETRIES_MS = 8_500
# Signs that are closer together belong to one stall.
_GRACE_MS = 3_500
_LONGEST_BACKLOG_MS = 600_000
_SILENCE_MS = 15_000
_SLOW_MS = 500
# A stall of half a second delays some pulse by at least this.
_NOTICED_MS = 200
# The longest that windows stay open while a stall is told from a hiccup.
_DOUBT_MS = 530
# The longest between two pulses of one node.
_PULSE_GAP_MS = 300


def _joined(spans):
    """Signs belong to one stall while the retries of the last may still be coming."""
    stalls = []
    for start, end in sorted(spans):
        if stalls and start <= stalls[-1][1] + _GRACE_MS:
            stalls[-1][1] = max(stalls[-1][1], end)
        else:
            stalls.append([start, end])
    return [(first, last) for first, last in stalls if last - first > _GRACE_MS / 2]


def _backlog(first, last, begin, until):
    """From when to when one may land, given a run of delays and a hold in it.

    A stall is over when its hold is, though clients may still see hiccups. Only a hold that passed its bound ends sooner.
    """
    ended = last if until - begin > BOUND_MS else min(last, until)
    return min(last, until), ended + min(ended - first, _LONGEST_BACKLOG_MS)


def _awaited(attempts, signs):
    """The producers end together. If that is during a stall or just after one, the stream waits for them until they count as silent."""
    ended = max((attempt.got for attempt in attempts), default=0)
    return [(ended, ended + _SILENCE_MS)] if any(sent < ended < got + RETRIES_MS for sent, got in signs) else []


def held_clock(spans, time):
    """What a watermark with these holds trails at this time of the log."""
    return next((start for start, until in spans if start <= time < until), time)


class Holds:
    def __init__(self, events):
        told = (hold for answer in events["holds"] for line in answer.body.get("lines", []) for hold in line["holds"])
        self.spans = sorted(dict(sorted((hold["from"], hold["until"]) for hold in told)).items())
        self._signs = [(p.sent, p.got) for p in events["pulse"] if p.status != 200 or p.got - p.sent > _SLOW_MS]
        self._signs += [
            (a.sent, a.got) for a in events["attempt"] if a.status in (0, 429, 503) or a.got - a.sent > _SLOW_MS
        ]
        calls = [*events["pulse"], *events["attempt"]]
        waits = [(call.sent, call.got) for call in calls if call.got - call.sent > _NOTICED_MS]
        self._delays = self._signs + waits
        self._backlogs = [
            _backlog(first, last, begin, until)
            for first, last in _joined(self._delays)
            for begin, until in self.spans
            if begin < last and first < until
        ]
        self._signs += _awaited(events["attempt"], self._signs)
        self._delays += _awaited(events["attempt"], self._delays)
        self._silences = waits + [(call.sent, call.got) for call in calls if call.status == 0]
        self._ahead = [c.time for c in events["clock"] if any("ahead of the voters' clocks" in p for p in c.problems)]

    def clock(self, time):
        return held_clock(self.spans, time)

    def covers(self, time):
        return any(start <= time < until for start, until in self.spans)

    def may_have_stalled(self, start, end):
        """A hold overlaps the span, and some client was kept waiting or refused in it or just before."""
        held = any(begin < end and start < until for begin, until in self.spans)
        return held and any(sent < end + _SLOW_MS and start < got + RETRIES_MS for sent, got in self._delays)

    def may_have_had_a_backlog(self, start, end):
        """A stall's marks go on for as long again as clients were kept waiting or refused, if a hold shows that it was one."""
        return any(last < end and start < landed + RETRIES_MS for last, landed in self._backlogs)

    def may_have_begun_to_stall(self, end, elections=()):
        """A hold is listed only once a stall is known, and marks reach back to its start. A client must have met it by then.

        A new leader counts a silence from its own first tick, so the doubt of a time in an election runs from that one's end.
        """
        led_from = next((until for start, until in elections if start <= end < until), end)
        held = any(end <= begin < led_from + _DOUBT_MS for begin, _ in self.spans)
        return held and any(sent < end + _PULSE_GAP_MS and end <= got for sent, got in self._silences)

    def may_not_have_waited(self, start, end):
        """The log's time was ahead of the clocks, or a hold had passed its bound and clients still saw trouble."""
        if any(start - RETRIES_MS < time < end + RETRIES_MS for time in self._ahead):
            return True
        passed = any(begin < end and until - begin > BOUND_MS for begin, until in self.spans)
        return passed and any(sent < end + RETRIES_MS and start < got + RETRIES_MS for sent, got in self._signs)

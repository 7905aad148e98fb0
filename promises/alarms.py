"""The alarms of a run, each as SQL and as a serial run.

The log does not show every tick, and timers stand still between ticks that are far apart. So a serial run asks its
`witness` when a timer ran out, in which line that was told, and whether a window was distorted.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

_KEYS = "small BETWEEN -20 AND 20"


def _has_key(row):
    return row["small"] is not None and -20 <= row["small"] <= 20


def _change(alarm, key, word, at, since, **reported):
    return {alarm.key: key, "alarm": word, "at": at, "since": since} | reported


class _Lines:
    """Orders a line's changes: first those that records make, by offset, then those of timers, by time and key."""

    def __init__(self, witness):
        self._witness = witness
        self._changes = defaultdict(list)

    def by_record(self, row, change):
        self._changes[row["accepted_at"] + 1].append(((0, row["offset"]), change))

    def by_timer(self, key, change, next_row):
        end = self._witness.line_of(key, change["since"], change["at"])
        if next_row and end > next_row["accepted_at"]:
            self.by_record(next_row, change)
        elif end < math.inf:
            self._changes[end].append(((1, change["at"], key), change))

    def by_end(self):
        return {
            end: {
                "window_start": end - 1,
                "window_end": end,
                "rows": [c for _, c in sorted(changes, key=lambda c: c[0])],
            }
            for end, changes in sorted(self._changes.items())
        }


def _by_key(rows):
    """Gives each key with its rows, which end with None."""
    groups = defaultdict(list)
    for row in filter(_has_key, rows):
        groups[row["small"]].append(row)
    return [(key, [*group, None]) for key, group in groups.items()]


def _time(row):
    return row["accepted_at"] if row else math.inf


@dataclass(frozen=True)
class Band:
    """Raises at once, and clears only well below where it raised."""

    key = "small"
    size = 1

    def create(self, name, stream):
        return (
            f"CREATE ALARM {name} ON {stream} PER small TIMED BY accepted_at WHERE {_KEYS}"
            " RAISE WHEN kw > 1000 CLEAR WHEN kw < -1000"
        )

    def lines(self, rows, starts_at, witness):
        lines = _Lines(witness)
        raised = defaultdict(bool)
        for row in filter(_has_key, rows):
            key, kw, at = row["small"], row["kw"], row["accepted_at"]
            if kw is not None and (kw < -1000 if raised[key] else kw > 1000):
                raised[key] = not raised[key]
                lines.by_record(row, _change(self, key, "raised" if raised[key] else "cleared", at, at, kw=kw))
        return lines.by_end()


@dataclass(frozen=True)
class Held:
    """Raises once `flag` has stayed TRUE for a while."""

    hold: int
    key = "small"
    size = 1

    def create(self, name, stream):
        return (
            f"CREATE ALARM {name} ON {stream} PER small TIMED BY accepted_at WHERE {_KEYS}"
            f" RAISE WHEN flag FOR INTERVAL '{self.hold} ms' REPORT request"
        )

    def lines(self, rows, starts_at, witness):
        return self._run(rows, witness)[0].by_end()

    def broken_holds(self, rows, witness):
        """By the end of the line whose records broke them, when each began."""
        return self._run(rows, witness)[1]

    def _run(self, rows, witness):
        lines, broken = _Lines(witness), defaultdict(list)
        for key, group in _by_key(rows):
            is_raised, since, latest = False, None, None
            for row in group:
                if since is not None and (at := witness.deadline(key, since, self.hold)) < _time(row):
                    lines.by_timer(key, _change(self, key, "raised", at, since, request=latest), row)
                    is_raised, since = True, None
                if row is None or not row["flag"]:
                    if row and since is not None:
                        broken[_time(row) + 1].append(since)
                    since = None
                elif not is_raised:
                    since, latest = since or _time(row), row["request"]
                    if witness.deadline(key, since, self.hold) == _time(row):
                        lines.by_record(row, _change(self, key, "raised", _time(row), since, request=latest))
                        is_raised, since = True, None
                if row and is_raised and row["flag"] is False:
                    lines.by_record(row, _change(self, key, "cleared", _time(row), _time(row), request=row["request"]))
                    is_raised = False
        return lines, broken


@dataclass(frozen=True)
class Silent:
    hold: int
    key = "small"
    size = 1

    def create(self, name, stream):
        return (
            f"CREATE ALARM {name} ON {stream} PER small WHERE {_KEYS} RAISE WHEN SILENT FOR INTERVAL '{self.hold} ms'"
        )

    def lines(self, rows, starts_at, witness):
        lines = _Lines(witness)
        for key, group in _by_key(rows):
            for heard, row in zip(map(_time, group), group[1:]):
                if (at := witness.deadline(key, heard, self.hold)) < _time(row):
                    lines.by_timer(key, _change(self, key, "raised", at, heard), row)
                    if row:
                        lines.by_record(row, _change(self, key, "cleared", _time(row), heard))
        return lines.by_end()


@dataclass(frozen=True)
class OnWindows:
    """Raises and clears on each second's sum. Missing rows are presumed not to undo either, but rows from before the window may."""

    key = "small"
    size = 1000

    def create(self, name, stream):
        return (
            f"CREATE ALARM {name} ON TUMBLE({stream}, accepted_at, INTERVAL '1' SECOND) PER small WHERE {_KEYS}"
            " RAISE WHEN total > 1000 CLEAR WHEN total < -1000 REPORT SUM(kw) AS total"
        )

    def lines(self, rows, starts_at, witness):
        readings = defaultdict(lambda: defaultdict(list))
        for row in filter(_has_key, rows):
            if row["kw"] is not None:
                readings[(row["accepted_at"] // self.size + 1) * self.size][row["small"]].append(row["kw"])
        lines = {}
        raised = defaultdict(bool)
        for end, groups in readings.items():
            start = end - self.size
            for key in sorted(groups) if not witness.began_in_gap(start, end) else ():
                total = math.fsum(groups[key])
                if total < -1000 if raised[key] else total > 1000:
                    raised[key] = not raised[key]
                    line = lines.setdefault(end, {"window_start": start, "window_end": end, "rows": []})
                    line |= {"partial": True} if start < starts_at else {}
                    line["rows"].append(
                        _change(self, key, "raised" if raised[key] else "cleared", end, end, total=total)
                    )
        return lines


ALARMS = {"band": Band(), "held": Held(250), "silent": Silent(400), "heavy_second": OnWindows()}


def raised_at(alarm, lines, time):
    """The row that raised each key that is raised after the lines that end by `time`, in order of key."""
    latest = {row[alarm.key]: row for end, line in lines.items() if end <= time for row in line["rows"]}
    return [row for _, row in sorted(latest.items()) if row["alarm"] == "raised"]

"""The serial run: what a query must give for a log, worked out the slow and obvious way."""

import math
import statistics
from bisect import bisect_left
from collections import defaultdict
from fractions import Fraction
from operator import itemgetter

from .workload import MAX_AHEAD_MS

_OF_VALUES = {
    "MIN": min,
    "MAX": max,
    "FIRST_VALUE": itemgetter(0),
    "LAST_VALUE": itemgetter(-1),
    "MEDIAN": lambda values: float(statistics.median(values)),
    "VAR_POP": lambda values: float(statistics.pvariance(map(Fraction, values))),
}


def windows(query, log, after, through, whole_from):
    """Gives the result lines that end in `(after, through]`, less the query's name, by `window_end`.

    `log` is the rows that the query sees. Each also has `accepted_at`, `offset`, `late`, the `watermark` that it
    met and, if the table had its key, `feeder`. A window that starts before `whole_from` is partial.
    """
    rows = sorted((row for row in _matching(query, log) if not is_left_out(query, row)), key=itemgetter(query.clock))
    times = [row[query.clock] for row in rows]
    lines = {}
    for end in _ends(query, times, after, through):
        start = end - query.size
        inside = sorted(rows[bisect_left(times, start) : bisect_left(times, end)], key=itemgetter("offset"))
        result = _grouped(query, inside) if query.slide else [_project(query, row) for row in inside]
        if result:
            lines[end] = {"window_start": start, "window_end": end, "rows": result}
            if start < whole_from:
                lines[end]["partial"] = True
    return lines


def has_sound_stamp(row):
    return row["seen"] is not None and 0 <= row["seen"] <= row["accepted_at"] + MAX_AHEAD_MS


def is_left_out(query, row):
    """On measured time, a row counts if none of its windows has closed."""
    if query.clock == "accepted_at":
        return False
    return not has_sound_stamp(row) or end_after(row["seen"], query.slide, query.offset) <= row["watermark"]


def end_after(time, slide, offset=0):
    return time + slide - (time - offset) % slide


def late_notices(query, log, ends_at):
    """What the query must tell of the rows that it matches and leaves out, by `at`."""
    left_out = (row for row in _matching(query, log) if is_left_out(query, row))
    return notices(((row["accepted_at"], _measured_time(row), _measured_time(row) + 1) for row in left_out), ends_at)


def notices(misses, ends_at, step_ms=1000):
    """Each miss is a row's `accepted_at`, and the start and end of the time that it leaves short."""
    seconds = defaultdict(list)
    for accepted_at, *span in misses:
        seconds[min(end_after(accepted_at, step_ms), ends_at)].append(span)
    return {
        at: {"cause": "late", "from": min(spans)[0], "to": max(end for _, end in spans), "count": len(spans)}
        for at, spans in sorted(seconds.items())
    }


def _matching(query, log):
    for row in log:
        in_source = row["late"] or not query.only_late
        if in_source and (query.join != "JOIN" or "feeder" in row) and query.where[1](row):
            yield {"feeder": None} | row


def _ends(query, times, after, through):
    if not query.slide or not times:
        return sorted({time + 1 for time in times if after <= time < through})
    first = end_after(max(after, times[0]), query.slide, query.offset)
    return range(first, min(through, times[-1] + query.size) + 1, query.slide)


def _project(query, row):
    return {alias: evaluate(row) for alias, (_, evaluate) in query.terms.items()}


def _measured_time(row):
    """FIRST and LAST go by this and then by offset, since every stream that is queried has a watermark on `seen`."""
    return row["accepted_at"] if row["seen"] is None else row["seen"]


def _grouped(query, rows):
    groups = defaultdict(list)
    for row in sorted(rows, key=_measured_time):
        groups[tuple(_project(query, row).values())].append(row)
    result = []
    for key in sorted(groups, key=lambda key: [(value is not None, value) for value in key]):
        row = dict(zip(query.terms, key))
        for alias, (function, column) in query.aggregates.items():
            values = [member.get(column.removeprefix("DISTINCT "), 1) for member in groups[key]]
            values = set(values) if column.startswith("DISTINCT ") else values
            row[alias] = _aggregate(function, [value for value in values if value is not None])
        if query.having[1](row):
            result.append(row)
    return sorted(result, key=lambda row: -row["n"])[: query.top] if query.top else result


def _aggregate(function, values):
    if function == "COUNT":
        return len(values)
    if not values:
        return None
    if function in _OF_VALUES:
        return _OF_VALUES[function](values)
    total = math.fsum(values) if isinstance(values[0], float) else sum(values)
    if function == "AVG":
        return float(total) / len(values) + 0.0
    return total if isinstance(total, float) or -(2**63) <= total < 2**63 else None

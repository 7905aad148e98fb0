"""The serial run: what a query must give for a log, worked out the slow and obvious way."""

import math
from bisect import bisect_left
from collections import defaultdict


def windows(query, log, starts_at, ends_at):
    """Gives the result lines, less the query's name, by `window_end`. `log` is rows with their `accepted_at`."""
    rows = [row for row in log if starts_at <= row["accepted_at"] < ends_at and query.where[1](row)]
    times = [row["accepted_at"] for row in rows]
    slide = query.slide or 1
    lines = {}
    for end in range((starts_at // slide + 1) * slide, ends_at + 1, slide):
        start = end - query.size
        inside = rows[bisect_left(times, start) : bisect_left(times, end)]
        result = _grouped(query, inside) if query.slide else [_project(query, row) for row in inside]
        if result:
            lines[end] = {"window_start": start, "window_end": end, "rows": result}
            if start < starts_at:
                lines[end]["partial"] = True
    return lines


def _project(query, row):
    return {alias: evaluate(row) for alias, (_, evaluate) in query.terms.items()}


def _grouped(query, rows):
    groups = defaultdict(list)
    for row in rows:
        groups[tuple(_project(query, row).values())].append(row)
    result = []
    for key in sorted(groups, key=lambda key: [(value is not None, value) for value in key]):
        row = dict(zip(query.terms, key))
        for alias, (function, column) in query.aggregates.items():
            values = [member.get(column, 1) for member in groups[key]]
            row[alias] = _aggregate(function, [value for value in values if value is not None])
        if query.having[1](row):
            result.append(row)
    return result


def _aggregate(function, values):
    if function == "COUNT":
        return len(values)
    if not values:
        return None
    if function in ("MIN", "MAX"):
        return min(values) if function == "MIN" else max(values)
    total = math.fsum(values) if isinstance(values[0], float) else sum(values)
    if function == "AVG":
        return float(total) / len(values) + 0.0
    return total if isinstance(total, float) or -(2**63) <= total < 2**63 else None

"""Queries over queries, and meter arithmetic: each one's SQL beside its serial run.

Results are `{window_end: rows}`. A serial run takes `Known`, which has the records and the results of the queries above it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Callable

from .counters import Counter, total_of
from .serial import end_after

DELAY_MS = 2000
# The clause that gives a stream each clock.
CLOCKS = {
    "arrival": "",
    "live": f", WATERMARK FOR ts AS accepted_at - INTERVAL '{DELAY_MS} ms'",
    "history": f", WATERMARK FOR ts AS ts - INTERVAL '{DELAY_MS} ms'",
}
# No result ends later than this after the last record.
REACH_MS = 7000
_MEASURED = ("live", "history")
_LINE_MS = 200
_SESSION_GAP_MS = 700


@dataclass
class Known:
    """Each of `rows` has `time`, on the queries' clock."""

    rows: list
    results: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Layer:
    """In `text`, `{p}` begins each name and `{t}` is the time column. A window holds the `inputs`' windows of `size` ms.

    Its windows end every `slide` ms. If it reads the stream, it leaves out a row once the watermark has passed the row's slide.
    """

    text: str
    serial: Callable
    inputs: tuple = ()
    size: int = 1
    slide: int = 1000
    clocks: tuple = tuple(CLOCKS)

    @property
    def is_alarm(self):
        return self.text.startswith("ON ")

    @property
    def _wait_ms(self):
        """INCREASE takes the readings at a slide's end with that slide, so it waits for them."""
        return int("INCREASE" in self.text)

    def earliest(self, stamp):
        """The first time at which a row with this stamp counts."""
        return stamp - self._wait_ms if stamp % self.slide == 0 else stamp

    def leaves_out(self, row):
        return end_after(self.earliest(row["time"]), self.slide) + self._wait_ms <= row.get("watermark", 0)

    def create(self, prefix, name, clock):
        text = self.text.format(p=prefix, t="accepted_at" if clock == "arrival" else "ts")
        return f"CREATE ALARM {prefix}{name} {text}" if self.is_alarm else f"CREATE QUERY {prefix}{name} AS {text}"


def create_stream(prefix, clock):
    return f"CREATE STREAM {prefix}s (ts TIMESTAMP, feeder INT, meter INT, kw DOUBLE, reg BIGINT{CLOCKS[clock]})"


def _windows(rows, slide, size=None):
    windows = defaultdict(list)
    for row in rows:
        for end in range(row["time"] // slide * slide + slide, row["time"] + (size or slide) + 1, slide):
            windows[end].append(row)
    return windows


def _as_rows(results):
    """A window of results counts just before its end."""
    return [row | {"time": end - 1} for end in sorted(results) for row in results[end]]


def _groups(rows, keys):
    groups = defaultdict(list)
    for row in rows:
        groups[tuple(row[key] for key in keys)].append(row)
    return sorted(groups.items())


def grouped(rows, keys, **aggregates):
    return [
        dict(zip(keys, key)) | {alias: of([row[column] for row in group]) for alias, (of, column) in aggregates.items()}
        for key, group in _groups(rows, keys)
    ]


def _each(results, change):
    return {end: changed for end, rows in results.items() if (changed := change(rows))}


def _group_each(results, *keys, **aggregates):
    return _each(results, lambda rows: grouped(rows, keys, **aggregates))


def _only(results, *columns):
    return _each(results, lambda rows: [{column: row[column] for column in columns} for row in rows])


def _mean(values):
    return math.fsum(values) / len(values)


def _first(values):
    return values[0]


def _last(values):
    return values[-1]


def _top(known):
    def best(rows):
        return sorted((row for row in rows if row["n"] > 1), key=lambda row: -row["kw"])[:3]

    return _only(_each(known.results["by_meter"], best), "meter", "kw")


def _importing(known):
    peaks = _group_each(_windows(known.rows, 2000), "feeder", "meter", kw=(max, "kw"))
    return _group_each(_each(peaks, lambda rows: [row for row in rows if row["kw"] > 0]), "feeder", n=(len, "kw"))


def _both(known):
    first, second = known.results["by_feeder"], known.results["peak"]
    return _only({end: first.get(end, []) + second.get(end, []) for end in {*first, *second}}, "feeder", "kw")


def _joined(known, right, key, pair, unmatched=()):
    def partners(end, row):
        return [other for other in known.results[right].get(end, []) if other[key] == row[key]] or unmatched

    left = known.results["by_meter"]
    return {end: [pair(row, other) for row in left[end] for other in partners(end, row)] for end in left}


def _so_far(known):
    windows = _windows(known.rows, 1000, 4000)
    periods = {end: [row for row in rows if row["time"] // 4000 == (end - 1) // 4000] for end, rows in windows.items()}
    return _group_each(periods, "feeder", kw=(math.fsum, "kw"), n=(len, "kw"))


def _with_previous(rows, key):
    previous = {}
    for row in sorted(rows, key=lambda row: row["time"]):
        yield row | {"previous": previous.get(row[key])}
        previous[row[key]] = row


def _lagged(known):
    rows = (row | {"before": row["previous"] and row["previous"]["reg"]} for row in _with_previous(known.rows, "meter"))
    return _only(_windows(rows, _LINE_MS), "meter", "ts", "before")


def _swings(known):
    rows = _with_previous(_as_rows(known.results["by_feeder"]), "feeder")
    swings = (row | {"swing": row["previous"] and row["kw"] - row["previous"]["kw"]} for row in rows)
    return _only(_windows(swings, 1000), "feeder", "swing")


def _steps(rows):
    """Each counts at the instant before its later reading."""
    counters = {}
    for row in _with_previous(rows, "meter"):
        counter, before = counters.setdefault(row["meter"], Counter(row["reg"])), row["previous"]
        if before:
            step, marks = counter.step(before["reg"], row["reg"], row["time"] - before["time"])
            yield {"meter": row["meter"], "time": row["time"] - 1, "step": step, "marks": marks}


def doubtful_ends(name, rows):
    """Of the query's windows that its counters mark."""
    if name != "energy":
        return set()
    steps = _steps(row for row in rows if not LAYERS[name].leaves_out(row))
    return set(_windows((step for step in steps if step["marks"]), 2000))


def _energy(known):
    def weighted(rows, end):
        if not rows:
            return None
        points = [(end - 2000, rows[0]["previous"]["reg"])] if rows[0]["previous"] else []
        points += [(row["time"], row["reg"]) for row in rows] + [(end, None)]
        return sum(value * (stop - start) for (start, value), (stop, _) in pairwise(points)) / (end - points[0][0])

    return {
        end: [
            {
                "meter": meter,
                "used": total_of([row["step"] for row in group if "step" in row]),
                "mean": weighted([row for row in group if "reg" in row], end),
            }
            for (meter,), group in _groups(rows, ["meter"])
        ]
        for end, rows in _windows([*_steps(known.rows), *_with_previous(known.rows, "meter")], 2000).items()
    }


def _sessions(known):
    sessions = []
    open_ones = {}
    for row in _with_previous(known.rows, "meter"):
        if not row["previous"] or row["time"] - row["previous"]["time"] >= _SESSION_GAP_MS:
            open_ones[row["meter"]] = {"meter": row["meter"], "began": row["time"], "n": 0}
            sessions.append(open_ones[row["meter"]])
        session = open_ones[row["meter"]]
        session.update(n=session["n"] + 1, ended=row["time"] + _SESSION_GAP_MS, time=row["time"] + _SESSION_GAP_MS - 1)
    sessions.sort(key=lambda session: session["meter"])
    return _only(_windows(sessions, _LINE_MS), "meter", "began", "ended", "n")


def _overload(hold):
    def serial(known):
        changes = defaultdict(list)
        raised, runs = set(), {}
        for end, rows in sorted(known.results["by_feeder"].items()):
            for row in rows:
                key, since = row["feeder"], end
                if key not in raised and row["kw"] > 2:
                    began, latest = runs.get(key, (None, None))
                    since = began if latest == end - 1000 else end
                    runs[key] = (since, end)
                    change = "raised" if end - since >= hold else None
                else:
                    change = "cleared" if key in raised and row["kw"] < -2 else None
                if change:
                    raised ^= {key}
                    changes[end].append({"feeder": key, "alarm": change, "at": end, "since": since, "kw": row["kw"]})
        return changes

    return serial


_SECOND = "TUMBLE({p}s, {t}, INTERVAL '1' SECOND)"
_TWO_SECONDS = "TUMBLE({p}s, {t}, INTERVAL '2' SECOND)"

LAYERS = {
    "by_meter": Layer(
        f"SELECT feeder, meter, AVG(kw) AS kw, COUNT(*) AS n FROM {_SECOND} GROUP BY window_end, feeder, meter",
        lambda known: _group_each(_windows(known.rows, 1000), "feeder", "meter", kw=(_mean, "kw"), n=(len, "kw")),
    ),
    "by_feeder": Layer(
        "SELECT feeder, SUM(kw) AS kw, SUM(n) AS n FROM {p}by_meter GROUP BY window_end, feeder",
        lambda known: _group_each(known.results["by_meter"], "feeder", kw=(math.fsum, "kw"), n=(sum, "n")),
        ("by_meter",),
    ),
    "peak": Layer(
        "SELECT feeder, MAX(kw) AS kw, LAST_VALUE(n) AS n"
        " FROM TUMBLE({p}by_feeder, window_end, INTERVAL '3' SECOND) GROUP BY window_end, feeder",
        lambda known: _group_each(
            _windows(_as_rows(known.results["by_feeder"]), 3000), "feeder", kw=(max, "kw"), n=(_last, "n")
        ),
        ("by_feeder",),
        size=3000,
        slide=3000,
    ),
    "rolling": Layer(
        "SELECT SUM(n) AS n, FIRST_VALUE(kw) AS kw, LAST_VALUE(meter) AS meter"
        " FROM HOP({p}by_meter, window_end, INTERVAL '2' SECOND, INTERVAL '5' SECOND) GROUP BY window_end",
        lambda known: _group_each(
            _windows(_as_rows(known.results["by_meter"]), 2000, 5000),
            n=(sum, "n"),
            kw=(_first, "kw"),
            meter=(_last, "meter"),
        ),
        ("by_meter",),
        size=5000,
        slide=2000,
    ),
    "top": Layer("SELECT meter, kw FROM {p}by_meter WHERE n > 1 ORDER BY kw DESC LIMIT 3", _top, ("by_meter",)),
    "importing": Layer(
        f"SELECT feeder, COUNT(*) AS n FROM (SELECT feeder, MAX(kw) AS kw FROM {_TWO_SECONDS}"
        " GROUP BY window_end, feeder, meter) WHERE kw > 0 GROUP BY window_end, feeder",
        _importing,
        slide=2000,
    ),
    "both": Layer(
        "SELECT feeder, kw FROM {p}by_feeder UNION ALL SELECT feeder, kw FROM {p}peak", _both, ("by_feeder", "peak")
    ),
    "others": Layer(
        "SELECT meter, f.kw - m.kw AS kw FROM {p}by_meter m JOIN {p}by_feeder f USING (window_end, feeder)",
        lambda known: _joined(
            known, "by_feeder", "feeder", lambda m, f: {"meter": m["meter"], "kw": f["kw"] - m["kw"]}
        ),
        ("by_meter", "by_feeder"),
    ),
    "ranked": Layer(
        "SELECT meter, t.kw AS kw FROM {p}by_meter m LEFT JOIN {p}top t USING (window_end, meter)",
        lambda known: _joined(known, "top", "meter", lambda m, t: {"meter": m["meter"], "kw": t["kw"]}, [{"kw": None}]),
        ("by_meter", "top"),
    ),
    "swings": Layer(
        "SELECT feeder, kw - LAG(kw) OVER (PARTITION BY feeder ORDER BY window_end) AS swing FROM {p}by_feeder",
        _swings,
        ("by_feeder",),
    ),
    "overload": Layer("ON {p}by_feeder PER feeder RAISE WHEN kw > 2 CLEAR WHEN kw < -2", _overload(0), ("by_feeder",)),
    # Only history has no gaps, in which a hold may stand still.
    "lasting": Layer(
        "ON {p}by_feeder PER feeder RAISE WHEN kw > 2 FOR 1 SECOND CLEAR WHEN kw < -2",
        _overload(1000),
        ("by_feeder",),
        clocks=("history",),
    ),
    "high": Layer(
        "SELECT meter FROM {p}s WHERE kw > 5",
        lambda known: _only(_windows((row for row in known.rows if row["kw"] > 5), 1), "meter"),
        clocks=("arrival",),
    ),
    "highs": Layer(
        "SELECT COUNT(*) AS n, LAST_VALUE(meter) AS meter"
        " FROM TUMBLE({p}high, window_end, INTERVAL '1' SECOND) GROUP BY window_end",
        lambda known: _group_each(
            _windows(_as_rows(known.results["high"]), 1000), n=(len, "meter"), meter=(_last, "meter")
        ),
        ("high",),
        size=1000,
        clocks=("arrival",),
    ),
    "so_far": Layer(
        "SELECT feeder, SUM(kw) AS kw, COUNT(*) AS n"
        " FROM CUMULATE({p}s, {t}, INTERVAL '1' SECOND, INTERVAL '4' SECOND) GROUP BY window_end, feeder",
        _so_far,
    ),
    "heard": Layer(
        f"SELECT DISTINCT feeder, meter FROM {_SECOND}",
        lambda known: _group_each(_windows(known.rows, 1000), "feeder", "meter"),
    ),
    "lagged": Layer(
        "SELECT meter, ts, LAG(reg) OVER (PARTITION BY meter ORDER BY ts) AS before FROM {p}s",
        _lagged,
        slide=_LINE_MS,
        clocks=_MEASURED,
    ),
    "energy": Layer(
        f"SELECT meter, INCREASE(reg) AS used, TIME_WEIGHTED_AVG(reg) AS mean FROM {_TWO_SECONDS}"
        " GROUP BY window_end, meter",
        _energy,
        slide=_LINE_MS,
        clocks=_MEASURED,
    ),
    "sessions": Layer(
        "SELECT meter, window_start AS began, window_end AS ended, COUNT(*) AS n"
        f" FROM SESSION({{p}}s, ts, INTERVAL '{_SESSION_GAP_MS} ms') GROUP BY window_end, meter",
        _sessions,
        slide=_LINE_MS,
        clocks=_MEASURED,
    ),
}

# It gives no results to follow, only rows to look up.
LATEST = Layer("SELECT DISTINCT ON (meter) meter, ts, reg FROM {p}s ORDER BY meter, ts DESC", None)

COUNT = "SELECT count(*) AS n {}"
# What SELECT must give for the rows of a query that has `feeder`, `kw` and `n`. `{}` is its FROM and WHERE.
READS = {
    COUNT: lambda rows: [{"n": len(rows)}],
    "SELECT DISTINCT feeder, n {} ORDER BY 1, 2": lambda rows: grouped(rows, ["feeder", "n"]),
    "SELECT feeder, sum(kw) AS kw, max(n) AS n {} GROUP BY 1 ORDER BY 1": lambda rows: grouped(
        rows, ["feeder"], kw=(math.fsum, "kw"), n=(max, "n")
    ),
    "SELECT kw {} ORDER BY window_end DESC, kw LIMIT 7": lambda rows: [
        {"kw": row["kw"]} for row in sorted(rows, key=lambda row: (-row["time"], row["kw"]))[:7]
    ],
}


def on_clock(clock):
    return {name: layer for name, layer in LAYERS.items() if clock in layer.clocks}


def serial_run(clock, rows):
    """A row on measured time has the `watermark` that it met."""
    known = Known(rows)
    for name, layer in on_clock(clock).items():
        known.rows = [row for row in rows if not layer.leaves_out(row)]
        known.results[name] = dict(sorted(layer.serial(known).items()))
    return known.results


def source_of(name):
    """The layer that reads the stream. No layer here has two."""
    layer = LAYERS[name]
    return source_of(layer.inputs[0]) if layer.inputs else layer


def reaches_onward(name):
    """Whether a missing row may change the layer's later results too."""
    layer = LAYERS[name]
    return any(part in layer.text for part in ("LAG(", "INCREASE(", "SESSION(")) or any(map(reaches_onward, layer.inputs))


def last_end_holding(name, stamp):
    """Of the windows of a layer that a row with this stamp reaches."""
    layer = LAYERS[name]
    if not layer.inputs:
        return end_after(stamp, layer.slide)
    below = max(last_end_holding(source, stamp) for source in layer.inputs)
    return (below - 1 + layer.size) // layer.slide * layer.slide if layer.size > 1 else below


def end_of_notice(name, stamp):
    """A reader's notice reaches to the end of the last window that it reads and that would have held the row."""
    if inputs := LAYERS[name].inputs:
        return max(last_end_holding(source, stamp) for source in inputs)
    return {"importing": last_end_holding(name, stamp), "sessions": stamp + 1 + _SESSION_GAP_MS}.get(name, stamp + 1)


def read(text, results, through):
    return READS[text]([row for row in _as_rows(results) if row["time"] < through])


def latest(rows):
    return grouped(sorted(rows, key=lambda row: row["ts"]), ["meter"], ts=(_last, "ts"), reg=(_last, "reg"))


def readers_of(name, layers):
    direct = {reader for reader, layer in layers.items() if name in layer.inputs}
    return direct.union(*(readers_of(reader, layers) for reader in direct))

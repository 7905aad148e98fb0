"""Meter arithmetic over so many meters that its shards split. A further layer sums each window up."""

import math
from functools import cache

from . import layers
from .workload import REPLAY_START

BODIES = 5
UNTIL = REPLAY_START + BODIES * 1000 + layers.REACH_MS
METERS = 80_000


def _rows(body):
    """The last body only moves the watermark on. In each other, a third of the meters are silent."""
    if body == BODIES - 1:
        return [{"ts": UNTIL + layers.REACH_MS, "meter": 0, "reg": 0}]
    return [
        {"ts": REPLAY_START + body * 600 + meter % 500, "meter": meter, "reg": meter * (body + 1) % 1000}
        for meter in range(METERS)
        if (meter + body) % 3
    ]


@cache
def as_csv(body):
    return "ts,meter,reg\n" + "".join(f"{row['ts']},{row['meter']},{row['reg']}\n" for row in _rows(body))


@cache
def totals_of_latest(body):
    """Once this body has been sent."""
    regs = {row["meter"]: row["reg"] for sent in range(body + 1) for row in _rows(sent)}
    return [{"n": len(regs), "reg": sum(regs.values())}]


def _summary(name, column):
    def serial(known):
        results = layers.LAYERS[name].serial(known)
        weights = {end: [{"w": (row[column] or 0) * row["meter"]} for row in results[end]] for end in sorted(results)}
        return {end: layers.grouped(rows, [], n=(len, "w"), total=(math.fsum, "w")) for end, rows in weights.items()}

    total = f"SUM(CAST(COALESCE({column}, 0) AS DOUBLE) * meter) AS total"
    return layers.Layer(f"SELECT COUNT(*) AS n, {total} FROM ({layers.LAYERS[name].text}) GROUP BY window_end", serial)


SUMMARIES = {"used": _summary("energy", "used"), "mean": _summary("energy", "mean"), "busy": _summary("sessions", "n")}


@cache
def serial_run():
    known = layers.Known([row | {"time": row["ts"]} for body in range(BODIES) for row in _rows(body)], {})
    return {name: summary.serial(known) for name, summary in SUMMARIES.items()}

"""The queries of a run. Each is written twice: as SQL, and as Python for the serial run."""

import math
from dataclasses import dataclass, field
from typing import Callable

from .workload import COLUMNS, options, table_of


@dataclass(frozen=True)
class Query:
    """`terms` maps each result column to its SQL and its Python. With no `slide`, it is an alert.

    `join` brings in the table's `feeder`. `top` keeps that many rows of a window, those with the highest `n`.
    """

    terms: dict[str, tuple[str, Callable]]
    aggregates: dict[str, tuple[str, str]] = field(default_factory=dict)
    where: tuple[str, Callable] = ("TRUE", lambda row: True)
    having: tuple[str, Callable] = ("TRUE", lambda row: True)
    slide: int | None = None
    size: int = 1
    offset: int = 0
    clock: str = "accepted_at"
    only_late: bool = False
    join: str | None = None
    top: int | None = None

    def create(self, name, stream, **settings):
        selected = [f"{text} AS {alias}" for alias, (text, _) in self.terms.items()]
        selected += [f"{function}({column}) AS {alias}" for alias, (function, column) in self.aggregates.items()]
        head = f"CREATE QUERY {name}{options(settings)} AS SELECT {', '.join(selected)}"
        source = stream + "_late" if self.only_late else stream
        joined = f" {self.join} {table_of(stream)} USING (small)" if self.join else ""
        if self.slide is None:
            return f"{head} FROM {source}{joined} WHERE {self.where[0]}"
        lengths = ", ".join(f"INTERVAL '{length} ms'" for length in (self.slide, self.size, self.offset) if length)
        keys = ", ".join(["window_end", *(text for text, _ in self.terms.values())])
        ranking = f" ORDER BY n DESC LIMIT {self.top}" if self.top else ""
        return (
            f"{head} FROM HOP({source}, {self.clock}, {lengths}){joined}"
            f" WHERE {self.where[0]} GROUP BY {keys} HAVING {self.having[0]}{ranking}"
        )


def _columns(*names):
    return {name: (name, lambda row, name=name: row[name]) for name in names}


def _strict(function, *columns):
    """NULL in, NULL out."""

    def evaluate(row):
        values = [row[column] for column in columns]
        return None if None in values else function(*values)

    return evaluate


def _quotient(big, small):
    if small == 0:
        return None
    quotient = abs(big) // abs(small) * (1 if (big < 0) == (small < 0) else -1)
    return quotient if quotient < 2**63 else None


def _cube(kw):
    cube = kw * kw * kw
    return cube + 0.0 if math.isfinite(cube) else None


_COUNT = {"n": ("COUNT", "*")}

QUERIES = {
    "echo": Query(
        _columns(*COLUMNS, "accepted_at"), where=("small % 7 = 0", _strict(lambda small: small % 7 == 0, "small"))
    ),
    "computed": Query(
        {
            "shout": ("label || '!'", _strict(lambda label: label + "!", "label")),
            "cubed": ("kw * kw * kw", _strict(_cube, "kw")),
            "ratio": ("big / small", _strict(_quotient, "big", "small")),
        },
        where=("label LIKE 'a%' AND NOT flag", _strict(lambda text, on: text[:1] == "a" and not on, "label", "flag")),
    ),
    "by_label": Query(
        _columns("label"),
        aggregates=_COUNT | {"known": ("COUNT", "kw"), "total": ("SUM", "kw"), "latest": ("MAX", "seen")},
        slide=1000,
        size=1000,
    ),
    "odd_slide": Query(
        _columns("flag"),
        aggregates={"total": ("SUM", "small"), "mean": ("AVG", "small"), "least": ("MIN", "label")},
        slide=70,
        size=250,
    ),
    "gapped": Query(
        {}, aggregates={"most": ("MAX", "label"), "any_on": ("MAX", "flag"), "low": ("MIN", "kw")}, slide=330, size=100
    ),
    "sliding": Query(
        {},
        aggregates=_COUNT | {"total": ("SUM", "kw"), "bigs": ("SUM", "big"), "mean": ("AVG", "kw")},
        slide=200,
        size=3000,
    ),
    "long": Query(
        {"rest": ("small % 3", _strict(lambda small: int(math.fmod(small, 3)), "small"))} | _columns("flag"),
        aggregates=_COUNT | {"low": ("MIN", "big"), "total": ("SUM", "kw")},
        where=("kw > 0 OR label IS NULL", lambda row: (row["kw"] or 0) > 0 or row["label"] is None),
        having=("n > 3", lambda row: row["n"] > 3),
        slide=2000,
        size=25_000,
    ),
    "fine": Query({}, aggregates=_COUNT, where=("small = 3", lambda row: row["small"] == 3), slide=10, size=10),
    "slow": Query(_columns("small", "flag"), aggregates=_COUNT | {"mean": ("AVG", "big")}, slide=7001, size=7001),
    "ranked": Query(
        _columns("label"),
        aggregates=_COUNT | {"first_kw": ("FIRST_VALUE", "kw"), "spread": ("VAR_POP", "small")},
        slide=500,
        size=500,
        top=3,
    ),
    "shifted": Query(
        _columns("flag"),
        aggregates={"kinds": ("COUNT", "DISTINCT label"), "middle": ("MEDIAN", "small")},
        slide=600,
        size=1500,
        offset=250,
    ),
    "joined": Query(_columns("request", "row_no", "feeder"), where=("flag", lambda row: row["flag"]), join="JOIN"),
    "by_feeder": Query(
        _columns("feeder"), aggregates=_COUNT | {"total": ("SUM", "kw")}, slide=1000, size=4000, join="LEFT JOIN"
    ),
    "stragglers": Query(_columns("request", "row_no"), only_late=True),
    "measured": Query(
        _columns("flag"),
        aggregates=_COUNT | {"total": ("SUM", "kw"), "last_big": ("LAST_VALUE", "big")},
        slide=300,
        size=1000,
        clock="seen",
    ),
    "measured_feeders": Query(_columns("feeder"), aggregates=_COUNT, slide=1000, size=1000, clock="seen", join="JOIN"),
}

# These have different columns, and windows that often end together.
REPLACEABLE = ["by_label", "sliding", "ranked", "by_feeder"]

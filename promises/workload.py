"""The records and queries of a run. Each query is written twice: as SQL, and as Python for the serial run."""

import json
import math
import zlib
from dataclasses import dataclass, field
from typing import Callable

COLUMNS = {
    "request": "VARCHAR",
    "row_no": "INT",
    "big": "BIGINT",
    "small": "INT",
    "kw": "DOUBLE",
    "flag": "BOOLEAN",
    "label": "VARCHAR",
    "seen": "TIMESTAMP",
}
BRIEF_RETENTION_MS = 4000

# U+FF5E and U+1F329 sort one way by code point, and the other by UTF-16 unit.
_LABELS = ["", "a", "A", "ab", "a b", " a", "a,b", 'a"b', "a\nb", "a\\", "NULL", "é", "e\u0301", "\uff5e", "\U0001f329"]
_BIGS = [2**63 - 1, -(2**63), 2**53 + 1, -(2**53) - 1, 0]
_DOUBLES = [1e150, -1e150, 5e-324, 0.1, 1e16, -1e16, 0.0]


def draw_rows(random, request, count):
    def sometimes_null(value):
        return None if random.random() < 0.1 else value

    def edge_or(edges, usual):
        return random.choice(edges) if random.random() < 0.03 else usual

    return [
        {
            "request": request,
            "row_no": row_no,
            "big": sometimes_null(edge_or(_BIGS, random.randint(-(10**15), 10**15))),
            "small": sometimes_null(edge_or([2**31 - 1, -(2**31)], random.randint(-20, 20))),
            "kw": sometimes_null(edge_or(_DOUBLES, random.uniform(-1, 1) * 10 ** random.randint(-8, 8))),
            "flag": sometimes_null(random.random() < 0.5),
            "label": sometimes_null(random.choice(_LABELS)),
            "seen": sometimes_null(random.randint(0, 4 * 10**12)),
        }
        for row_no in range(count)
    ]


def digest(row):
    return zlib.crc32(repr([row.get(column) for column in COLUMNS]).encode())


def as_ndjson(rows):
    return "".join(json.dumps(row, ensure_ascii=False) + "\n" for row in rows).encode()


def as_csv(rows):
    def cell(value):
        if isinstance(value, str):
            return '"' + value.replace('"', '""') + '"'
        return "" if value is None else json.dumps(value)

    lines = [",".join(COLUMNS)] + [",".join(map(cell, row.values())) for row in rows]
    return "\r\n".join(lines).encode()


def create_stream(name, retention_ms=None):
    columns = ", ".join(f"{column} {kind}" for column, kind in COLUMNS.items())
    return f"CREATE STREAM {name} ({columns}){_retention(retention_ms)}"


def _retention(retention_ms):
    return f" WITH (retention = '{retention_ms} ms')" if retention_ms else ""


@dataclass(frozen=True)
class Query:
    """`terms` maps each result column to its SQL and its Python. With no `slide`, it is an alert."""

    terms: dict[str, tuple[str, Callable]]
    aggregates: dict[str, tuple[str, str]] = field(default_factory=dict)
    where: tuple[str, Callable] = ("TRUE", lambda row: True)
    having: tuple[str, Callable] = ("TRUE", lambda row: True)
    slide: int | None = None
    size: int = 1

    def create(self, name, stream, retention_ms=None):
        selected = [f"{text} AS {alias}" for alias, (text, _) in self.terms.items()]
        selected += [f"{function}({column}) AS {alias}" for alias, (function, column) in self.aggregates.items()]
        head = f"CREATE QUERY {name}{_retention(retention_ms)} AS SELECT {', '.join(selected)}"
        if self.slide is None:
            return f"{head} FROM {stream} WHERE {self.where[0]}"
        window = f"HOP({stream}, accepted_at, INTERVAL '{self.slide} ms', INTERVAL '{self.size} ms')"
        keys = ", ".join(["window_end", *(text for text, _ in self.terms.values())])
        return f"{head} FROM {window} WHERE {self.where[0]} GROUP BY {keys} HAVING {self.having[0]}"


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
}

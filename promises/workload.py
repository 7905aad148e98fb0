"""The streams and records of a run, in each format."""

import json
import zlib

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
DELAY_MS = 2000
MAX_AHEAD_MS = 60_000
REPLAY_START = 1_167_609_600_000

# U+FF5E and U+1F329 sort one way by code point, and the other by UTF-16 unit.
_LABELS = ["", "a", "A", "ab", "a b", " a", "a,b", 'a"b', "a\nb", "a\\", "NULL", "é", "e\u0301", "\uff5e", "\U0001f329"]
_BIGS = [2**63 - 1, -(2**63), 2**53 + 1, -(2**53) - 1, 0]
_DOUBLES = [1e150, -1e150, 5e-324, 0.1, 1e16, -1e16, 0.0]


def draw_rows(random, request, count, now):
    """About a fifth of the stamps are further behind `now` than the watermark allows."""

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
            "seen": sometimes_null(edge_or([-5, 0, now + 5000, 4 * 10**12], now - random.randint(0, DELAY_MS + 500))),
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

    lines = [",".join(rows[0])] + [",".join(map(cell, row.values())) for row in rows]
    return "\r\n".join(lines).encode()


def as_points(stream, rows):
    """Line protocol, with `seen` as each point's time in milliseconds. Two tags make each row a series of its own."""

    def value(column, content):
        if isinstance(content, str):
            return '"' + content.replace("\\", "\\\\").replace('"', '\\"') + '"'
        return json.dumps(content) + ("i" if COLUMNS[column].endswith("INT") else "")

    def point(row):
        given = (name for name in row if name not in ("request", "row_no", "seen") and row[name] is not None)
        fields = ",".join(f"{name}={value(name, row[name])}" for name in given)
        return f"{stream},request={row['request']},row_no={row['row_no']} {fields} {row['seen']}\n"

    return "".join(map(point, rows)).encode()


def create_stream(name, watermark_follows=None, **settings):
    parts = [f"{column} {kind}" for column, kind in COLUMNS.items()]
    if watermark_follows:
        parts.append(f"WATERMARK FOR seen AS {watermark_follows} - INTERVAL '{DELAY_MS} ms'")
    return f"CREATE STREAM {name} ({', '.join(parts)}){options(settings)}"


def table_of(stream):
    return stream + "_feeders"


def create_table(stream):
    return f"CREATE TABLE {table_of(stream)} (small INT PRIMARY KEY, feeder INT)"


def options(settings):
    return f" WITH ({', '.join(f'{name} = {value!r}' for name, value in settings.items())})" if settings else ""

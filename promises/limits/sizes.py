"""Limits on one request, statement or window."""

import gzip
import json

from .. import api
from .target import MIB, accepted, edge, equal, fresh_name, refused

_DAY_MS = 86_400_000
_SECOND = "INTERVAL '1' SECOND"


def _listed(pattern, count):
    return ", ".join(pattern.format(index) for index in range(count))


def ingest_body_size(target):
    stream = target.stream("label VARCHAR")

    def body(size):
        return b'{"label": "' + b"x" * (size - 13) + b'"}'

    zipped = api.NDJSON | {"Content-Encoding": "gzip"}
    yield from edge("a body", lambda size: target.ingest(stream, body(size)), 16 * MIB, 16)
    yield from edge("a gzip body", lambda size: target.ingest(stream, gzip.compress(body(size)), zipped), 16 * MIB, 16)
    yield from edge("a chunked body", lambda size: target.ingest(stream, [body(size)]), 16 * MIB, 16)
    yield equal("the texts read back", [len(record["label"]) for record in target.records(stream)], [16 * MIB - 13] * 3)


def request_head_size(target):
    stream = target.stream("k INT")
    yield from edge(
        "a Producer-Id", lambda size: target.ingest(stream, b"{}", api.NDJSON | api.numbered("p" * size, 0)), 256, 256
    )
    yield accepted("15 KiB of headers", target.call("GET", "/v1/status", headers={"Padding": "x" * 15 * 1024}))
    yield refused("16 KiB in one header", target.call("GET", "/v1/status", headers={"Padding": "x" * 16 * 1024}), 400)
    yield refused("a path of 8 KiB", target.call("GET", "/" + "x" * 8192), 400)


def sql_size(target):
    def statement(size):
        return f"CREATE STREAM {fresh_name()} (k INT".ljust(size - 1) + ")"

    def request(size):
        return ((statement(65_535) + ";") * 512).ljust(size)

    yield from edge("a statement", lambda size: target.sql(statement(size)), 65_536, "statement")
    yield from edge("a request", lambda size: target.sql(request(size)), 32 * MIB, 32)
    yield from edge("a name", lambda size: target.sql(f"CREATE STREAM {'é' * size} (k INT)"), 256, 256)
    yield accepted("the longest name in a path", target.ingest("%C3%A9" * 256, b"{}"))


def query_width(target):
    stream = target.stream("k INT")
    window = f"FROM TUMBLE({stream}, accepted_at, {_SECOND}) GROUP BY window_end"

    def having(count):
        return " AND ".join(f"SUM(k + {index}) > 0" for index in range(count))

    yield from edge(
        "columns", lambda n: target.sql(f"CREATE STREAM {fresh_name()} ({_listed('c{} INT', n)})"), 256, 256
    )
    yield from edge(
        "result columns", lambda n: target.try_query(f"SELECT {_listed('k AS c{}', n)} FROM {stream}"), 256, 256
    )
    yield from edge("keys", lambda n: target.try_query(f"SELECT COUNT(*) {window}, {_listed('k + {}', n)}"), 256, 256)
    yield from edge(
        "aggregates", lambda n: target.try_query(f"SELECT 1 AS one {window} HAVING {having(n)}"), 1024, 1024
    )
    widest = target.query(f"SELECT COUNT(*) AS n {window}, {_listed('k + {}', 256)} HAVING {having(1023)}")
    target.supply(stream, b'{"k": 1}')
    yield equal("the widest query", target.first_line(widest).get("rows"), [{"n": 1}])


def expression_depth(target):
    stream = target.stream("k INT")

    def select(expression):
        return f"SELECT {expression} AS v FROM {stream}"

    yield from edge("parentheses", lambda n: target.try_query(select("(" * n + "k" + ")" * n)), 200, 200)
    yield from edge("operators", lambda n: target.try_query(select("k" + " + k" * n)), 500, 500)
    for runaway in [
        "(" * 30_000 + "k" + ")" * 30_000,
        "- " * 30_000 + "k",
        "NOT " * 15_000 + "TRUE",
        "k" + "+k" * 30_000,
    ]:
        yield refused(runaway[:20], target.try_query(select(runaway)), 413)
    doubling = "k > 0"
    for _ in range(40):
        doubling = f"({doubling}) BETWEEN FALSE AND TRUE"
    yield refused("terms that double", target.try_query(select(doubling)), 413, 100_000)
    deepest = {
        "ABS(" * 200 + "k" + ")" * 200: 1,
        "CASE WHEN k = 1 THEN " * 200 + "k" + " END" * 200: 1,
        "k" + " + k" * 499: 500,
    }
    queries = {target.query(select(expression)): value for expression, value in deepest.items()}
    target.supply(stream, b'{"k": 1}')
    for query, value in queries.items():
        yield equal("a deep expression", target.first_line(query).get("rows"), [{"v": value}])


def lengths_of_time(target):
    stream = target.stream("k INT")

    def hop(slide, size):
        window = f"HOP({stream}, accepted_at, INTERVAL '{slide} ms', INTERVAL '{size} ms')"
        return f"SELECT COUNT(*) AS n FROM {window} GROUP BY window_end"

    def keep(ms):
        return target.sql(f"CREATE STREAM {fresh_name()} (k INT) WITH (retention = '{ms} ms')")

    yield refused("a slide of 9 ms", target.try_query(hop(9, 9)), 413, 10)
    yield from edge("a slide", lambda ms: target.try_query(hop(ms, 1000)), 31 * _DAY_MS, 31)
    yield from edge("a size", lambda ms: target.try_query(hop(_DAY_MS, ms)), 31 * _DAY_MS, 31)
    yield from edge("slides in a size", lambda ms: target.try_query(hop(10, ms)), 100_000, 10_000)
    yield from edge("retention", keep, 36_500 * _DAY_MS, 36_500)
    finest = target.query(hop(10, 100_000))
    at = target.supply(stream, b"{}")
    line = target.first_line(finest)
    yield equal("the finest window", (line.get("window_end"), line.get("rows")), (at // 10 * 10 + 10, [{"n": 1}]))


def joined_text_size(target):
    stream = target.stream("label VARCHAR")
    query = target.query(f"SELECT label || '!' IS NULL AS lost FROM {stream}")
    target.supply(stream, "\n".join(json.dumps({"label": "x" * size}) for size in (65_535, 65_536)).encode())
    yield equal("|| at and past its limit", target.first_line(query).get("rows"), [{"lost": False}, {"lost": True}])


def _send_keys(target, stream, start, end):
    return target.supply(stream, ("k\n" + "\n".join(map(str, range(start, end)))).encode(), api.CSV)


def rows_in_a_window(target):
    """Only memory limits a window, so one just past the least limit is whole too."""
    for source in ["{}", f"TUMBLE({{}}, accepted_at, {_SECOND}) GROUP BY window_end, k"]:
        stream = target.stream("k INT")
        query = target.query(f"SELECT k FROM {source.format(stream)}")
        bystander = target.query(f"SELECT k FROM {stream} WHERE k = 1000000")
        _send_keys(target, stream, 0, 1_000_000)
        line = target.first_line(query)
        yield equal("1,000,000 rows", [row["k"] for row in line.get("rows", [])], list(range(1_000_000)))
        _send_keys(target, stream, 0, 1_000_001)
        line = target.first_line(query, after=line.get("window_end"))
        yield equal("1,000,001 rows", [row["k"] for row in line.get("rows", [])], list(range(1_000_001)))
        yield equal("another query on that stream", target.first_line(bystander).get("rows"), [{"k": 1_000_000}])


def groups_in_a_window(target):
    stream = target.stream("k INT")
    window = f"HOP({stream}, accepted_at, {_SECOND}, INTERVAL '10' MINUTE)"
    query = target.query(f"SELECT k FROM {window} GROUP BY window_end, k HAVING k >= 3999999")
    for start in range(0, 4_000_000, 1_000_000):
        _send_keys(target, stream, start, start + 1_000_000)
    yield equal("4,000,000 groups", target.first_line(query).get("rows"), [{"k": 3_999_999}])
    at = _send_keys(target, stream, 4_000_000, 4_000_001)
    rows = target.first_line(query, after=at).get("rows")
    yield equal("4,000,001 groups", rows, [{"k": 3_999_999}, {"k": 4_000_000}])


CHECKS = [
    ingest_body_size,
    request_head_size,
    sql_size,
    query_width,
    expression_depth,
    lengths_of_time,
    joined_text_size,
    rows_in_a_window,
    groups_in_a_window,
]

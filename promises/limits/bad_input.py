"""Mistakes get a refusal that names the place, and change nothing."""

import gzip
import json

from .. import api, workload
from .target import accepted, equal, fresh_name, refused

_COLUMNS = ", ".join(f"{name} {kind}" for name, kind in workload.COLUMNS.items())

_BAD_JSON_VALUES = {
    "big": ["9223372036854775808", "-9223372036854775809", "1.5", '"x"', '""', "true", "[1]", "1e400"],
    "small": ["2147483648", "-2147483649", "{}"],
    "kw": ["NaN", "Infinity", "-Infinity", "1e309", '"NaN"', "false"],
    "flag": ["2", '"maybe"'],
    "label": ["1", '"\\ud800"', '["a"]'],
    "seen": ['"01/02/2027"', '"2027-02-30"', '"yesterday"', "1.5"],
}
_BAD_JSON_LINES = [
    b"{",
    b"[]",
    b"7",
    b"null",
    b'{"big": 1} x',
    b'{"big": 1, "BIG": 2}',
    b'{"label": "\xff"}',
    b'{"big": 01}',
]
_BAD_CSV_LINES = [b"1", b"1,2,3", b"x,2", b"1,NaN", b"1,inf", b'1,"2', b"1.23457E+11,2", b"1,0x10", b"1,\xff"]


def bad_records_are_refused_whole(target):
    stream = target.stream(_COLUMNS)
    for column, values in _BAD_JSON_VALUES.items():
        for value in values:
            body = f'{{"big": 1}}\n{{"{column}": {value}}}\n'.encode()
            yield refused(body, target.ingest(stream, body), 400, "line 2")
    for line in _BAD_JSON_LINES:
        yield refused(line, target.ingest(stream, b"{}\n" + line), 400, "line 2")
    for field in ["typo", "accepted_at", "_offset"]:
        yield refused(field, target.ingest(stream, json.dumps({field: 1}).encode()), 400, "line 1", field)
    for line in _BAD_CSV_LINES:
        yield refused(line, target.ingest(stream, b"big,kw\n1,2\n" + line + b"\n", api.CSV), 400, "line 3")
    for body in [b"1,2\n3,4\n", b"big,big\n1,2\n", b"big,typo\n1,2\n"]:
        yield refused(body, target.ingest(stream, body, api.CSV), 400)
    yield refused(
        "noise", target.ingest(stream, bytes(range(256)), {"Content-Type": "application/x-millrace-rows"}), 400
    )
    yield equal("the log", target.records(stream), [])


def awkward_records_are_kept_exactly(target):
    stream = target.stream(_COLUMNS)
    cases = [
        ("big", '"9007199254740993"', 2**53 + 1),
        ("big", "9007199254740993.0", 2**53 + 1),
        ("BIG", "-9223372036854775808", -(2**63)),
        ("kw", "-0.0", 0.0),
        ("kw", "1.7976931348623157e308", 1.7976931348623157e308),
        ("kw", "2.2250738585072011e-308", 2.225073858507201e-308),
        ("kw", "7", 7.0),
        ("label", '"\\u0000\\u2028\\ud83c\\udf29"', "\0\u2028\U0001f329"),
        ("seen", '"1970-01-01T01:00:00.0019+01:00"', 1),
        ("seen", "-1", -1),
    ]
    body = "".join(f'{{"{column}": {text}}}\n' for column, text, _ in cases)
    yield accepted("awkward values", target.ingest(stream, body.encode()))
    for (column, text, value), record in zip(cases, target.records(stream), strict=True):
        yield equal(text, repr(record[column.lower()]), repr(value))
    yield equal("an empty body", target.ingest(stream, b"").body.get("accepted"), 0)


def bad_requests_are_refused(target):
    stream = target.stream("k INT")
    path = api.records_path(stream)
    for headers in [
        {},
        {"Content-Type": "image/png"},
        api.NDJSON | {"Content-Encoding": "gzip"},
        api.NDJSON | {"Content-Encoding": "compress"},
        api.NDJSON | {"Producer-Id": "a"},
        api.NDJSON | {"Producer-Seq": "0"},
        *(api.NDJSON | api.numbered("a", number) for number in [-1, "x", "", 1.5, 2**63]),
    ]:
        yield refused(headers, target.ingest(stream, b'{"k": 1}', headers), 400)
    packed = gzip.compress(b'{"k": 1}\n' * 1000)
    for what, body in [
        ("cut short", packed[:-9]),
        ("with no trailer", packed[:-8]),
        ("with a bad sum", packed[:-8] + bytes(8)),
    ]:
        yield refused(f"gzip {what}", target.ingest(stream, body, api.NDJSON | {"Content-Encoding": "gzip"}), 400)
    for parameters in ["from=-1", "from=x", "from=99999999999999999999", "limit=-1", "form=1"]:
        yield refused(parameters, target.call("GET", f"{path}?{parameters}"), 400)
    for method, unknown in [
        ("GET", "/nowhere"),
        ("DELETE", path),
        ("GET", "/v1/streams/nope"),
        ("POST", "/v1/nodes/nope:1/drain"),
    ]:
        yield refused(unknown, target.call(method, unknown), 404)
    yield refused("an unknown stream", target.ingest("nope", b"{}"), 404, "nope")
    for header in [{"Host": "example.invalid"}, {"Origin": "http://example.invalid"}]:
        yield refused(header, target.ingest(stream, b'{"k": 1}', api.NDJSON | header), 403)
    yield equal("the log", target.records(stream), [])


def bad_subscriptions_are_refused(target):
    query = target.query(f"SELECT k FROM {target.stream('k INT')}")
    cursors = [[], [{}], [query], [{"name": 1}], [{"name": query}] * 2, [{"name": query, "afer": 0}]]
    cursors += [[{"name": query, "after": after}] for after in [-1, "x", 1.5, 2**63]]
    for body in ["", "{", "[]", "{}", *(json.dumps({"queries": queries}) for queries in cursors)]:
        yield refused(body, target.call("POST", "/v1/subscribe", body.encode()), 400)
    unknown = json.dumps({"queries": [{"name": query}, {"name": "nope"}]})
    yield refused(unknown, target.call("POST", "/v1/subscribe", unknown.encode()), 404, "nope")


def bad_sql_is_refused_whole(target):
    stream = target.stream("k INT, label VARCHAR")
    window = f"TUMBLE({stream}, accepted_at, INTERVAL '1' SECOND)"
    selects = [
        f"SELECT typo FROM {stream}",
        f"SELECT k, k FROM {stream}",
        f"SELECT k + label FROM {stream}",
        f"SELECT k FROM {stream} WHERE k",
        f"SELECT 'open FROM {stream}",
        f"SELECT SUM(k) FROM {stream}",
        f"SELECT 9223372036854775808 FROM {stream}",
        f"SELECT 1e999 FROM {stream}",
        f"SELECT k FROM {stream} ORDER BY k",
        f"SELECT k FROM {window} GROUP BY window_end",
        f"SELECT SUM(SUM(k)) FROM {window} GROUP BY window_end",
        f"SELECT SUM(label) FROM {window} GROUP BY window_end",
        f"SELECT COUNT(*) FROM TUMBLE({stream}, k, INTERVAL '1' SECOND) GROUP BY window_end",
        f"SELECT COUNT(*) FROM TUMBLE({stream}, accepted_at, INTERVAL '10.5' MILLISECOND) GROUP BY window_end",
    ]
    others = ["SELECT 1", "CREATE STREAM s ()", "CREATE STREAM s (a INT, A INT)", "CREATE STREAM s (accepted_at INT)"]
    others += ["CREATE STREAM s (a INT) WITH (retention = '-1 s')", "CREATE STREAM s (a INT) WITH (typo = '1')", "\0"]
    first = fresh_name()
    for text in [f"CREATE QUERY q AS {select}" for select in selects] + others:
        yield refused(text, target.sql(f"CREATE STREAM {first} (k INT);\n{text}"), 400, "line 2")
    yield refused(
        "bytes that are not UTF-8", target.call("POST", "/v1/sql", b'CREATE STREAM "\xff" (k INT)', api.SQL), 400
    )
    yield refused("the statement before the mistake", target.call("GET", f"/v1/streams/{first}"), 404)


def a_number_is_bound_to_its_request(target):
    one, other = target.stream("k INT"), target.stream("k INT")
    producer = fresh_name()

    def send(number, stream=one):
        return target.ingest(stream, b'{"k": 1}', api.NDJSON | api.numbered(producer, number))

    for number in [*range(1, 65), 2**63 - 1]:
        yield accepted(f"number {number}", send(number))
    yield equal("the 64th highest", send(2).body.get("duplicate"), True)
    yield refused("the 65th highest", send(1), 409)
    yield refused("a number too old to check", send(0), 409)
    yield refused("a number used for another stream", send(64, other), 409)
    statement = target.call("POST", "/v1/sql", b"CREATE STREAM late (k INT)", api.SQL | api.numbered(producer, 64))
    yield refused("a number used for records", statement, 409)
    yield equal("records", [len(target.records(one)), len(target.records(other))], [65, 0])


CHECKS = [
    bad_records_are_refused_whole,
    awkward_records_are_kept_exactly,
    bad_requests_are_refused,
    bad_subscriptions_are_refused,
    bad_sql_is_refused_whole,
    a_number_is_bound_to_its_request,
]

"""Limits on a whole node or cluster."""

import json
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import urlsplit

from .. import api
from .target import MIB, TIMEOUT_S, accepted, equal, fresh_name, refused

_PIPELINED = 200
_MOST_UNFINISHED_BODIES = 300


def _connect(url):
    parts = urlsplit(url)
    return socket.create_connection((parts.hostname, parts.port), TIMEOUT_S)


def _head(stream, length, headers):
    fields = api.NDJSON | headers | {"Host": "localhost", "Content-Length": length}
    lines = [f"POST {api.records_path(stream)} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
    return ("\r\n".join(lines) + "\r\n\r\n").encode()


def overload_applies_nothing(target):
    """Uploads that never finish use up a node's room for bodies. It must refuse more, and recover when they go."""
    stream, url = target.stream("k INT"), target.url()
    body = b"{}".ljust(15 * MIB)
    taken = 0
    with ExitStack() as uploads:
        for _ in range(_MOST_UNFINISHED_BODIES):
            uploads.enter_context(_connect(url)).sendall(_head(stream, len(body) + 1, {}) + body)
            reply = api.call(url, "POST", api.records_path(stream), b"{}".ljust(MIB), api.NDJSON, TIMEOUT_S)
            if reply.status != 200:
                break
            taken += 1
        told = reply.error.get("retryable") and reply.error.get("retry_after_ms") and reply.retry_after
        yield equal("a full node's reply", (reply.status, bool(told)), (429, True))
    yield accepted("a body afterwards", target.ingest(stream, body))
    yield equal("records", len(target.records(stream)), taken + 1)


def _greet(url, stream, producers):
    """Sends one pipelined request from each producer, and counts the replies by status."""
    statuses = Counter()
    with _connect(url) as connection, connection.makefile("rb") as replies:
        while producers:
            batch, producers = producers[:_PIPELINED], producers[_PIPELINED:]
            connection.sendall(b"".join(_head(stream, 2, api.numbered(f"p{each}", 0)) + b"{}" for each in batch))
            for producer in batch:
                status = int(replies.readline().split()[1])
                fields = dict(line.lower().split(b":", 1) for line in iter(replies.readline, b"\r\n"))
                replies.read(int(fields[b"content-length"]))
                if status in (429, 503):
                    producers.append(producer)
                else:
                    statuses[status] += 1
    return statuses


def number_of_producers(target):
    stream = target.stream("k INT")
    with ThreadPoolExecutor(8) as pool:
        shares = [pool.submit(_greet, target.url(), stream, list(range(share, 200_001, 8))) for share in range(8)]
        statuses = sum((share.result() for share in shares), Counter())
    # The checks before this one have left a few producers.
    yield equal("200,001 producers", (sorted(statuses), statuses[200] >= 199_990), ([200, 413], True))
    yield refused("one more", target.ingest(stream, b"{}", api.NDJSON | api.numbered("late", 0)), 413, 200_000)
    yield equal(
        "the first, again", target.ingest(stream, b"{}", api.NDJSON | api.numbered("p0", 0)).body.get("duplicate"), True
    )
    yield accepted("a request with no number", target.ingest(stream, b"{}"))


def _fill(target, kind, limit, statement):
    room = limit - target.call("GET", "/v1/status").body[kind]
    yield refused(f"{limit + 1} {kind} at once", target.sql(";".join(map(statement, range(room + 1)))), 413, limit)
    yield accepted(f"{limit} {kind}", target.sql(";".join(map(statement, range(room)))))
    yield refused(f"{limit + 1} {kind}", target.sql(statement(room)), 413, limit)


def number_of_queries(target):
    stream = target.stream("k INT")
    yield from _fill(target, "queries", 200_000, lambda k: f"CREATE QUERY q{k} AS SELECT k FROM {stream} WHERE k = {k}")
    target.supply(stream, b'{"k": 199000}')
    yield equal("one of them", target.first_line("q199000").get("rows"), [{"k": 199_000}])
    yield accepted(
        "a DROP, then a CREATE", target.sql(f"DROP QUERY q0; CREATE QUERY {fresh_name()} AS SELECT k FROM {stream}")
    )
    line = target.first_line(*(f"q{k}" for k in range(1, 199_001)))
    yield equal("a subscription to nearly all", line.get("query", line), "q199000")
    cursors = json.dumps({"queries": [{"name": f"q{k}"} for k in range(200_001)]})
    yield refused("a subscription to 200,001", target.call("POST", "/v1/subscribe", cursors.encode()), 413, 200_000)


def number_of_streams(target):
    return _fill(target, "streams", 10_000, lambda k: f"CREATE STREAM s{k} (k INT)")


CHECKS = [overload_applies_nothing, number_of_queries, number_of_producers, number_of_streams]

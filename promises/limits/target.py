"""A healthy cluster, and what to expect of its replies."""

import itertools
import json
import time

from .. import api

TIMEOUT_S = 120
MIB = 1 << 20

_serial = itertools.count()


def fresh_name():
    return f"n{next(_serial):06}"


def accepted(what, reply):
    return None if reply.status == 200 else f"{what}: wanted 200, got {reply.status} {reply.body}"


def refused(what, reply, status, *mentions):
    """The message must hold each mention. Commas in its numbers do not count."""
    message = reply.error.get("message", "").replace(",", "")
    if (
        reply.status == status
        and reply.error.get("retryable") is False
        and all(str(word) in message for word in mentions)
    ):
        return None
    return f"{what}: wanted {status} naming {mentions}, got {reply.status} {str(reply.body)[:300]}"


def equal(what, got, wanted):
    return None if got == wanted else f"{what}: wanted {str(wanted)[:300]}, got {str(got)[:300]}"


def edge(what, attempt, limit, *mentions):
    """`attempt(size)` must succeed at the limit, and get 413 just past it."""
    yield accepted(f"{what} at {limit}", attempt(limit))
    yield refused(f"{what} at {limit + 1}", attempt(limit + 1), 413, *mentions)


class Target:
    def __init__(self, urls):
        self._urls = itertools.cycle(urls)

    def url(self):
        return next(self._urls)

    def call(self, method, path, body=None, headers=None):
        """Waits out 429s, as any client must. A healthy cluster has no cause for a 503, so that is not sent again."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            reply = api.call(self.url(), method, path, body, headers, TIMEOUT_S)
            if reply.status != 429 or time.monotonic() > deadline:
                return reply
            time.sleep(reply.error["retry_after_ms"] / 1000)

    def sql(self, text):
        return self.call("POST", "/v1/sql", text.encode(), api.SQL)

    def stream(self, columns):
        name = fresh_name()
        self._define(f"CREATE STREAM {name} ({columns})")
        return name

    def query(self, select):
        name = fresh_name()
        self._define(f"CREATE QUERY {name} AS {select}")
        return name

    def try_query(self, select):
        return self.sql(f"CREATE QUERY {fresh_name()} AS {select}")

    def ingest(self, stream, body, headers=api.NDJSON):
        return self.call("POST", api.records_path(stream), body, headers)

    def supply(self, stream, body, headers=api.NDJSON):
        """Adds records that a check builds on, exactly once, and gives their `accepted_at`."""
        reply = self.ingest(stream, body, headers | api.numbered("supplier", next(_serial)))
        if complaint := accepted(f"records for {stream}", reply):
            raise AssertionError(complaint)
        return reply.body["accepted_at"]

    def records(self, stream):
        with api.Lines(self.url(), "GET", api.records_path(stream), timeout=TIMEOUT_S) as lines:
            return [json.loads(line) for line in lines]

    def first_line(self, *queries, after=0):
        """The first that is neither progress nor a routine notice."""
        with api.subscribe(self.url(), dict.fromkeys(queries, after), TIMEOUT_S) as lines:
            for line in map(json.loads, lines):
                is_routine = "progress" in line or api.is_routine_notice(line)
                if not is_routine or api.now() > lines.sent + TIMEOUT_S * 1000:
                    return line
        return {}

    def _define(self, text):
        if complaint := accepted(text, self.sql(text)):
            raise AssertionError(complaint)

"""Millrace's HTTP API, with no retries: one call is one attempt."""

import http.client
import itertools
import json
import os
import socket
import ssl
import time
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

NO_REPLY = 0
NDJSON = {"Content-Type": "application/x-ndjson"}
CSV = {"Content-Type": "text/csv"}
SQL = {"Content-Type": "text/plain"}

_BROKEN = (OSError, http.client.HTTPException)
_EPOCH = time.time() - time.monotonic()


def now():
    """Epoch milliseconds that never step back."""
    return int((_EPOCH + time.monotonic()) * 1000)


@cache
def tls():
    return ssl.create_default_context(cafile=os.environ.get("MILLRACE_CA"))


@cache
def token():
    return Path(os.environ["MILLRACE_TOKEN_FILE"]).read_text().strip()


def is_secure(url):
    return url.startswith("https:")


def bearer(secret):
    return {"Authorization": f"Bearer {secret}"}


def numbered(producer, number):
    return {"Producer-Id": producer, "Producer-Seq": str(number)}


def numberings(producer):
    return (numbered(producer, number) for number in itertools.count())


@dataclass
class Reply:
    status: int
    sent: int
    got: int
    body: dict = field(default_factory=dict)
    retry_after: str | None = None
    # When the request's last piece was handed to the socket. It is None if no connection was made.
    written: int | None = None

    @property
    def error(self):
        return self.body.get("error", {})

    @property
    def is_final(self):
        """Whether sending the request again could not change the answer."""
        return self.status not in (NO_REPLY, 429, 503)


def call(url, method, path, body=None, headers=None, timeout=3.0):
    with Lines(url, method, path, body, headers, timeout) as lines:
        return lines.whole()


def sql(url, text, headers=None, timeout=3.0):
    return call(url, "POST", "/v1/sql", text.encode(), SQL | (headers or {}), timeout)


def read_lines(url, path, timeout=3.0):
    """A reply whose body is `{"lines": [...]}`. One that was cut short counts as no reply."""
    with Lines(url, "GET", path, timeout=timeout) as lines:
        if lines.status != 200:
            return lines.whole()
        body = {"lines": [json.loads(text) for text in lines]}
        return Reply(200 if lines.ending == "complete" else NO_REPLY, lines.sent, now(), body)


def is_routine_notice(line, after_faults=False):
    """Late rows give these in any run, and stalls after faults. A `lost` notice is never routine."""
    cause = line.get("short", {}).get("cause")
    return cause == "late" or cause == "delayed" and after_faults


def subscribe(url, cursors, timeout=3.0, rest=None):
    """`cursors` maps each query's name to its `after`, or to None for "from now". `rest` has a name's other fields."""
    queries = [
        {"name": name} | ({} if after is None else {"after": after}) | (rest or {}).get(name, {})
        for name, after in cursors.items()
    ]
    body = json.dumps({"queries": queries}).encode()
    return Lines(url, "POST", "/v1/subscribe", body, {"Content-Type": "application/json"}, timeout)


def without_rows(text):
    """A subscription's line less its rows, and those as they came. They may be too many to parse."""
    start = text.find(b'"rows":', 0, 2000)
    if start < 0:
        return json.loads(text), None
    start, end = start + len(b'"rows":'), text.rindex(b"]") + 1
    return json.loads(text[:start] + b"[]" + text[end:]), text[start:end]


def records_path(stream):
    return f"/v1/streams/{stream}/records"


class _Plain(http.client.HTTPConnection):
    written = None

    def send(self, data):
        if self.sock is None:
            self.connect()
        self.written = now()
        super().send(data)


class _Secure(_Plain, http.client.HTTPSConnection):
    pass


class Lines:
    """A reply, read by lines. `ending` is then `complete`, `silent`, `broken`, or `left` if we stopped first."""

    def __init__(self, url, method, path, body=None, headers=None, timeout=3.0):
        self.sent = now()
        self.status = NO_REPLY
        self.ending = "left"
        self._response = None
        headers = headers or {}
        if is_secure(url):
            self._connection = _Secure(urlsplit(url).netloc, timeout=timeout, context=tls())
            headers = bearer(token()) | headers
        else:
            self._connection = _Plain(urlsplit(url).netloc, timeout=timeout)
        try:
            self._connection.request(method, path, body, headers)
            self._response = self._connection.getresponse()
            self.status = self._response.status
        except _BROKEN:
            self.ending = "broken"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._connection.close()

    def __iter__(self):
        unfinished = []
        try:
            while piece := self._response.read1(1 << 16):
                *endings, rest = piece.split(b"\n")
                for ending in endings:
                    yield b"".join([*unfinished, ending])
                    unfinished = []
                unfinished.append(rest)
            self.ending = "complete"
        except socket.timeout:
            self.ending = "silent"
        except _BROKEN:
            self.ending = "broken"

    def whole(self):
        written = self._connection.written
        if self._response is not None:
            try:
                body = json.loads(self._response.read() or b"{}")
                return Reply(self.status, self.sent, now(), body, self._response.getheader("Retry-After"), written)
            except _BROKEN:
                pass
        return Reply(NO_REPLY, self.sent, now(), written=written)

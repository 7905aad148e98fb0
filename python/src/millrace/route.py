"""Sends a request to one node after another, until one gives a final answer."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

from .errors import MillraceError, error_of
from .nodes import Nodes

NETWORK_ERRORS = (OSError, http.client.HTTPException)
LONGEST_BACKOFF = 1.0
MOST_DOUBLINGS = 4
PIECE_BYTES = 1 << 14
LONGEST_ANSWER = 40.0
"""A node gives a statement 30 s."""
TCP_NOTSENT_LOWAT = {"linux": 25, "darwin": 0x201}
"""Not every build of Python names this option."""

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    """It must be safe to repeat.

    `patience` is how many seconds a node may be silent before another is tried. It doubles once all have been.
    A request that `may_take_long` is awaited for as long as its node answers other requests within that time.
    """

    method: str
    path: str
    patience: float
    body: bytes = b""
    headers: Callable[[], Mapping[str, str]] = dict
    writes: bool = False
    may_take_long: bool = False


@dataclass(frozen=True)
class Reply:
    fields: dict[str, Any]
    headers: http.client.HTTPMessage


class Route:
    """One connection, which moves on when its node fails. It is for one thread, but any may call `cancel`."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._index = nodes.preferred
        self._connection = nodes.connection(self._index)
        self._socket: socket.socket | None = None
        """The connection hands it over to a reply that lasts until it is closed."""
        self._cancelled = threading.Event()

    @property
    def is_cancelled(self) -> bool:
        return self._cancelled.is_set()

    def call(self, request: Request, timeout: float) -> Reply:
        return self.open(request, timeout, lambda response: Reply(json.load(response), response.headers))

    def open(self, request: Request, timeout: float, read: Callable[[http.client.HTTPResponse], T]) -> T:
        """Gives what `read` makes of the first successful reply. It tries for about `timeout` seconds."""
        deadline = time.monotonic() + timeout
        may_be_applied = False
        failures = unreachable = 0
        while True:
            patience = request.patience * 2 ** min(failures // len(self._nodes), MOST_DOUBLINGS)
            was_sent = False
            try:
                self._connect(patience)
                was_sent = True
                # What the link still holds may take as long again, and the time is no sign of a fault.
                sending = self._send(request, patience)
                deadline += sending
                return read(self._response(request, patience + sending))
            except MillraceError as refusal:
                error = refusal
                may_be_applied |= request.writes and _leaves_doubt(refusal)
            except (*NETWORK_ERRORS, json.JSONDecodeError) as failure:
                may_be_applied |= request.writes and was_sent
                unreachable += isinstance(
                    failure, ConnectionRefusedError | ssl.SSLCertVerificationError | socket.gaierror
                )
                is_hopeless = unreachable >= len(self._nodes) and not self._nodes.has_answered
                reason = f"no answer from {self._nodes.name(self._index)}: {failure}"
                error = MillraceError("unavailable", reason, retryable=not is_hopeless)
            failures += 1
            pause = error.retry_after if error.code == "overloaded" else backoff(failures // len(self._nodes))
            if not error.retryable or time.monotonic() + pause >= deadline or self._cancelled.wait(pause):
                self.close()
                if may_be_applied:
                    raise MillraceError("outcome_unknown", f"the request may have been applied: {error}") from error
                raise error
            self.move_on()

    def move_on(self) -> None:
        self.close()
        self._index = (self._index + 1) % len(self._nodes)
        self._connection = self._nodes.connection(self._index)

    def set_patience(self, seconds: float) -> None:
        """For the reply that is being read."""
        if self._socket and self._socket.fileno() >= 0:
            self._socket.settimeout(seconds)

    def pause(self, seconds: float) -> None:
        self._cancelled.wait(seconds)

    def cancel(self) -> None:
        """A request that is under way fails, and is not sent again."""
        self._cancelled.set()

    def close(self) -> None:
        self._connection.close()

    def _connect(self, patience: float) -> None:
        self._connection.timeout = patience
        if self._connection.sock is None:
            self._connection.connect()
            _keep_little_unsent(self._connection.sock)
        self._socket = self._connection.sock
        self.set_patience(patience)

    def _send(self, request: Request, patience: float) -> float:
        """Gives the seconds that it took. A link that has been slow so far may also pause for longer."""
        began = time.monotonic()
        headers = {**self._nodes.headers, **request.headers(), "Content-Length": str(len(request.body))}
        self._connection.request(request.method, request.path, request.body[:PIECE_BYTES], headers)
        rest = memoryview(request.body)[PIECE_BYTES:]
        while rest:
            self.set_patience(patience + time.monotonic() - began)
            rest = rest[self._connection.sock.send(rest) :]
        return time.monotonic() - began

    @contextlib.contextmanager
    def _watched(self, patience: float) -> Iterator[None]:
        """Breaks the connection if its node stops answering."""
        ended, index, link = threading.Event(), self._index, self._connection.sock

        def watch() -> None:
            while not ended.wait(patience / 2):
                if not self._nodes.is_ready(index, patience / 2) and not ended.is_set():
                    with contextlib.suppress(OSError):
                        socket.socket.shutdown(link, socket.SHUT_RDWR)
                    return

        self.set_patience(LONGEST_ANSWER + patience)
        threading.Thread(target=watch, name="millrace watch of a statement", daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def _response(self, request: Request, patience: float) -> http.client.HTTPResponse:
        self.set_patience(patience)
        with self._watched(patience) if request.may_take_long else contextlib.nullcontext():
            response = self._connection.getresponse()
        self.set_patience(patience)
        self._nodes.has_answered = True
        if response.status != http.HTTPStatus.OK:
            raise _refusal(response, self._nodes.name(self._index))
        self._nodes.preferred = self._index
        return response


def _keep_little_unsent(link: socket.socket | None) -> None:
    """Otherwise megabytes would wait in the socket, and look as if they had been sent."""
    option = TCP_NOTSENT_LOWAT.get(sys.platform)
    if link and option:
        with contextlib.suppress(OSError):
            link.setsockopt(socket.IPPROTO_TCP, option, PIECE_BYTES)


def backoff(rounds: int) -> float:
    """How long to wait once every node has failed this many times."""
    return min(LONGEST_BACKOFF, 0.02 * (2.0 ** min(rounds, 10) - 1)) * random.uniform(0.5, 1)


def _refusal(response: http.client.HTTPResponse, node: str) -> MillraceError:
    """A proxy's errors are not in the cluster's form."""
    try:
        return error_of(json.load(response)["error"])
    except (ValueError, LookupError, TypeError, AttributeError):
        may_pass = response.status >= 500 or response.status in (408, 429)
        code = "unavailable" if may_pass else "bad_request"
        return MillraceError(code, f"{node} answered {response.status} {response.reason}", retryable=may_pass)


def _leaves_doubt(refusal: MillraceError) -> bool:
    return refusal.code == "unavailable" and "; nothing was applied" not in str(refusal)

"""The lines of a subscription, from whichever node gives them."""

import http.client
import json
import math
import time
from collections.abc import Callable, Generator, Iterator
from typing import Any

from .cursors import Positions
from .errors import MillraceError, error_of
from .nodes import Nodes
from .route import MOST_DOUBLINGS, NETWORK_ERRORS, Request, Route, backoff

SILENCE = 0.25
"""Progress comes every 100 ms."""
NAMES_PER_SECOND_OF_SILENCE = 10_000
LINES_OF_STANDING_STILL = 20
STALE_AFTER = 1.0
READ_BYTES = 1 << 16
HEADERS = {"Content-Type": "application/json", "Prefer": "going-on"}

Line = dict[str, Any]


class Feed:
    """Resumes from the positions, so its reader must move them before it takes the next line."""

    def __init__(self, nodes: Nodes, positions: Positions, on_stale: Callable[[bool], object]) -> None:
        self._route = Route(nodes)
        self._node_count = len(nodes)
        self._positions = positions
        self._usual_silence = SILENCE + len(positions.names()) / NAMES_PER_SECOND_OF_SILENCE
        self._on_stale = on_stale
        self._is_stale = False
        self._waiting_since = time.monotonic()
        """For news. The time that the program spends on other things does not count."""
        self._failures = 0
        self._furthest = (-math.inf, -math.inf)

    def cancel(self) -> None:
        """Safe from any thread."""
        self._route.cancel()

    def lines(self, first_timeout: float) -> Generator[Line, None, None]:
        """Once a node has answered, it goes on until every query has ended or an error is final."""
        timeout = first_timeout
        has_begun = False
        try:
            while not self._route.is_cancelled:
                try:
                    with self._route.open(self._request(), timeout, lambda response: response) as response:
                        has_begun, timeout = True, 0
                        yield from self._lines_of(response)
                    if self._positions.all_ended():
                        return
                except NETWORK_ERRORS:
                    pass
                except MillraceError as error:
                    if error.code == "unknown_query" and self._positions.forget_ended():
                        if self._positions.all_ended():
                            return
                        continue
                    if not (error.retryable and has_begun) and not self._route.is_cancelled:
                        raise
                self._turn_to_another_node()
        finally:
            self._route.close()

    def _request(self) -> Request:
        cursors = [
            {name: value for name, value in vars(cursor).items() if value is not None and value is not False}
            for cursor in self._positions.resume()
        ]
        silence = self._usual_silence * 2 ** min(self._rounds(), MOST_DOUBLINGS)
        body = json.dumps({"queries": cursors}).encode()
        return Request("POST", "/v1/subscribe", silence, body, lambda: HEADERS)

    def _lines_of(self, response: http.client.HTTPResponse) -> Iterator[Line]:
        standing_still = news = 0
        for text in _whole_lines(response):
            line = json.loads(text)
            if "error" in line and "query" not in line:
                raise error_of(line["error"])
            if self._is_news(line):
                standing_still = 0
                self._note_news()
                news += 1
                if news == LINES_OF_STANDING_STILL:
                    self._route.set_patience(self._usual_silence)
            else:
                standing_still += "progress" in line
            given_at = time.monotonic()
            yield line
            self._waiting_since += time.monotonic() - given_at
            if self._positions.all_ended() or self._positions.must_resume:
                return
            if standing_still >= LINES_OF_STANDING_STILL or self._route.is_cancelled:
                raise MillraceError("unavailable", "progress stands still", retryable=True)

    def _is_news(self, line: Line) -> bool:
        """A watermark may stand still while all is well, so the log's own progress is news too. One query's rows say nothing of another's."""
        if "progress" not in line:
            return False
        before = self._furthest
        self._furthest = (max(before[0], line["progress"]), max(before[1], line.get("log_progress", -math.inf)))
        return self._furthest != before

    def _note_news(self) -> None:
        self._failures = 0
        self._waiting_since = time.monotonic()
        if self._is_stale:
            self._is_stale = False
            self._on_stale(False)

    def _turn_to_another_node(self) -> None:
        self._failures += 1
        if not self._is_stale and time.monotonic() - self._waiting_since >= STALE_AFTER:
            self._is_stale = True
            self._on_stale(True)
        self._route.move_on()
        self._route.pause(backoff(self._rounds()))

    def _rounds(self) -> int:
        return self._failures // self._node_count


def _whole_lines(response: http.client.HTTPResponse) -> Iterator[bytes]:
    """A failure can cut the last line, which is then left out."""
    unfinished: list[bytes] = []
    while chunk := response.read1(READ_BYTES):
        *lines, rest = chunk.split(b"\n")
        if lines:
            lines[0] = b"".join([*unfinished, lines[0]])
            unfinished.clear()
            yield from lines
        unfinished.append(rest)

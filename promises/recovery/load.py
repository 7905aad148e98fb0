"""Gateways that send at a set pace and keep their backlog, and a subscriber that follows every query."""

import json
import threading
import time
from array import array
from collections import Counter
from dataclasses import dataclass
from random import Random

from .. import api
from .rules import COUNTER, FEEDERS, STREAM

_GATEWAYS = 20
_CHUNKS = 4
_ROWS_IN_CHUNK = 2048
_METERS = 25 * _CHUNKS * _ROWS_IN_CHUNK
_BIGINT, _TIMESTAMP = 0, 5
_HEADERS = {"Content-Type": "application/x-millrace-rows", "Prefer": "wait=1"}
_PATIENCE_S = 1.5
_GOES_HOME_AFTER_S = 5

ROWS = _CHUNKS * _ROWS_IN_CHUNK


def _varint(number):
    return bytes([number & 127 | 128]) + _varint(number >> 7) if number > 127 else bytes([number])


def _column(kind, base, values):
    return bytes([kind]) + _varint(base << 1) + bytes([16]) + array("H", values).tobytes()


class _Body:
    """The readings of a run of meters, in the binary format. Only the stamp is encoded for each request."""

    def __init__(self, first_meter, random):
        self._chunks = [
            _column(_BIGINT, first, range(_ROWS_IN_CHUNK))
            + _column(_BIGINT, 0, (meter % FEEDERS for meter in range(first, first + _ROWS_IN_CHUNK)))
            + _column(_BIGINT, 0, (random.randrange(60_000) for _ in range(_ROWS_IN_CHUNK)))
            for first in range(first_meter, first_meter + ROWS, _ROWS_IN_CHUNK)
        ]

    def stamped(self, stamp):
        head = bytes([1, 4]) + _varint(_ROWS_IN_CHUNK) + bytes([_TIMESTAMP]) + _varint(stamp << 1) + bytes([1])
        return b"".join(head + bytes(_ROWS_IN_CHUNK // 8) + chunk for chunk in self._chunks)


@dataclass(frozen=True)
class Ack:
    stamp: int
    accepted_at: int
    late: int


class Load:
    """A request is stamped with the time at which it was due, however long it then waits."""

    def __init__(self, urls, seed, rate):
        random = Random(seed)
        self.acks = []
        self.rejections = []
        self._urls = urls
        self._bodies = [_Body(first, random) for first in range(0, _METERS, ROWS)]
        self._rates = [(0, rate)]
        self._due = [time.time() + gateway * ROWS / rate for gateway in range(_GATEWAYS)]
        self._is_over = False
        self._threads = [threading.Thread(target=self._send_all, args=[n], daemon=True) for n in range(_GATEWAYS)]
        for thread in self._threads:
            thread.start()

    @property
    def rate(self):
        """Rows a second. A change applies to the requests that fall due from now on."""
        return self._rates[-1][1]

    @rate.setter
    def rate(self, rate):
        self._rates.append((time.time(), rate))

    def answered_before(self):
        """Every request that was due before this time has been acknowledged."""
        return int(1000 * min(time.time(), *self._due))

    def stop(self):
        self._is_over = True
        for thread in self._threads:
            thread.join()

    def _send_all(self, gateway):
        node, left_at = gateway, 0
        for turn, numbering in enumerate(api.numberings(f"gateway-{gateway}")):
            due = self._due[gateway]
            time.sleep(max(0, due - time.time()))
            stamp = int(1000 * due)
            body = self._bodies[(turn * _GATEWAYS + gateway) % len(self._bodies)].stamped(stamp)
            node = node if time.time() < left_at + _GOES_HOME_AFTER_S else gateway
            while True:
                if self._is_over:
                    return
                url = self._urls[node % len(self._urls)]
                reply = api.call(url, "POST", api.records_path(STREAM), body, _HEADERS | numbering, _PATIENCE_S)
                if reply.is_final:
                    break
                time.sleep(reply.error.get("retry_after_ms", 0) / 1000 if reply.status == 429 else 0.03)
                if reply.status != 429:
                    node, left_at = node + 1, time.time()
            if reply.status == 200:
                self.acks.append(Ack(stamp, reply.body["accepted_at"], reply.body.get("late", 0)))
            else:
                self.rejections.append(str(reply))
            self._due[gateway] += _GATEWAYS * ROWS / next(rate for since, rate in self._rates[::-1] if since <= due)


class Subscriber:
    """It keeps the counter's windows, and of the other queries only how far they all are."""

    def __init__(self, urls, names):
        self.progress = 0
        self.counts = Counter()
        self.errors = []
        self._urls = urls
        self._after = dict.fromkeys(names, 0)
        self._is_over = False
        threading.Thread(target=self._follow, daemon=True).start()

    def stop(self):
        self._is_over = True

    def _follow(self):
        node = 0
        while not self._is_over:
            cursors = {name: max(after, self.progress) for name, after in self._after.items()}
            with api.subscribe(self._urls[node % len(self._urls)], cursors, _PATIENCE_S) as lines:
                for text in lines if lines.status == 200 else ():
                    if self._is_over:
                        return
                    if text.strip():
                        self._take(*api.without_rows(text))
            node += 1
            time.sleep(0.05)

    def _take(self, line, rows):
        if rows is not None:
            self._after[line["query"]] = line["window_end"]
            if line["query"] == COUNTER:
                self.counts[line["window_end"]] += sum(row["n"] for row in json.loads(rows))
        elif "progress" in line:
            self.progress = max(self.progress, line["progress"])
        elif "error" in line and "query" in line:
            self.errors.append(str(line))
            self._after.pop(line["query"], None)

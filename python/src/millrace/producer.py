"""Sends rows to a stream, in order and exactly once."""

import contextlib
import datetime
import itertools
import json
import threading
import time
import uuid
from collections import deque
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote

from . import process
from .errors import MillraceError, UnsentRowsError
from .nodes import Nodes
from .route import Request, Route
from .rows import Row, Rows, epoch_ms, line_of, rows_of

BATCH_BYTES = 1 << 20
MOST_BATCHES = 32
PATIENCE = 0.3
BYTES_PER_SECOND_OF_PATIENCE = 2_000_000
BACKLOG_SECONDS = 0.5
FAREWELL_SECONDS = 1.0


@dataclass
class _Batch:
    opened_at: float = field(default_factory=time.monotonic)
    lines: list[str] = field(default_factory=list)
    size: int = 0
    is_sealed: bool = False
    sent_through: str | None = None
    witness: dict[str, str] = field(default_factory=dict)
    """As its latest try had it."""


class Producer:
    """Rows leave at once, or with the next request if one is under way. Safe for any number of threads.

    If a request fails, nothing more is sent, and every later call raises `UnsentRowsError`.
    """

    def __init__(self, nodes: Nodes, stream: str, timeout: float) -> None:
        self.accepted = 0
        """How many rows have been acknowledged."""
        self.late = 0
        """How many of those came behind the stream's watermark."""
        self._route = Route(nodes)
        self._path = f"/v1/streams/{quote(stream, safe='')}/records"
        self._timeout = timeout
        self._id = f"python-{uuid.uuid4()}"
        self._numbers = itertools.count()
        self._witness = nodes.witness
        self._lock = threading.Lock()
        self._changed = threading.Condition(self._lock)
        self._batches: deque[_Batch] = deque()
        self._failure: UnsentRowsError | None = None
        self._has_raised = False
        self._saves_at_once = process.has_ended()
        self._has_stated = False
        self._has_ended = False
        self._closed_because: str | None = None
        threading.Thread(target=self._send_all, name=f"millrace producer of {stream}", daemon=True).start()
        process.finish_at_exit(self.finish)
        process.disown_at_fork(self)

    def __enter__(self) -> "Producer":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def append(self, row: Row | None = None, /, **values: Any) -> None:
        """Adds a row, given as a dict or by keywords. It waits while 32 MiB is unacknowledged."""
        line = line_of(values if row is None else {**row, **values} if values else row)
        with self._lock:
            self._add(line)
        if self._saves_at_once:
            self.flush()

    def extend(self, rows: Rows) -> None:
        """Adds dicts, or a pandas DataFrame's rows. If it raises, the message says how many were added."""
        for index, row in enumerate(rows_of(rows)):
            try:
                self.append(row)
            except MillraceError as error:
                error.args = (f"{error}. Only the first {index:,} rows given to extend were added",)
                raise

    def send_through(self, stamp: datetime.datetime | int | None) -> None:
        """States that no row stamped before this will follow, so the watermark waits for this producer. None ends that."""
        sent_through = "end" if stamp is None else str(epoch_ms(stamp))
        with self._lock:
            self._check_usable()
            if not self._batches or self._batches[-1].is_sealed:
                self._batches.append(_Batch())
                self._changed.notify_all()
            self._batches[-1].sent_through = sent_through
            self._has_stated = True

    def flush(self) -> None:
        """Waits until the rows so far are saved."""
        with self._lock:
            last = self._batches[-1] if self._batches else None
            self._changed.wait_for(lambda: self._failure or not any(batch is last for batch in self._batches))
            self._raise_failure()

    def close(self) -> None:
        """Waits until all rows are saved, and tells the cluster that no more will come. Safe to repeat."""
        with self._lock:
            self._closed_because = "the producer is closed"
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._has_ended)
        self.flush()
        process.forget(self.finish)

    def finish(self) -> None:
        """As `close`, but it does not raise a failure that a call has already raised."""
        if not self._has_raised:
            self.close()

    def _disown(self) -> None:
        """For a forked child, which has no thread to send rows. Those that are buffered are the parent's to send."""
        self._lock = threading.Lock()
        self._changed = threading.Condition(self._lock)
        self._batches = deque()
        self._failure = None
        self._has_ended = True
        self._closed_because = str(process.forked_error("producer"))

    def _add(self, line: str) -> None:
        if self._failure or self._closed_because:
            self._check_usable()
        batches = self._batches
        if not batches or batches[-1].is_sealed or batches[-1].size >= BATCH_BYTES:
            self._changed.wait_for(lambda: self._failure or len(batches) < MOST_BATCHES)
            self._check_usable()
            batches.append(_Batch())
            self._changed.notify_all()
        batches[-1].lines.append(line)
        batches[-1].size += len(line) + 1

    def _check_usable(self) -> None:
        self._raise_failure()
        if self._closed_because:
            raise MillraceError("bad_request", self._closed_because)

    def _raise_failure(self) -> None:
        if self._failure:
            self._has_raised = True
            process.forget(self.finish)
            raise self._failure

    def _send_all(self) -> None:
        try:
            while batch := self._next_batch():
                self._send(batch)
                with self._lock:
                    self._batches.popleft()
                    self._changed.notify_all()
            self._say_finished()
        except MillraceError as error:
            self._fail(error)
        except Exception as error:  # Whoever waits must hear of it.
            self._fail(MillraceError("outcome_unknown", f"the request may have been applied: {error!r}"))
        finally:
            self._route.close()
            with self._lock:
                self._has_ended = True
                self._changed.notify_all()

    def _say_finished(self) -> None:
        """So that the stream does not wait for this producer if its node fails. A caller that states progress does that itself."""
        if self.accepted and not self._has_stated:
            headers = {"Producer-Id": self._id, "Sent-Through": "end"}
            with contextlib.suppress(MillraceError):
                self._route.call(Request("POST", self._path, PATIENCE, b"", lambda: headers), FAREWELL_SECONDS)

    def _fail(self, cause: MillraceError) -> None:
        with self._lock:
            rows = [json.loads(line) for batch in self._batches for line in batch.lines]
            in_doubt = len(self._batches[0].lines) if cause.code == "outcome_unknown" else 0
            self._failure = UnsentRowsError(cause, rows, in_doubt)
            self._batches.clear()
            self._changed.notify_all()

    def _next_batch(self) -> _Batch | None:
        with self._lock:
            self._changed.wait_for(lambda: self._batches or self._closed_because)
            if not self._batches:
                return None
            self._batches[0].is_sealed = True
            return self._batches[0]

    def _send(self, batch: _Batch) -> None:
        body = "\n".join(batch.lines).encode()
        number = next(self._numbers) if batch.lines else None
        patience = PATIENCE + len(body) / BYTES_PER_SECOND_OF_PATIENCE
        request = Request("POST", self._path, patience, body, lambda: self._headers(batch, number), writes=True)
        reply = self._route.call(request, self._timeout)
        if batch.lines:
            self.accepted += reply.fields["accepted"]
            self.late += reply.fields.get("late", 0)
            self._witness.on_ack(
                reply.fields["accepted_at"], batch.witness, reply.headers["Cluster-Id"], reply.headers["Lost-Since"]
            )

    def _headers(self, batch: _Batch, number: int | None) -> dict[str, str]:
        now = time.monotonic()
        headers = {"Content-Type": "application/x-ndjson", "Producer-Id": self._id}
        if number is not None:
            batch.witness = self._witness.headers()
            headers |= {"Producer-Seq": str(number)} | batch.witness
        if batch.sent_through:
            headers["Sent-Through"] = batch.sent_through
        if now - batch.opened_at >= BACKLOG_SECONDS:
            headers["Request-Age"] = str(round(1000 * (now - batch.opened_at)))
        return headers

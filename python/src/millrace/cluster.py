"""The client itself."""

import contextlib
import itertools
import os
import weakref
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Literal
from urllib.parse import quote

from .cursor_file import CursorFile
from .cursors import Cursor, Positions
from .errors import MillraceError
from .feed import Feed
from .nodes import Nodes
from .producer import Producer
from .results import Notice, log_notice, log_staleness
from .route import Request, Route
from .statements import Result, Senders, result_of
from .subscription import Subscription

PATIENCE = 4.0
SQL_BYTES_PER_SECOND_OF_PATIENCE = 100_000
TRIES_AT_KEPT_RESULTS = 5


class Cluster:
    """Safe for any number of threads. Closing it closes its producers, which waits for their acks."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        self._nodes = nodes
        self._timeout = timeout
        self._senders = Senders()
        self._producers: weakref.WeakSet[Producer] = weakref.WeakSet()
        self._subscriptions: weakref.WeakSet[Subscription] = weakref.WeakSet()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def sql(self, statements: str) -> list[Result]:
        """Applies statements, all or none and exactly once. It gives a result for each."""
        body = statements.encode()
        patience = PATIENCE + len(body) / SQL_BYTES_PER_SECOND_OF_PATIENCE
        with self._senders.numbering() as numbering:
            headers = {"Content-Type": "text/plain"} | numbering
            reply = self._call(
                Request("POST", "/v1/sql", patience, body, lambda: headers, writes=True, may_take_long=True)
            )
        return [result_of(fields) for fields in reply["results"]]

    def producer(self, stream: str, *, timeout: float = 120) -> Producer:
        """A request is retried for `timeout` seconds."""
        producer = Producer(self._nodes, stream, timeout)
        self._producers.add(producer)
        return producer

    def subscribe(
        self,
        queries: str | Cursor | Iterable[str | Cursor],
        *,
        cursor_file: str | os.PathLike[str] | None = None,
        start: Literal["kept", "now", "raised"] = "kept",
        on_notice: Callable[[Notice], object] = log_notice,
        on_stale: Callable[[bool], object] = log_staleness,
    ) -> Subscription:
        """Follows queries or alarms. Each goes on from the cursor file, its `Cursor` or `start`, in that order.

        `on_notice` hears of every mark and notice, and of each end and next life of a query, and `on_stale` of when results cease and begin to get through.
        Both are called while you ask for the next window, and by default they log.
        """
        if start not in ("kept", "now", "raised"):
            raise MillraceError("bad_request", f"start is 'kept', 'now' or 'raised', and not {start!r}")
        wanted = [queries] if isinstance(queries, str | Cursor) else list(queries)
        with contextlib.ExitStack() as on_failure:
            file = (
                None if cursor_file is None else on_failure.enter_context(contextlib.closing(CursorFile(cursor_file)))
            )
            saved = file.load() if file else {}
            places = [saved.get(query if isinstance(query, str) else query.name, query) for query in wanted]
            alarms = {
                query if isinstance(query, str) else query.name
                for query in wanted
                if start == "raised" or (isinstance(query, Cursor) and query.raised)
            }
            for attempt in itertools.count():
                positions = Positions(self._cursor_of(place, start, attempt) for place in places)
                try:
                    feed = Feed(self._nodes, positions, on_stale)
                    subscription = Subscription(feed, positions, alarms, file, on_notice, self._timeout)
                    break
                except MillraceError as error:
                    if error.code != "past_retention" or start != "kept" or attempt == TRIES_AT_KEPT_RESULTS:
                        raise
            on_failure.pop_all()
        self._subscriptions.add(subscription)
        return subscription

    def status(self) -> dict[str, Any]:
        """The leader's view of the nodes, shards and problems."""
        return self._call(Request("GET", "/v1/status", PATIENCE))

    def close(self) -> None:
        with contextlib.ExitStack() as closing:
            for subscription in list(self._subscriptions):
                subscription.abandon()
            for producer in list(self._producers):
                closing.callback(producer.finish)

    def _cursor_of(self, place: str | Cursor, start: str, attempt: int) -> Cursor:
        """Most queries have kept all their results, so it asks where those begin only once 0 has been refused."""
        if isinstance(place, Cursor):
            return place
        if start != "kept":
            return Cursor(place, raised=start == "raised")
        kept = Request("GET", f"/v1/queries/{quote(place, safe='')}/kept", PATIENCE)
        return Cursor(place, after=self._call(kept)["after"] if attempt else 0)

    def _call(self, request: Request) -> dict[str, Any]:
        with contextlib.closing(Route(self._nodes)) as route:
            return route.call(request, self._timeout).fields


def connect(
    urls: str | Iterable[str] | None = None,
    *,
    token: str | None = None,
    ca: str | os.PathLike[str] | None = None,
    timeout: float = 30,
) -> Cluster:
    """Give several nodes' URLs, since no others are used. A statement is retried for `timeout` seconds.

    What is left out comes from MILLRACE_URL, MILLRACE_TOKEN_FILE or MILLRACE_TOKEN, and MILLRACE_CA, as for the commands.
    """
    if urls is None:
        urls = os.environ.get("MILLRACE_URL") or "http://127.0.0.1:7400"
    if token is None:
        token_file = os.environ.get("MILLRACE_TOKEN_FILE")
        token = Path(token_file).read_text("utf-8-sig") if token_file else os.environ.get("MILLRACE_TOKEN")
    nodes = Nodes(
        urls.split(",") if isinstance(urls, str) else list(urls),
        token.strip() if token else None,
        ca or os.environ.get("MILLRACE_CA") or None,
    )
    return Cluster(nodes, timeout)

"""Clients that take more than their share, beside one that does not."""

import itertools
import json
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from .. import api
from ..checks.evidence import unless
from ..limits.target import Target, equal
from .site import results
from .steady import Steady

_PROMPT_MS = 300
_FLOOD_S = 20
_FLOODERS = 48


def deaf_subscribers(site):
    """P30. Each is owed 60 MB, far more than its socket holds."""
    with site.cluster() as cluster, Steady(cluster) as load, ExitStack() as deaf:
        target = Target(cluster.urls)
        stream = target.stream("n INT, note VARCHAR")
        loud = target.query(f"SELECT n, note FROM {stream}")
        for _ in range(30):
            deaf.enter_context(api.subscribe(target.url(), {loud: 0, "seconds": 0}))
        since = api.now()
        for n in range(300):
            last = target.supply(stream, json.dumps({"n": n, "note": site.random.randbytes(100_000).hex()}).encode())
            time.sleep(0.05)
        yield from load.goes_on(since)
        delays = load.delays(since)
        yield unless(statistics.median(delays) < _PROMPT_MS, lambda: f"beside them, results were late by {delays} ms")
        heard = [row["n"] for line in results(target.url(), loud, last + 1) for row in line["rows"]]
        yield equal("what another subscriber of their query gets", heard, list(range(300)))
        yield from _slow_query(target)
        yield from load.verdicts()


def _slow_query(target):
    stream = target.stream("ts TIMESTAMP, WATERMARK FOR ts AS ts")
    stuck = target.query(f"SELECT COUNT(*) AS n FROM TUMBLE({stream}, ts, INTERVAL '1' SECOND) GROUP BY window_end")
    with api.subscribe(target.url(), {stuck: 0, "seconds": 0}) as lines:
        heard = list(itertools.takewhile(lambda _: api.now() < lines.sent + 5000, map(json.loads, lines)))
    newest = max((line.get("window_end", 0) for line in heard), default=0)
    yield unless(newest > lines.sent, lambda: f"a slow query held another's windows back, at {newest}")
    yield unless(all(line.get("progress", 0) < lines.sent for line in heard), lambda: "progress passed a slow query")


def turns_in_an_overload(site):
    """P70. One producer floods a node, on many connections."""
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        shared = target.stream("meter BIGINT, kw DOUBLE")
        target.sql("CREATE STREAM urgent (meter BIGINT, kw DOUBLE) WITH (priority = 'high')")
        header, row = b"meter,kw\n", b"123456,2.5\n"
        deadline = time.monotonic() + _FLOOD_S

        def send(stream, numberings, rows, rest_s):
            statuses = Counter()
            body = header + row * rows
            while time.monotonic() < deadline:
                reply = api.call(
                    cluster.urls[0], "POST", api.records_path(stream), body, api.CSV | next(numberings), 30
                )
                statuses[reply.status] += 1
                time.sleep(rest_s)
            return statuses

        with ThreadPoolExecutor(_FLOODERS + 2) as pool:
            floods = [pool.submit(send, shared, itertools.repeat({}), 100_000, 0.02) for _ in range(_FLOODERS)]
            light = pool.submit(send, shared, api.numberings("light"), 1, 0.05)
            urgent = pool.submit(send, "urgent", api.numberings("urgent"), 1, 0.05)
        flood = sum((each.result() for each in floods), Counter())
        for who, statuses in {"the flood": flood, "the light one": light.result(), "urgent": urgent.result()}.items():
            print(f"    replies to {who}: {dict(statuses)}")
        if flood[429]:
            yield equal("refusals at high priority", urgent.result()[429], 0)
            shares = [statuses[429] / statuses.total() for statuses in (light.result(), flood)]
            yield unless(
                shares[0] < shares[1] / 2, lambda: f"the light producer and the flood were refused in {shares}"
            )


DRILLS = [deaf_subscribers, turns_in_an_overload]

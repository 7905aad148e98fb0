"""Records producers of many habits while nodes stall, and has the judge of promises 9 and 10 read the history."""

import json
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .. import api
from ..local import ClusterError
from .habits import HABITS, Producer
from .stalls import STALLS, Stalls
from .subscriber import Subscriber

__all__ = ["HABITS", "STALLS", "judge", "record"]

JUDGE = Path(__file__).resolve().parents[2] / "judge" / "run"
# Half a second for the cluster to see a stall, and the rest for this program's own threads.
ORDINARY_MS = 750
DELAY_MS = 2000
SILENCE_MS = 3000
REPLAY_BEHIND_MS = 3_600_000
WATERMARKS = {"none": None, "clock": "accepted_at", "data": "ts"}


@dataclass(frozen=True)
class Stream:
    name: str
    watermark: str
    habits: tuple
    behind_ms: int = 0

    def sql(self):
        follows = WATERMARKS[self.watermark]
        rule = f", WATERMARK FOR ts AS {follows} - {_interval(DELAY_MS)}" if follows else ""
        return f"CREATE STREAM {self.name} (ts TIMESTAMP, sender VARCHAR, request VARCHAR{rule})"

    def queries(self):
        """Each is its line of the history, and its statement."""
        shapes = [("accepted_at", 1000), ("accepted_at", 20_000)]
        for column, size in shapes + [("ts", 1000), ("ts", 4000)] * (self.watermark != "none"):
            name, form = f"{self.name}_{column}_{size}", "measured" if column == "ts" else "arrival"
            yield (
                {"name": name, "stream": self.name, "form": form, "size": size, "slide": 1000, "counts": True},
                f"CREATE QUERY {name} AS SELECT request, COUNT(*) AS n"
                f" FROM HOP({self.name}, {column}, {_interval(1000)}, {_interval(size)}) GROUP BY window_end, request",
            )
        name = f"{self.name}_silent"
        yield (
            {"name": name, "stream": self.name, "form": "silence", "size": SILENCE_MS, "slide": 1, "counts": False},
            f"CREATE ALARM {name} ON {self.name} PER sender RAISE WHEN SILENT FOR {SILENCE_MS // 1000} SECONDS",
        )


def _interval(ms):
    return f"INTERVAL '{ms / 1000}' SECOND"


def _draw_streams(habits, random):
    """Most have one producer, so that no other's wait hides a missing mark. A watermark on the data needs another to move it."""
    for habit in habits:
        yield Stream(f"{habit}_clock", "clock", (habit,))
        yield random.choice(
            [
                Stream(f"{habit}_none", "none", (habit,)),
                Stream(f"{habit}_data", "data", (habit, "fails_over")),
                Stream(f"{habit}_replay", "data", (habit, "fails_over"), REPLAY_BEHIND_MS),
                Stream(f"{habit}_mixed", "clock", (habit, random.choice(habits))),
            ]
        )


def _create(streams, url):
    """Gives the queries' lines of the history."""
    queries = [query for stream in streams for query in stream.queries()]
    reply = api.sql(url, ";".join([stream.sql() for stream in streams] + [text for _, text in queries]), timeout=60)
    if reply.status != 200:
        raise ClusterError(f"the queries were not created: {reply.body}")
    starts = {result["name"]: result.get("starts_at") for result in reply.body["results"]}
    return [line | {"starts_at": starts[line["name"]]} for line, _ in queries]


def _subscribers(label, streams, queries, urls, random):
    """A slow watermark holds back a subscription's progress, so each kind of time has its own."""
    by_name, groups = {stream.name: stream for stream in streams}, {}
    for query in queries:
        stream = by_name[query["stream"]]
        group = f"{stream.watermark}-{stream.behind_ms}" if query["form"] == "measured" else "arrival"
        groups.setdefault(group, []).append(query["name"])
    return [Subscriber(f"{label}-{group}", names, urls, Random(random.random())) for group, names in groups.items()]


def _start(targets, *arguments):
    threads = [threading.Thread(target=target, args=arguments, daemon=True) for target in targets]
    for thread in threads:
        thread.start()
    return threads


def _join(threads, what):
    deadline = time.monotonic() + 180
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
        if thread.is_alive():
            raise ClusterError(f"{what} did not finish")


def _landings(streams, url):
    """When each request entered the log, which a producer with no id may never have heard."""
    landed = {}
    for stream in streams:
        reply = api.read_lines(url, api.records_path(stream.name), timeout=30)
        if reply.status != 200:
            raise ClusterError(f"{stream.name} could not be read back: {reply.body}")
        landed |= {row["request"]: row["accepted_at"] for row in reply.body["lines"]}
    return landed


def record(cluster, path, seed, seconds, habits, stalls):
    random, urls = Random(seed), cluster.urls
    streams = list(_draw_streams(habits, random))
    queries = _create(streams, urls[0])
    producers = [
        Producer(f"{stream.name}.{i}", stream.name, HABITS[habit], urls, Random(random.random()), stream.behind_ms)
        for stream in streams
        for i, habit in enumerate(stream.habits)
    ]
    print(*producers, sep="\n", flush=True)
    live, later = (_subscribers(label, streams, queries, urls, random) for label in ("live", "later"))
    stopping, through = threading.Event(), float("inf")

    def has_all(subscriber):
        return subscriber.log_progress > through

    following = _start([subscriber.follow for subscriber in live], has_all)
    producing = _start([producer.run for producer in producers], stopping)
    time.sleep(20)
    faults = Stalls(cluster, Random(seed))
    faults.cause(stalls, seconds)
    time.sleep(10)
    stopping.set()
    _join(producing, "the producers")
    through = api.now() + 2 * DELAY_MS
    _join(following + _start([subscriber.follow for subscriber in later], has_all), "the subscribers")
    landed = _landings(streams, urls[0])

    with path.open("w") as out:

        def write(kind, line):
            print(json.dumps({"kind": kind} | line), file=out)

        write("run", {"ordinary_ms": ORDINARY_MS})
        for stream in streams:
            write("stream", {"name": stream.name, "watermark": stream.watermark, "delay_ms": DELAY_MS})
        for query in queries:
            write("query", query)
        for fault in faults.faults:
            write("fault", fault)
        for request in (request for producer in producers for request in producer.requests):
            write("request", request | {"accepted_at": landed.get(request["id"])})
        for subscriber in live + later:
            write("subscriber", {"name": subscriber.name, "queries": subscriber.queries, "after": 0})
            for line in subscriber.lines:
                write("line", {"subscriber": subscriber.name, "line": line})


def judge(path):
    return subprocess.run([JUDGE, path]).returncode

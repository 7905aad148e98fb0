"""Stops an older release in mid-window, and starts this one on its folders."""

import json
import subprocess
import time
from random import Random

from . import api, checks, heavy
from .heavy import Heavy
from .limits.target import Target, accepted, equal
from .local import MILLRACE, ClusterError
from .recording.heavy_user import read_windows

ENDINGS = ("stop", "kill", "crash-loop")

_PATIENCE_S = 180
_BUSY = [Heavy(skipped, 1000, 2000) for skipped in range(8)]
# Where there are heavy lanes, the first goes straight to one, since it has the keys of a query that is there.
_LONG = {"busy": [Heavy(10, 20_000, 60_000)], "calm": [Heavy(11), Heavy(12, 20_000, 60_000)]}
_ALERTS = [Heavy(skipped) for skipped in range(300)]


class _Story:
    """What the clients have defined, sent and heard."""

    def __init__(self, cluster):
        self.target = Target(cluster.urls)
        self.times = {"busy": [], "calm": []}
        self.queries = {}
        self.heard = {}
        for stream in self.times:
            self.target.sql(f"CREATE STREAM {stream} (meter BIGINT)")

    def define(self, stream, queries):
        for query in queries:
            name = self.target.query(query.select(stream))
            self.queries[name] = (query, stream, len(self.times[stream]))
            self.heard[name] = []

    def send(self, stream, body):
        return self.target.ingest(stream, heavy.as_csv(body), api.CSV | api.numbered(stream, body))

    def send_next(self, stream):
        reply = self.send(stream, len(self.times[stream]))
        if complaint := accepted(f"records for {stream}", reply):
            raise ClusterError(complaint)
        self.times[stream].append(reply.body["accepted_at"])

    def read(self, heard, until):
        deadline = time.monotonic() + _PATIENCE_S
        while not read_windows(self.target.url(), heard, until, Random()) and time.monotonic() < deadline:
            time.sleep(0.1)


def run(cluster, ending):
    """`cluster` has been started by the older release's launcher."""
    old = cluster.launcher
    story = _Story(cluster)
    if ending == "crash-loop":
        _leave_in_a_crash_loop(cluster, story)
    else:
        _leave_in_mid_window(cluster, story)
    if ending == "kill":
        for node in cluster.nodes:
            node.kill()
    cluster.stop()
    cluster.launcher = MILLRACE
    cluster.start()
    story.send_next("calm")
    if ending != "crash-loop":
        story.send_next("busy")
    return checks.report(
        [
            ("repeats_are_still_known", _repeats(story)),
            ("every_record_is_there", _records(story)),
            ("every_window_is_right", _windows(story)),
            ("the_old_client_works", _old_client(old, cluster.urls[0])),
            ("no_node_stops", (None if node.is_running() else f"{node.address} exited" for node in cluster.nodes)),
        ]
    )


def _leave_in_mid_window(cluster, story):
    story.define("busy", _BUSY)
    while not _settled_heavy_queries(story):
        story.send_next("busy")
        time.sleep(1)
    for stream, queries in _LONG.items():
        story.define(stream, queries)
        story.send_next(stream)
    story.read(story.heard, api.now())
    print(f"heavy at the stop: {_settled_heavy_queries(story)} of {list(story.queries)}")
    for stream in _LONG:
        story.send_next(stream)


def _settled_heavy_queries(story):
    listed = story.target.call("GET", "/v1/status").body["heavy_queries"]
    return [entry["query"] for entry in listed if not entry["moving"]]


def _leave_in_a_crash_loop(cluster, story):
    story.define("calm", _LONG["calm"])
    story.send_next("calm")
    story.define("busy", _ALERTS)
    story.send_next("busy")
    for _ in range(2):
        deadline = time.monotonic() + _PATIENCE_S
        while sum(node.is_running() for node in cluster.nodes) > 1:
            if time.monotonic() > deadline:
                raise ClusterError("the older release did not crash; give it a smaller heap")
            time.sleep(0.2)
        try:
            cluster.start()
        except ClusterError:
            return


def _repeats(story):
    for stream, times in story.times.items():
        reply = story.send(stream, 0).body
        yield equal(f"a repeat for {stream}", (reply.get("duplicate"), reply.get("accepted_at")), (True, times[0]))


def _records(story):
    for stream, times in story.times.items():
        wanted = [(meter, time) for body, time in enumerate(times) for meter in heavy.meters(body)]
        yield equal(stream, [(row["meter"], row["accepted_at"]) for row in story.target.records(stream)], wanted)


def _windows(story):
    """Both for a subscriber who goes on from before the stop, and for one who starts afresh."""
    until = max(times[-1] for times in story.times.values()) + max(q.size for q, *_ in story.queries.values())
    time.sleep(max(0, until - api.now()) / 1000)
    for name, (query, stream, first) in story.queries.items():
        wanted = query.windows(story.times[stream], first)
        for heard in (story.heard[name], []):
            story.read({name: heard}, until)
            yield equal(f"{name}, {query}", heard, wanted)


def _old_client(launcher, url):
    def command(*arguments, given=None):
        return subprocess.run(arguments, input=given, capture_output=True, text=True, timeout=_PATIENCE_S)

    root = launcher.parent
    steps = [
        command(launcher, "status", "--url", url),
        command(launcher, "sql", "CREATE STREAM old (n INT); CREATE QUERY seen AS SELECT n FROM old", "--url", url),
        command(launcher, "ingest", "old", "--format", "csv", "--url", url, given="n\n7\n"),
        command(launcher, "sql", "DROP QUERY seen", "--url", url),
        command(launcher, "sql", "SHOW QUERIES", "--url", url),
        tail := command(launcher, "tail", "seen", "--from-start", "--json", "--url", url),
    ]
    yield from (equal(f"{step.args[1:]}: {step.stderr}", step.returncode, 0) for step in steps)
    yield equal("tail", [line["rows"] for line in map(json.loads, tail.stdout.splitlines()[:1])], [[{"n": 7}]])
    examples = root / "examples"
    for program in (["sh", "sags.sh"], ["python3", "sags.py"], ["java", "-cp", root / "millrace.jar", "Sags.java"]):
        done = command(*program[:-1], examples / program[-1], url)
        yield equal(f"{program[-1]}: {done.stderr}", (done.returncode, "198.4" in done.stdout), (0, True))

"""A light load beside a drill: one producer and one subscriber, who both move on to another node when they must."""

import itertools
import json
import threading
import time
from collections import defaultdict
from itertools import pairwise

from .. import api
from ..checks.evidence import unless
from ..limits.target import Target, accepted, equal
from .site import eventually, log_of, require, results

WINDOW_MS = 1000
# A short stall: a node is given up after a second, and may be one of two that are tried in vain.
STALL_MS = 4000


class Steady:
    """Record n is request n of the stream `steady`. The query `seconds` counts and sums them."""

    def __init__(self, cluster):
        self.acks = []
        self.heard = []
        self._urls = cluster.urls
        self._heard_at = []
        self._producing = threading.Event()
        self._following = threading.Event()
        text = """CREATE STREAM steady (n BIGINT) WITH (retention = '30 minutes');
            CREATE QUERY seconds WITH (retention = '30 minutes') AS SELECT COUNT(*) AS n, SUM(n) AS total
            FROM TUMBLE(steady, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end"""
        require(accepted(text, Target(cluster.urls).sql(text)))

    def __enter__(self):
        self._producing.set()
        self._following.set()
        self._producer = threading.Thread(target=self._produce, daemon=True)
        self._producer.start()
        threading.Thread(target=self._follow, daemon=True).start()
        self.await_more()
        return self

    def __exit__(self, *_):
        self._producing.clear()
        self._following.clear()

    def await_more(self):
        """Until a window has come that is later than all that has been acknowledged."""
        last = self.acks[-1].body["accepted_at"] if self.acks else 0
        eventually("more results", lambda: self.heard and self.heard[-1].get("window_start", 0) > last)

    def goes_on(self, since):
        for what, times in (("acknowledgment", [ack.got for ack in self.acks]), ("result", self._heard_at)):
            longest = max(b - a for a, b in pairwise([since, *(time for time in times if time > since), api.now()]))
            yield unless(longest <= STALL_MS + WINDOW_MS * (what == "result"), lambda: f"no {what} for {longest} ms")

    def delays(self, since):
        return [time - line["window_end"] for time, line in zip(self._heard_at, self.heard) if time > since]

    def stop_producing(self):
        """Once the request under way has been acknowledged."""
        count = len(self.acks)
        eventually("an acknowledgment", lambda: len(self.acks) > count or not self._producer.is_alive())
        self._producing.clear()
        self._producer.join()

    def verdicts(self, urls=None):
        """Ends the load. The log and the results on each node must be just what was acknowledged."""
        self.stop_producing()
        times = [ack.body["accepted_at"] for ack in self.acks]
        yield equal("the order of accepted_at", times, sorted(times))
        wanted = serial_run(times)
        eventually("the last window", lambda: self.heard[-1].get("window_end", 0) >= max(wanted))
        self._following.clear()
        yield equal("what the subscriber heard", by_end(self.heard), wanted)
        yield equal("how many lines it heard", len(self.heard), len(wanted))
        for url in urls or self._urls:
            yield equal(f"the log on {url}", read_back(url), list(enumerate(times)))
            yield equal(f"the results on {url}", results(url, "seconds", max(wanted), after_faults=True), self.heard)

    def _produce(self):
        for url in itertools.cycle(self._urls):
            while True:
                n = len(self.acks)
                headers = api.NDJSON | api.numbered("steady", n)
                reply = api.call(url, "POST", api.records_path("steady"), b'{"n": %d}' % n, headers, timeout=1)
                if reply.status == 200:
                    self.acks.append(reply)
                time.sleep(0.05)
                if not self._following.is_set() or (reply.status == 200 and not self._producing.is_set()):
                    return
                if reply.status != 200:
                    break

    def _follow(self):
        cursor = 0
        for url in itertools.cycle(self._urls):
            with api.subscribe(url, {"seconds": cursor}, timeout=1) as lines:
                for line in map(json.loads, lines if lines.status == 200 else []):
                    if not self._following.is_set():
                        return
                    cursor = line.get("window_end", line.get("progress", cursor))
                    if "query" in line:
                        self._heard_at.append(api.now())
                        self.heard.append(line)
            if not self._following.is_set():
                return
            time.sleep(0.05)


def end_of(time):
    return (time // WINDOW_MS + 1) * WINDOW_MS


def serial_run(times):
    """The rows of `seconds` by window end, if record n was accepted at `times[n]`."""
    numbers = defaultdict(list)
    for n, accepted_at in enumerate(times):
        numbers[end_of(accepted_at)].append(n)
    return {end: [{"n": len(each), "total": sum(each)}] for end, each in numbers.items()}


def by_end(lines):
    return {line.get("window_end"): line.get("rows", line) for line in lines}


def read_back(url):
    return [(row["n"], row["accepted_at"]) for row in log_of(url, "steady")]

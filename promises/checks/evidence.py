"""A history, indexed for the checks."""

import json
import math
from collections import defaultdict
from functools import cache

from ..queries import QUERIES
from ..workload import DELAY_MS
from .expectations import Expectations
from .holds import Holds
from .ticks import Ticks

CLOCK_SLACK_MS = 100


def unless(kept, complaint):
    """A check's verdict on one case. `complaint` is called only if the promise was broken."""
    return None if kept else complaint()


def exactly(value):
    """Text that differs whenever a bit or a type does. Python holds 1, 1.0 and True equal."""
    return json.dumps(value, sort_keys=True)


class Evidence:
    def __init__(self, events):
        self.events = events
        self.run = events["run"][0]
        self.lines = [event.content for event in events["line"]]
        self.requests = {request.name: request for request in events["request"]}
        for request in self.requests.values():
            request.attempts = []
        for attempt in events["attempt"]:
            self.requests[attempt.request].attempts.append(attempt)
        for request in self.requests.values():
            request.acks = sorted((a for a in request.attempts if a.status == 200), key=lambda ack: ack.got)
        self.acked = [request for request in self.requests.values() if request.acks]
        self.holds = Holds(events)
        self.lives = self._lives()
        # By stream, the spans of its `delayed` notices.
        self.delays = defaultdict(set)
        for line in self.lines:
            if line.get("short", {}).get("cause") == "delayed" and "stream" in line:
                self.delays[line["stream"]].add((line["short"]["from"], line["short"]["to"]))
        self.whole_logs = [read for read in events["log"] if read.limit is None and read.ending == "complete"]
        # Entries are [offset, accepted_at, request, row_no, digest]. Other reads are compared with the first whole one.
        self.logs = {read.stream: read.records for read in reversed(self.whole_logs)}
        self.log = self.logs.get(self.run.stream, [])
        self.entries = defaultdict(list)
        for log in self.logs.values():
            for entry in log:
                self.entries[entry[2]].append(entry)
        self.subscriptions = [s for s in events["subscription"] if s.status == 200]
        self.ticks = Ticks(events, self.logs)
        self.expectations = Expectations(self)
        self.expected = cache(self.expectations.lines)
        self.late_notices = cache(self.expectations.late_notices)
        self.broken_holds = cache(self.expectations.broken_holds)

    def _lives(self):
        """`lag` is how far a life's own clock is behind the log's, and `last_end` is that clock's time at its DROP."""
        lives = defaultdict(list)
        for life in self.events["life"]:
            life.ends_at = life.last_end = math.inf
            life.lag = DELAY_MS if life.template in QUERIES and QUERIES[life.template].clock == "seen" else 0
            lives[life.name].append(life)
        for drop in self.events["drop"]:
            life = next(life for life in lives[drop.name] if life.ends_at == math.inf)
            life.ends_at = drop.ends_at
            life.last_end = self.own_time(life, drop.ends_at)
        return lives

    def life_of(self, line):
        """A name's lives may be on either clock. The windows of each end after the last that those before it gave."""
        end = line["lost"]["to"] if "lost" in line else line["window_end"]
        lives = self.lives[line["query"]]
        return next((life for life in lives if end <= life.last_end), lives[-1])

    def is_measured(self, line):
        return bool(self.life_of(line).lag)

    def own_time(self, life, time):
        return self.holds.clock(time) - life.lag if life.lag else time

    def lines_of(self, subscription):
        return [(time, self.lines[number]) for time, number in subscription.lines]

    def probes(self, check):
        """Judges the probes that name this check. One that got no final answer proves nothing."""
        for probe in self.events["probe"]:
            status, body = probe.reply["status"], probe.reply["body"]
            if probe.check == check and status not in (0, 429, 503):
                code = body.get("error", {}).get("code")
                kept = (status, code) == (probe.status, probe.code) and probe.body in (None, body)
                yield unless(
                    kept, lambda: f"{probe.what}: wanted {probe.status} {probe.body or probe.code}, got {probe.reply}"
                )


def describe(subscription):
    return f"the {subscription.purpose} subscription to {subscription.node} at {subscription.sent}"

"""A history, indexed for the checks."""

import math
from collections import defaultdict
from functools import cache

from .. import serial, workload

CLOCK_SLACK_MS = 100


def unless(kept, complaint):
    """A check's verdict on one case. `complaint` is called only if the promise was broken."""
    return None if kept else complaint()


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
        self.lives = self._lives()
        self.whole_logs = [read for read in events["log"] if read.limit is None and read.ending == "complete"]
        # Entries are [offset, accepted_at, request, row_no, digest]. The other nodes' logs are compared with this one.
        self.log = self.whole_logs[0].records if self.whole_logs else []
        self.entries = defaultdict(list)
        for entry in self.log:
            self.entries[entry[2]].append(entry)
        self.subscriptions = [s for s in events["subscription"] if s.status == 200]
        self.expected = cache(self._expected)
        self._rows = [self.requests[name].rows[row] | {"accepted_at": at} for _, at, name, row, _ in self.log]

    def _lives(self):
        lives = defaultdict(list)
        for life in self.events["life"]:
            life.ends_at = math.inf
            lives[life.name].append(life)
        for drop in self.events["drop"]:
            life = next(life for life in lives[drop.name] if life.ends_at == math.inf)
            life.ends_at = drop.ends_at
        return lives

    def _expected(self, name):
        """The windows of all a name's lives, by `window_end`, in order, from the rows as they were sent."""
        horizon = max((line.get("window_end") or line.get("progress", 0) for line in self.lines), default=0)
        lines = {}
        for life in self.lives[name]:
            query = workload.QUERIES[life.template]
            lines |= serial.windows(query, self._rows, life.starts_at, min(life.ends_at, horizon))
        return lines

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

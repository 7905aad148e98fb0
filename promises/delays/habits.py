"""Producers with the habits of real ones. Each notes every try of every request, and judges nothing."""

import collections
import json
import threading
import time
from dataclasses import dataclass

from .. import api

PATIENT = 120
# A producer must stay within 63 of its lowest unanswered number.
MOST_AHEAD = 60


@dataclass(frozen=True)
class Habit:
    # `stays` at one node, `fails over` to the next, takes them `in turn` or `at random`, or takes them in turn and `rests` one that failed.
    route: str = "fails over"
    in_flight: int = 1
    # It has `one` id, a `new` one for each request, or `none`.
    ids: str = "one"
    numbers_by_clock: bool = False
    # Seconds between readings. None is drawn from the seed.
    period: float | None = None
    newest_first: bool = False
    tells_age: bool = False
    # It takes no reading while it waits for a reply.
    blocks: bool = False


HABITS = {
    "stays": Habit(route="stays"),
    "stays_in_flight": Habit(route="stays", in_flight=MOST_AHEAD),
    "fails_over": Habit(),
    "in_flight": Habit(in_flight=MOST_AHEAD),
    "in_flight_gaps": Habit(in_flight=MOST_AHEAD, numbers_by_clock=True),
    "in_turn": Habit(route="in turn"),
    "in_turn_in_flight": Habit(route="in turn", in_flight=MOST_AHEAD),
    "in_turn_gaps": Habit(route="in turn", numbers_by_clock=True, period=1.3),
    "at_random": Habit(route="at random"),
    "rests": Habit(route="rests"),
    "new_ids": Habit(ids="new"),
    "no_id": Habit(ids="none"),
    "newest_first": Habit(newest_first=True),
    "newest_first_aged": Habit(newest_first=True, tells_age=True),
    "blocks": Habit(blocks=True),
    "slow": Habit(period=7),
    "rare": Habit(period=310),
    "rare_new_ids": Habit(ids="new", period=310),
}


class Producer:
    """Takes a reading each period, whose stamp is `behind_ms` before the clock."""

    def __init__(self, name, stream, habit, urls, random, behind_ms=0):
        self.requests = []
        self._name, self._stream, self._habit, self._urls = name, stream, habit, urls
        self._random, self._behind_ms = random, behind_ms
        self._period = habit.period or random.uniform(0.2, 0.4)
        # With no id, a request that may have been applied cannot be sent again.
        self._timeout = PATIENT if habit.ids == "none" else random.choice([0.6, 1.3, 3.1, 4.9, 12, 30])
        self._node = random.randrange(len(urls))
        self._rested_until = collections.defaultdict(float)
        self._readings = collections.deque()
        self._unanswered = set()
        self._changed = threading.Condition()

    def __str__(self):
        return f"{self._name}: a reading each {self._period:.2f} s, a time-out of {self._timeout} s"

    def run(self, stopping):
        due = time.monotonic() + self._random.uniform(0, min(self._period, 5))
        while not stopping.is_set() or self._readings or self._unanswered:
            with self._changed:
                is_due = time.monotonic() >= due
                if is_due:
                    due = max(due + self._period, time.monotonic())
                    if not stopping.is_set() and not (self._habit.blocks and self._unanswered):
                        self._readings.append(api.now())
                # One that sends its newest rows first works off its backlog beside them.
                if self._readings and self._has_room() and (is_due or not self._habit.newest_first):
                    self._launch()
                self._changed.wait(min(1, due - time.monotonic()))

    def _has_room(self):
        ahead = len(self.requests) - min(self._unanswered, default=len(self.requests))
        return len(self._unanswered) < self._habit.in_flight and ahead < MOST_AHEAD

    def _launch(self):
        habit, place = self._habit, len(self.requests)
        take = self._readings.pop if habit.newest_first else self._readings.popleft
        made = [take() for _ in range(min(2 if habit.tells_age else 4, len(self._readings)))]
        request = {
            "id": f"{self._name}/{place}",
            "stream": self._stream,
            "sender": self._name,
            "producer": {"one": self._name, "new": f"{self._name}-{place}", "none": None}[habit.ids],
            "number": api.now() * 100 + place % 100 if habit.numbers_by_clock else place if habit.ids == "one" else 0,
            "made_at": min(made),
            "stamps": [each - self._behind_ms for each in made],
            "tries": [],
        }
        self.requests.append(request)
        self._unanswered.add(place)
        node = self._node if habit.route in ("stays", "fails over") else self._next_node()
        threading.Thread(target=self._send, args=(request, place, node), daemon=True).start()

    def _next_node(self):
        count = len(self._urls)
        if self._habit.route == "at random":
            return self._random.randrange(count)
        turns = [(self._node + step) % count for step in range(1, count + 1)]
        self._node = next((node for node in turns if self._rested_until[node] < time.monotonic()), turns[0])
        return self._node

    def _after_failing_at(self, node):
        if self._habit.route == "fails over" and self._node == node:
            self._node = (node + 1) % len(self._urls)
        if self._habit.route == "rests":
            self._rested_until[node] = time.monotonic() + 10
        return self._node if self._habit.route in ("stays", "fails over") else self._next_node()

    def _send(self, request, place, node):
        rows = ({"ts": stamp, "sender": self._name, "request": request["id"]} for stamp in request["stamps"])
        body = "\n".join(map(json.dumps, rows)).encode()
        number = api.numbered(request["producer"], request["number"]) if request["producer"] else {}
        while True:
            age = api.now() - min([request["made_at"], *self._readings.copy()])
            aged = {"Request-Age": str(age)} if self._habit.tells_age and age >= 500 else {}
            url, path = self._urls[node], api.records_path(self._stream)
            reply = api.call(url, "POST", path, body, api.NDJSON | number | aged, self._timeout)
            request["tries"].append({"node": url, "sent_at": reply.sent, "ended_at": reply.got, "outcome": _outcome(reply)})
            is_safe = number or reply.written is None or reply.error.get("retryable")
            if reply.is_final or not is_safe:
                break
            with self._changed:
                node = self._after_failing_at(node)
            time.sleep(0.1)
        with self._changed:
            self._unanswered.remove(place)
            self._changed.notify()


def _outcome(reply):
    if reply.status == 200:
        return "repeated" if reply.body["duplicate"] else "accepted"
    return "unanswered" if reply.status == api.NO_REPLY else "refused"

"""Producers: careful ones that number their requests, and careless ones that do not."""

import gzip
import threading
from contextlib import contextmanager
from dataclasses import asdict

from .. import api, workload

NUMBER_SPAN = 63


class Request:
    """An ingest request. Its purpose is `numbered`, `unnumbered`, `conflict`, `invalid`, `move` or `points`."""

    def __init__(self, run, random, stream, purpose, numbering=None, now=None, alter=lambda row: None):
        """`now` is the time of the device that stamps the rows. `alter` may change each row."""
        self.run = run
        self.stream = stream
        self.name = run.unique("r").removeprefix(run.prefix)
        self.path = api.records_path(stream)
        self.rows = workload.draw_rows(random, self.name, random.choice([1, 1, 2, 3, 5, 8, 30]), now or api.now())
        for row in self.rows:
            alter(row)
        if purpose == "invalid":
            random.choice(self.rows)["small"] = 2**31
        media_type, self.body = self.encode(random)
        self.headers = media_type | (numbering or {})
        if random.random() < 0.1:
            self.body = gzip.compress(self.body)
            self.headers["Content-Encoding"] = "gzip"
        run.recorder.write("request", name=self.name, stream=stream, purpose=purpose, rows=self.rows)

    def encode(self, random):
        media_type, encode = random.choice([(api.NDJSON, workload.as_ndjson), (api.CSV, workload.as_csv)])
        return media_type, encode(self.rows)

    def send(self, url, stale=False):
        """`stale` says that the producer's numbers may have moved too far on for this one to be remembered."""
        reply = api.call(url, "POST", self.path, self.body, self.headers, timeout=2)
        self.run.recorder.write("attempt", request=self.name, node=url, stale=stale, **asdict(reply))
        if reply.status == 200:
            self.run.acked_offsets[self.stream] = reply.body["first_offset"]
            self.run.acked_through = reply.body["accepted_at"] + 1
        return reply

    def send_at_once(self, urls):
        threads = [threading.Thread(target=self.send, args=(url,)) for url in urls]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def deliver(self, random):
        """Sends it until it has a final answer, at times to several nodes at once."""
        if random.random() < 0.15:
            self.send_at_once(random.choices(self.run.urls, k=3))
        return self.run.final_reply(f"request {self.name}", random, self.send)


class NumberedProducer:
    """Several threads share one, so that its numbers are in flight together and arrive out of order."""

    def __init__(self, run, stream):
        self._run = run
        self._stream = stream
        self._id = run.unique("producer")
        self._next = 0
        self._open = set()
        self._answered = []
        self._changed = threading.Condition()

    def step(self, random):
        run = self._run
        if self._answered and random.random() < 0.03:
            random.choice(self._answered[-150:]).send(random.choice(run.urls), stale=True)
        with self._number(gap=random.choice([0, 0, 0, 2])) as numbering:
            request = Request(run, random, self._stream, "numbered", numbering)
            request.deliver(random)
            if random.random() < 0.05:
                Request(run, random, self._stream, "conflict", numbering).send(random.choice(run.urls))
            self._answered.append(request)

    @contextmanager
    def _number(self, gap):
        with self._changed:
            self._changed.wait_for(lambda: not self._open or self._next + gap - min(self._open) <= NUMBER_SPAN)
            number = self._next + gap
            self._next = number + 1
            self._open.add(number)
        try:
            yield api.numbered(self._id, number)
        finally:
            with self._changed:
                self._open.remove(number)
                self._changed.notify_all()


class Replayer:
    """Sends history in order, one request at a time, to the stream whose watermark follows the data."""

    def __init__(self, run):
        self._run = run
        self._numbers = api.numberings(run.unique("replayer"))
        self._now = workload.REPLAY_START

    def step(self, random):
        run = self._run
        self._now += random.randint(0, 1000)
        request = Request(run, random, run.replay_stream, "numbered", next(self._numbers), self._now, self._stay_near)
        request.deliver(random)
        newest = max(row["seen"] or 0 for row in request.rows)
        run.replay_watermark = max(run.replay_watermark, newest - workload.DELAY_MS)

    def _stay_near(self, row):
        if row["seen"] is not None and abs(row["seen"] - self._now) > workload.MAX_AHEAD_MS:
            row["seen"] = self._now


def send_unnumbered(run, url, random):
    purpose = "invalid" if random.random() < 0.05 else "unnumbered"
    Request(run, random, run.stream, purpose).send(url)

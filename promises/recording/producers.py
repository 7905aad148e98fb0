"""Producers: careful ones that number their requests, and careless ones that do not."""

import gzip
import threading
from contextlib import contextmanager
from dataclasses import asdict

from .. import api, workload

NUMBER_SPAN = 63


class Request:
    """An ingest request. Its purpose is `numbered`, `unnumbered`, `conflict` or `invalid`."""

    def __init__(self, run, random, stream, purpose, numbering=None):
        self.run = run
        self.stream = stream
        self.name = run.unique("r").removeprefix(run.prefix)
        self.numbering = numbering or {}
        rows = workload.draw_rows(random, self.name, random.choice([1, 1, 2, 3, 5, 8, 30]))
        if purpose == "invalid":
            random.choice(rows)["small"] = 2**31
        media_type, encode = random.choice([(api.NDJSON, workload.as_ndjson), (api.CSV, workload.as_csv)])
        self.body = encode(rows)
        self.headers = media_type | self.numbering
        if random.random() < 0.1:
            self.body = gzip.compress(self.body)
            self.headers["Content-Encoding"] = "gzip"
        run.recorder.write("request", name=self.name, stream=stream, purpose=purpose, rows=rows)

    def send(self, url, stale=False):
        """`stale` says that the producer's numbers may have moved too far on for this one to be remembered."""
        reply = api.call(url, "POST", api.records_path(self.stream), self.body, self.headers, timeout=2)
        self.run.recorder.write("attempt", request=self.name, node=url, stale=stale, **asdict(reply))
        if reply.status == 200:
            self.run.acked_offsets[self.stream] = reply.body["first_offset"]
        return reply

    def send_at_once(self, urls):
        threads = [threading.Thread(target=self.send, args=(url,)) for url in urls]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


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
            if random.random() < 0.15:
                request.send_at_once(random.choices(run.urls, k=3))
            run.final_reply(f"request {request.name}", random, request.send)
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


def send_unnumbered(run, url, random):
    purpose = "invalid" if random.random() < 0.05 else "unnumbered"
    Request(run, random, run.stream, purpose).send(url)

"""An unrelated stream: 20 records a second, and a subscriber on each node that times their results."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from .. import api

SLIDE_MS = 200
_PAUSE_S = 0.05
_SENDERS = 32
_LAST_RESULTS_S = 30
_READ_BACK_S = 20

_DEFINITIONS = f"""
    CREATE STREAM bystander (n BIGINT) WITH (retention = '2 minutes');
    CREATE QUERY each AS SELECT n FROM bystander;
    CREATE QUERY sums AS SELECT SUM(n) AS n
    FROM TUMBLE(bystander, accepted_at, INTERVAL '{SLIDE_MS} ms') GROUP BY window_end"""


class Bystander:
    """`acks` maps each record to its reply. `heard` gives, for each node, every window with the time when it came.

    `logged` has the record at each offset of the log, as read back."""

    def __init__(self, urls):
        self.acks = {}
        self.heard = {url: [] for url in urls}
        self.endings = set()
        self.logged = {}
        self._urls = urls
        self._progress = dict.fromkeys(urls, 0)
        self._sent_all = threading.Event()
        self._gave_up = threading.Event()
        self._producer = threading.Thread(target=self._produce, daemon=True)

    def __enter__(self):
        reply = api.sql(self._urls[0], _DEFINITIONS, timeout=30)
        if reply.status != 200:
            raise RuntimeError(f"the bystander could not be defined: {reply}")
        self._producer.start()
        threading.Thread(target=self._keep_reading_back, daemon=True).start()
        for url in self._urls:
            threading.Thread(target=self._follow, args=(url,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self._sent_all.set()
        self._producer.join(_LAST_RESULTS_S)
        end = api.now() + SLIDE_MS
        while min(self._progress.values()) < end and api.now() < end + _LAST_RESULTS_S * 1000:
            time.sleep(0.1)
        self._gave_up.set()
        self._producer.join()
        self._read_back()

    def _keep_reading_back(self):
        while not self._gave_up.wait(_READ_BACK_S):
            self._read_back()

    def _read_back(self):
        for url in self._urls:
            path = f"{api.records_path('bystander')}?from={len(self.logged)}"
            reply = api.read_lines(url, path, _LAST_RESULTS_S)
            if reply.status == 200:
                self.logged.update((line["_offset"], line["n"]) for line in reply.body["lines"])

    def _produce(self):
        """Each sender is a producer with one request in flight, so that a slow reply holds no other record back."""
        with ThreadPoolExecutor(_SENDERS) as senders:
            for n in count():
                if self._sent_all.wait(_PAUSE_S):
                    return
                senders.submit(self._send, n, api.now())

    def _send(self, n, due):
        if self._gave_up.is_set():
            return
        headers = api.CSV | api.numbered(threading.current_thread().name, n)
        for attempt in count(n):
            url = self._urls[attempt % len(self._urls)]
            reply = api.call(url, "POST", api.records_path("bystander"), f"n\n{n}\n".encode(), headers)
            if reply.is_final or self._gave_up.wait(reply.error.get("retry_after_ms", 50) / 1000):
                reply.sent = due
                self.acks[n] = reply
                return

    def _follow(self, url):
        cursors = {"each": 0, "sums": 0}
        while not self._gave_up.wait(_PAUSE_S):
            with api.subscribe(url, cursors) as lines:
                for line in map(json.loads, lines if lines.status == 200 else ()):
                    if "rows" in line:
                        self.heard[url].append((api.now(), line))
                        cursors[line["query"]] = line["window_end"]
                    elif "query" in line:
                        self.endings.add(json.dumps(line))
                    elif "progress" in line:
                        self._progress[url] = line["progress"]
                        cursors = {name: max(after, line["progress"]) for name, after in cursors.items()}

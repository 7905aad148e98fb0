"""One greedy user's means. It drops all that it made when it leaves."""

import json
import math
import socket
import threading
import time
from dataclasses import dataclass, field
from itertools import cycle
from urllib.parse import urlsplit

from .. import api

PATIENCE_S = 60
RETENTION = "WITH (retention = '20 seconds')"


@dataclass
class Episode:
    name: str
    began: int
    ended: float = math.inf
    notes: list = field(default_factory=list)
    rejections: list = field(default_factory=list)
    drop: api.Reply | None = None
    unended: list = field(default_factory=list)

    def __str__(self):
        return f"{self.began} to {self.ended} {self.name}: {'; '.join(self.notes)}"


class User:
    def __init__(self, urls, name):
        self.name = name
        self.episode = Episode(name, api.now())
        self._urls = cycle(urls)
        self._numbers = api.numberings(name)
        self._queries = []
        self._drops = []
        self._sockets = []
        self._followers = []
        self._unended = set()
        self._leaving = threading.Event()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self._drops:
            began = api.now()
            self.episode.drop = self.sql(";".join(reversed(self._drops)))
            self.episode.drop.sent = began
        deadline = time.monotonic() + PATIENCE_S
        for follower in self._followers:
            follower.join(max(0, deadline - time.monotonic()))
        self.episode.unended = sorted(self._unended)
        self._leaving.set()
        for connection in self._sockets:
            connection.close()
        self.episode.ended = api.now()

    def note(self, text):
        if text not in self.episode.notes:
            self.episode.notes.append(text)

    def call(self, method, path, body=None, headers=None):
        """Sends a request until its answer is final, or patience runs out. A 413 is a fair answer near a limit."""
        headers = (headers or {}) | next(self._numbers)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            reply = api.call(next(self._urls), method, path, body, headers, PATIENCE_S)
            if reply.is_final or time.monotonic() > deadline:
                break
            time.sleep(reply.error.get("retry_after_ms", 200) / 1000)
        if reply.status != 200:
            self.note(f"{reply.status} {reply.error.get('message', '')[:120]}")
        if reply.is_final and reply.status not in (200, 413):
            self.episode.rejections.append(f"{reply.status} {reply.body} for {(body or path)[:300]}")
        return reply

    def sql(self, text):
        return self.call("POST", "/v1/sql", text.encode(), api.SQL)

    def create(self, kind, columns):
        """Makes a STREAM or a TABLE, and gives its name."""
        name = f"{self.name}_{kind[0]}{len(self._drops)}"
        if self.sql(f"CREATE {kind} {name} ({columns}) {RETENTION}").status == 200:
            self._drops.append(f"DROP {kind} {name} CASCADE")
        return name

    def define(self, bodies, kind="QUERY"):
        """Makes queries or alarms in one request, and gives the names of those that were let in."""
        names = [f"{self.name}_q{len(self._queries) + place}" for place in range(len(bodies))]
        self._queries += names
        lead = "AS " if kind == "QUERY" else ""
        text = ";".join(f"CREATE {kind} {name} {RETENTION} {lead}{body}" for name, body in zip(names, bodies))
        self.note(f"{len(names)} like {' '.join(bodies[0].replace(self.name, '')[:160].split())}")
        return names if self.sql(text).status == 200 else []

    def ingest(self, stream, body):
        return self.call("POST", api.records_path(stream), body, api.CSV)

    def follow(self, names):
        """Reads some of the queries until each has said that it was dropped or has stopped."""
        self._unended.update(names[:3])
        for name in names[:3]:
            self._followers.append(threading.Thread(target=self._follow, args=(name,), daemon=True))
            self._followers[-1].start()

    def ask_and_never_read(self, method, path, body=b""):
        address = urlsplit(next(self._urls))
        head = f"{method} {path} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n\r\n"
        try:
            self._sockets.append(socket.create_connection((address.hostname, address.port), PATIENCE_S))
            self._sockets[-1].sendall(head.encode() + body)
        except OSError as error:
            self.note(f"a connection failed: {error}")

    def subscribe_and_never_read(self, names):
        body = json.dumps({"queries": [{"name": name, "after": 0} for name in names]})
        self.ask_and_never_read("POST", "/v1/subscribe", body.encode())

    def _follow(self, name):
        after = 0
        while name in self._unended and not self._leaving.is_set():
            with api.subscribe(next(self._urls), {name: after}, PATIENCE_S) as lines:
                if lines.status in (404, 410):  # Its short retention has passed.
                    self._unended.discard(name)
                for text in lines if lines.status == 200 else ():
                    line, _ = api.without_rows(text)
                    after = max(after, line.get("window_end", 0), line.get("progress", 0))
                    if "query" in line and "error" in line:
                        self.note(f"stopped: {line['error']['message'][:200]}".replace(name, ""))
                    if "query" in line and ("error" in line or "ends_at" in line):
                        self._unended.discard(name)
                    if name not in self._unended or self._leaving.is_set():
                        return
            time.sleep(0.2)

"""What the clients of one run share."""

import itertools
import threading
import time
import traceback
from dataclasses import asdict
from random import Random

from .. import api

PATIENCE_S = 120
_WAKE_MS = 20
# Shorter ones are the usual wait of one thread among many.
_LEAST_OWN_PAUSE_MS = 100


class GaveUp(Exception):
    """The cluster did not serve a request for PATIENCE_S."""


class Run:
    def __init__(self, urls, seed, recorder):
        self.urls = urls
        self.recorder = recorder
        self.prefix = f"p{api.now():x}_"
        self.stream = self.prefix + "readings"
        self.brief_stream = self.prefix + "brief"
        self.unread_stream = self.prefix + "unread"
        self.brief_query = self.prefix + "brief_results"
        self.replay_stream = self.prefix + "replay"
        self.replay_query = self.prefix + "replayed"
        self.replay_watermark = 0
        self.replaced_query = self.prefix + "replaced"
        self.alarms = []
        self.standing = []
        self.churned = []
        self.acked_offsets = {self.stream: 0, self.brief_stream: 0}
        self.acked_through = 0
        self.began = api.now()
        self.stopping = threading.Event()
        self._seed = seed
        self._threads = []
        self._serial = itertools.count()

    def unique(self, word):
        return f"{self.prefix}{word}{next(self._serial)}"

    def random(self):
        return Random(f"{self._seed}/{next(self._serial)}")

    def spawn(self, task):
        def guarded():
            try:
                task()
            except GaveUp as reason:
                self.recorder.write("failure", what=str(reason))
            except Exception:  # A client that dies must fail the run.
                self.recorder.write("failure", what=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self._threads.append(thread)

    def repeat(self, step, pause_s):
        """Calls `step(random)` on a thread of its own until the run stops."""
        random = self.random()

        def loop():
            while not self.stopping.wait(random.uniform(0, 2 * pause_s)):
                step(random)

        self.spawn(loop)

    def note_own_pauses(self):
        due = api.now() + _WAKE_MS
        while not self.stopping.wait(_WAKE_MS / 1000):
            woke = api.now()
            if woke - due >= _LEAST_OWN_PAUSE_MS:
                self.recorder.write("own_pause", began=due, ended=woke)
            due = woke + _WAKE_MS

    def join(self):
        while self._threads:
            self._threads.pop().join()

    def insist(self, what, attempt):
        """Calls `attempt` until it gives something true."""
        deadline = time.monotonic() + PATIENCE_S
        while not (outcome := attempt()):
            if time.monotonic() > deadline:
                raise GaveUp(f"gave up on {what}")
            time.sleep(0.1)
        return outcome

    def final_reply(self, what, random, send):
        """Calls `send(url)` for random nodes until one gives a final answer."""

        def attempt():
            reply = send(random.choice(self.urls))
            return reply if reply.is_final else None

        return self.insist(what, attempt)

    def ask_any(self, random, method, path, body=None, headers=None):
        return api.call(random.choice(self.urls), method, path, body, headers)

    def probe(self, check, what, reply, status, code=None, body=None):
        self.recorder.write("probe", check=check, what=what, reply=asdict(reply), status=status, code=code, body=body)

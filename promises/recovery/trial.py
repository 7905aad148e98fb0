"""One cluster, loaded to a share of its cores and disturbed again and again."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .. import api
from ..local import ClusterError
from .load import ROWS, Load, Subscriber

# A window lasts a second, and a watermark on the data moves only with each gateway's next request.
_CURRENT_MS = 1500
_STAYS_CURRENT_S = 5
_FIRST_RATE = 100_000
_WATCHED_PAST_LIMIT_S = 60


class Trial:
    def __init__(self, cluster, rules, seed):
        self.cluster = cluster
        self.random = Random(seed)
        self._rules = rules
        self._starter = ThreadPoolExecutor(1)
        self._starting = self._starter.submit(lambda: None)
        created = api.sql(cluster.urls[0], rules.sql(), timeout=60)
        if created.status != 200:
            raise ClusterError(f"the queries were refused: {created}")
        self.subscriber = Subscriber(cluster.urls, rules.queries())
        # The first windows that the queries give begin at the next whole second.
        time.sleep(2)
        self.load = Load(cluster.urls, seed, _FIRST_RATE)

    def close(self):
        self.load.stop()
        self.subscriber.stop()
        self._starter.shutdown()

    def start_nodes(self):
        self._starting = self._starter.submit(self.cluster.start)

    def await_ready(self):
        self._starting.result()
        self.cluster.await_status("readiness", lambda status: status["ready"])

    def status(self):
        return self.cluster.await_status("a status", lambda status: True)

    def busy_share(self, seconds):
        """Of the cores that this process may use, over the next seconds. The optimising compiler's time counts too."""
        before, began = self._cpu_s(), time.time()
        time.sleep(seconds)
        return (self._cpu_s() - before) / (time.time() - began) / len(os.sched_getaffinity(0))

    def raise_load_to(self, share):
        """The compilers are busy after each rise, so a rate is judged only once it has stood for a while.

        A shard or the gateways may be full before the cores are. It then stays at the last rate that held.
        """
        held = self.load.rate // 2
        while True:
            busy = min(self.busy_share(2) for _ in range(2))
            busy = busy if busy < share else self.busy_share(15)
            if self.behind_ms() > _CURRENT_MS:
                break
            if busy >= share:
                return
            held = self.load.rate
            self.load.rate = int(held * min(1.5, max(1.05, share / busy)))
        print(f"It does not hold {self.load.rate:,} rows a second, so the load may fill less of the cores", flush=True)
        self.load.rate = held
        if self.seconds_until_current(0)[0] is None:
            raise ClusterError(f"it does not hold {held:,} rows a second to begin with")

    def behind_ms(self):
        """On arrival time a backlog makes no window late, so the gateways' own counts too."""
        return api.now() - min(self.subscriber.progress + self._rules.delay_ms, self.load.answered_before())

    def seconds_until_current(self, limit_s):
        """Gives those, or None if it never was, and the most that it was behind."""
        began = late_at = time.time()
        worst_ms = 0
        while time.time() - late_at < _STAYS_CURRENT_S:
            behind_ms = self.behind_ms()
            worst_ms = max(worst_ms, behind_ms)
            late_at = time.time() if behind_ms > _CURRENT_MS else late_at
            if late_at - began > limit_s + _WATCHED_PAST_LIMIT_S:
                return None, worst_ms
            time.sleep(0.1)
        return late_at - began, worst_ms

    def late_rows(self):
        return sum(ack.late for ack in self.load.acks)

    def counts(self):
        """For each finished second: its end, the rows that it was given, and the least and most that it may have."""
        through = min(self.subscriber.progress, self.load.answered_before())
        on_time, every = Counter(), Counter()
        for ack in list(self.load.acks):
            end = (ack.stamp if self._rules.is_measured else ack.accepted_at) // 1000 * 1000 + 1000
            every[end] += ROWS
            # A late row still counts if its window is open.
            on_time[end] += ROWS - (ack.late if self._rules.is_measured else 0)
        ends = sorted(end for end in {*every, *list(self.subscriber.counts)} if end <= through)
        return [(end, self.subscriber.counts[end], on_time[end], every[end]) for end in ends]

    def _cpu_s(self):
        def of(node):
            with open(f"/proc/{node.pid}/stat") as stat:
                return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))

        return sum(map(of, self.cluster.nodes)) / os.sysconf("SC_CLK_TCK")

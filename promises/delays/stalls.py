"""Faults that delay rows, with elections and restarts in the middle of them. Each ends with the cluster whole again."""

import signal
import time
from contextlib import contextmanager

from .. import api


class Stalls:
    def __init__(self, cluster, random):
        self.faults = []
        self._cluster, self._random = cluster, random

    def cause(self, names, seconds):
        deadline, round_ = time.monotonic() + seconds, []
        while names and time.monotonic() < deadline:
            round_ = round_ or self._random.sample(names, len(names))
            name, leader = round_.pop(), self._cluster.leader()
            followers = [node for node in self._cluster.nodes if node is not leader] or [leader]
            print(api.now(), name, flush=True)
            STALLS[name](self, leader, self._random.choice(followers))
            time.sleep(self._random.choice([2, 8, 20]))
        time.sleep(max(0, deadline - time.monotonic()))

    def pause(self, leader, follower):
        with self._paused([follower], "node"):
            self._wait(1.5, 4, 8, 14, 26)

    def long_pause(self, leader, follower):
        with self._paused([follower], "node"):
            self._wait(24, 35)

    def pause_leader(self, leader, follower):
        with self._paused([leader], "leader"):
            self._wait(0.7, 3, 10)

    def stutter(self, leader, follower):
        for _ in range(12):
            with self._paused([follower], "node"):
                self._wait(0.3, 0.6)
            time.sleep(0.05)

    def kill(self, leader, follower):
        with self._ended([follower], "node", self._random.choice([signal.SIGKILL, signal.SIGTERM])):
            self._wait(0, 5, 22)

    def election_in_pause(self, leader, follower):
        with self._paused([follower], "node"):
            self._wait(0.5, 3, 6, 11)
            with self._paused([leader], "leader"):
                self._wait(0.6, 1.5)
            self._wait(6, 12)

    def restart_in_pause(self, leader, follower):
        with self._paused([follower], "node"):
            self._wait(0.5, 3, 6)
            began = api.now()
            leader.kill(self._random.choice([signal.SIGKILL, signal.SIGTERM]))
            self._wait(6, 12)
        self._cluster.start()
        self._note([leader], "leader", began)

    def pause_after_restart(self, leader, follower):
        with self._ended([follower], "node", signal.SIGTERM):
            pass
        self.pause(leader, next(node for node in self._cluster.nodes if node.url == follower.url))

    def pause_all(self, leader, follower):
        with self._paused(self._cluster.nodes, "cluster"):
            self._wait(0.8, 2, 6)

    def kill_all(self, leader, follower):
        with self._ended(self._cluster.nodes, "leader", signal.SIGKILL):
            began = api.now()
            self._wait(1, 4)
            self._note(self._cluster.nodes, "cluster", began)

    def _wait(self, *seconds):
        time.sleep(self._random.choice(seconds) * self._random.uniform(0.9, 1.1))

    @contextmanager
    def _paused(self, nodes, reach):
        for node in nodes:
            node.pause()
        began = api.now()
        try:
            yield
        finally:
            self._note(nodes, reach, began)
            for node in nodes:
                node.resume()

    @contextmanager
    def _ended(self, nodes, reach, how):
        began = api.now()
        for node in nodes:
            node.kill(how)
        yield
        self._cluster.start()
        self._note(nodes, reach, began)

    def _note(self, nodes, reach, began):
        self.faults.append({"nodes": [node.url for node in nodes], "reach": reach, "from": began, "to": api.now()})


STALLS = {
    stall.__name__.replace("_", "-"): stall
    for stall in (
        Stalls.pause,
        Stalls.long_pause,
        Stalls.pause_leader,
        Stalls.stutter,
        Stalls.kill,
        Stalls.election_in_pause,
        Stalls.restart_in_pause,
        Stalls.pause_after_restart,
        Stalls.pause_all,
        Stalls.kill_all,
    )
}

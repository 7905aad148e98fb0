"""Clocks that step, and a cluster that stands still."""

import os
import struct
import time
from itertools import groupby
from pathlib import Path

from .. import api
from ..checks.evidence import CLOCK_SLACK_MS, unless
from ..limits.target import Target, accepted, equal
from .site import eventually, execute, exits, require, results
from .steady import WINDOW_MS, Steady, end_of

_DAY_MS = 86_400_000
_EVERY_PROCESS = 0


class _Clocks:
    """Those of the processes that are started from now on. It needs a C compiler."""

    def __init__(self, site):
        library = site.folder / "stepped_clock.so"
        require(exits(execute("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stepped_clock.c")), 0))
        self._steps = site.file("steps", "")
        os.environ.update(LD_PRELOAD=str(library), CLOCK_STEPS=str(self._steps))

    def set(self, pid, ahead_ms):
        with self._steps.open("r+b") as steps:
            steps.seek(8 * pid)
            steps.write(struct.pack("q", ahead_ms))


def passing_clock_steps(site):
    """P24. Steps that are undone within 5 minutes move no window."""
    clocks = _Clocks(site)
    with site.cluster() as cluster, Steady(cluster) as load:
        since = api.now()
        for pid in (cluster.leader().pid, site.random.choice(cluster.nodes).pid, _EVERY_PROCESS):
            for ahead_ms in (2 * _DAY_MS, 0, -site.random.randrange(200, _DAY_MS), 0):
                clocks.set(pid, ahead_ms)
                time.sleep(3)
        yield from load.goes_on(since)
        yield from load.verdicts()
        for ack in load.acks:
            is_near = ack.sent - CLOCK_SLACK_MS <= ack.body["accepted_at"] <= ack.got + CLOCK_SLACK_MS
            yield unless(is_near or ack.body["duplicate"], lambda: f"{ack} followed a wrong clock")


def lasting_clock_steps(site):
    """P24 and P72. To the nodes, the first is a shutdown of two days, far past the retention. The second goes back."""
    clocks = _Clocks(site)
    with site.cluster() as cluster, Steady(cluster) as load:
        for ahead_ms in (2 * _DAY_MS, 2 * _DAY_MS - 40_000):
            cluster.stop()
            clocks.set(_EVERY_PROCESS, ahead_ms)
            cluster.start()

            def is_adopted():
                return abs(load.acks[-1].body["accepted_at"] - load.acks[-1].got - ahead_ms) < CLOCK_SLACK_MS

            eventually(f"the cluster's time to be {ahead_ms} ms ahead", is_adopted)
            time.sleep(8)
        yield from load.verdicts()
        marked = {line["window_end"] for line in load.heard if "gap" in line}
        firsts = (ack for ack in load.acks if not ack.body["duplicate"])
        for end, acks in groupby(firsts, lambda ack: end_of(ack.body["accepted_at"])):
            acks = list(acks)
            took = acks[-1].sent - acks[0].got
            yield unless(end in marked or took <= WINDOW_MS + CLOCK_SLACK_MS, lambda: f"{end} took {took} ms, unmarked")


def alarms_in_an_outage(site):
    """P74. Neither alarm may raise until the producer really stops."""
    with site.cluster() as cluster, Steady(cluster) as load:
        text = """CREATE ALARM few ON TUMBLE(steady, accepted_at, INTERVAL '2' SECOND) RAISE WHEN COUNT(*) < 1;
            CREATE ALARM mute ON steady RAISE WHEN SILENT FOR 5 SECONDS"""
        yield accepted(text, Target(cluster.urls).sql(text))
        time.sleep(5)
        for node in cluster.nodes:
            node.pause()
        time.sleep(8)
        for node in cluster.nodes:
            node.resume()
        cluster.await_status(
            "the alarm that holds back to be named", lambda status: "few" in str(status["problems"]), 20
        )
        time.sleep(8)
        yield from load.verdicts()
        last = load.acks[-1].body["accepted_at"]
        for name in ("few", "mute"):
            lines = results(cluster.urls[0], name, last + 15_000, after_faults=True)
            changes = [row for line in lines if "lost" not in line for row in line["rows"]]
            yield equal(f"{name}: {changes}", [(row["alarm"], row["at"] > last) for row in changes], [("raised", True)])


DRILLS = [passing_clock_steps, lasting_clock_steps, alarms_in_an_outage]

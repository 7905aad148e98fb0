"""Scenes that random faults do not reach, each on a cluster of its own. A drill is a generator, as in `checks`."""

import os
from random import Random
from unittest import mock

from ..local import ClusterError
from . import backfills, clients, clocks, crowding, disks, guards, importing, operating, replays
from .site import Site

_AREAS = (operating, disks, clocks, crowding, replays, clients, importing, guards, backfills)

DRILLS = {drill.__name__: drill for area in _AREAS for drill in area.DRILLS}


def perform(name, folder, port, seed, broker):
    """A drill that cannot go on is violated. What it puts in the environment ends with it."""
    folder.mkdir()
    with mock.patch.dict(os.environ):
        os.environ.setdefault("MILLRACE_NODE_OPTS", "-Xmx1g -Dmillrace.warmUpMs=0")
        try:
            yield from DRILLS[name](Site(folder, port, Random(seed), broker))
        except (AssertionError, ClusterError) as complaint:
            yield str(complaint)

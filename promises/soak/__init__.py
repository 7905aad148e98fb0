"""Greedy but legal users, drawn from a seed, beside an unrelated stream that must stay right and prompt."""

import multiprocessing
import time
from contextlib import suppress
from itertools import count
from random import Random

from .. import api
from ..local import ClusterError
from . import verdict
from .bystander import Bystander
from .episodes import EPISODES
from .user import User

_LAST_WORDS = 3
_CRASH_LOOP_EXITS = 6
_CRASH_LOOP_MS = 180_000


def run(cluster, seed, seconds, users, names):
    """Returns the number of violations. Each user is a process, so that making input cannot delay the stopwatch."""
    bystander = Bystander(cluster.urls)
    deadline = time.time() + seconds
    exits = []
    processes = multiprocessing.get_context("spawn")
    with processes.Manager() as shared:
        episodes = shared.dict()
        with bystander, processes.Pool(users) as pool:
            work = [(cluster.urls, f"{seed}_{user}", names, deadline, episodes) for user in range(users)]
            pending = pool.starmap_async(_act, work)
            while not pending.ready() and not _is_crash_loop(exits):
                pending.wait(1)
                _restart_the_dead(cluster, exits)
            if pending.ready():
                pending.get()
            else:
                print(f"Nodes keep stopping, so the soak ends with {deadline - time.time():.0f} s to go")
        return verdict.judge(bystander, episodes.values(), exits + _exits(cluster))


def _act(urls, seed, names, deadline, episodes):
    """Goes through the named episodes in shuffled rounds."""
    random = Random(seed)
    round_ = []
    for number in count():
        if time.time() > deadline:
            return
        round_ = round_ or random.sample(names, len(names))
        name = round_.pop()
        with User(urls, f"{name}_{seed}_{number}") as user:
            episodes[user.name] = user.episode
            EPISODES[name](user, Random(user.name))
        episodes[user.name] = user.episode
        print(user.episode, flush=True)


def _is_crash_loop(exits):
    return sum(time > api.now() - _CRASH_LOOP_MS for time, _ in exits) >= _CRASH_LOOP_EXITS


def _exits(cluster):
    def last_words(node):
        return node.data_dir.with_suffix(".log").read_text().splitlines()[-_LAST_WORDS:]

    dead = [node for node in cluster.nodes if not node.is_running()]
    return [(api.now(), f"{node.address} exited after {last_words(node)}") for node in dead]


def _restart_the_dead(cluster, exits):
    new = _exits(cluster)
    for time_and_words in new:
        print(*time_and_words, flush=True)
    if new:
        exits += new
        with suppress(ClusterError):  # The next look finds the node that exited meanwhile.
            cluster.start()

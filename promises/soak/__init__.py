"""Greedy but legal users, drawn from a seed, beside an unrelated stream that must stay right and prompt."""

import multiprocessing
import time
from contextlib import suppress
from random import Random

from .. import api
from ..local import ClusterError
from . import verdict
from .bystander import Bystander
from .episodes import EPISODES
from .user import User

_LAST_WORDS = 3


def run(cluster, seed, seconds, users, names):
    """Returns the number of violations. Each user is a process, so that making input cannot delay the stopwatch."""
    bystander = Bystander(cluster.urls)
    deadline = time.time() + seconds
    exits = []
    with multiprocessing.get_context("spawn").Pool(users) as pool, bystander:
        work = [(cluster.urls, f"{seed}_{user}", names, deadline) for user in range(users)]
        pending = pool.starmap_async(_act, work)
        while not pending.ready():
            pending.wait(1)
            exits += _restart_the_dead(cluster)
        episodes = [episode for done in pending.get() for episode in done]
    exits += _restart_the_dead(cluster)
    return verdict.judge(bystander, episodes, exits)


def _act(urls, seed, names, deadline):
    """Goes through the named episodes in shuffled rounds."""
    random = Random(seed)
    done = []
    round_ = []
    while time.time() < deadline:
        round_ = round_ or random.sample(names, len(names))
        name = round_.pop()
        with User(urls, f"{name}_{seed}_{len(done)}") as user:
            EPISODES[name](user, Random(user.name))
        print(user.episode, flush=True)
        done.append(user.episode)
    return done


def _restart_the_dead(cluster):
    exits = []
    for node in cluster.nodes:
        if not node.is_running():
            words = node.data_dir.with_suffix(".log").read_text().splitlines()[-_LAST_WORDS:]
            exits.append((api.now(), f"{node.address} exited after {words}"))
            print(*exits[-1], flush=True)
    if exits:
        with suppress(ClusterError):  # The next look finds the node that exited meanwhile.
            cluster.start()
    return exits

"""Faults that a local cluster must survive. Each one ends with the cluster whole again."""

import shutil
import time

from . import api
from .local import ClusterError


def kill(cluster, victim, random):
    victim.kill()
    time.sleep(random.uniform(0, 5))
    cluster.start()


def pause(cluster, victim, random):
    _pause([victim], random.choice([0.3, 1, 3, 8]))


def cut_off(cluster, victim, random):
    """The victim runs on, and hears from nobody."""
    began, ended = _pause([node for node in cluster.nodes if node.url != victim.url], 6)
    if len(cluster.nodes) > 1:
        cluster.outages.append((began, ended))


def stall(cluster, victim, random):
    """Too short for a gap in the ticks that stops timers, but long enough to distort windows."""
    cluster.outages.append(_pause(cluster.nodes, random.uniform(0.51, 0.9)))


def kill_all(cluster, victim, random):
    for node in cluster.nodes:
        node.pause()
    began = api.now()
    for node in cluster.nodes:
        node.kill()
    cluster.outages.append((began, api.now()))
    cluster.start()


def empty_disk(cluster, victim, random):
    victim.kill()
    shutil.rmtree(victim.data_dir)
    cluster.start()


def old_disk(cluster, victim, random):
    backup = cluster.folder / "backup"
    victim.pause()
    shutil.copytree(victim.data_dir, backup)
    victim.resume()
    time.sleep(random.uniform(1, 12))
    victim.kill()
    shutil.rmtree(victim.data_dir)
    backup.rename(victim.data_dir)
    cluster.start()


def corrupt(cluster, victim, random):
    """Flips a bit in, cuts short or deletes one file from each of the victim's folders."""
    victim.kill()
    for folder in sorted(victim.data_dir.iterdir()):
        files = sorted(path for path in [folder, *folder.rglob("*")] if path.is_file() and path.stat().st_size)
        if files:
            _damage(random.choice(files), random)
    cluster.start()


def drain(cluster, victim, random):
    if len(cluster.nodes) <= 3:
        _require_refused_drain(cluster, victim)
        return
    cluster.operate("drain", victim)
    cluster.await_status(f"{victim.address} to drain", lambda status: _state(status, victim) == "drained")
    victim.kill()
    shutil.rmtree(victim.data_dir)
    time.sleep(2)
    _take_back(cluster, victim)


def declare_lost(cluster, victim, random):
    victim.kill()
    shutil.rmtree(victim.data_dir)
    cluster.operate("declare-lost", victim)
    cluster.await_status("copies to be made again", lambda status: status["ready"] and _state(status, victim) == "lost")
    _take_back(cluster, victim)


def _require_refused_drain(cluster, victim):
    try:
        cluster.operate("drain", victim)
    except ClusterError as error:
        if "would end fault tolerance" in str(error):
            return
        raise
    raise ClusterError(f"{victim.address} was drained, which leaves fewer than three nodes")


def _pause(nodes, seconds):
    """Gives the span in which all of them were surely paused."""
    for node in nodes:
        node.pause()
    began = api.now()
    time.sleep(seconds)
    ended = api.now()
    for node in nodes:
        node.resume()
    return began, ended


def _damage(path, random):
    content = bytearray(path.read_bytes())
    place = random.randrange(len(content))
    content[place] ^= 1 << random.randrange(8)
    random.choice([lambda: path.write_bytes(content), lambda: path.write_bytes(content[:place]), path.unlink])()


def _state(status, node):
    return next(entry["state"] for entry in status["nodes"] if entry["address"] == node.address)


def _take_back(cluster, node):
    cluster.operate("activate", node)
    cluster.start()


FAULTS = {
    fault.__name__.replace("_", "-"): fault
    for fault in (kill, pause, cut_off, stall, kill_all, empty_disk, old_disk, corrupt, drain, declare_lost)
}


def cause(cluster, names, seconds, random, recorder):
    """Goes through the named faults in shuffled rounds, aiming half of them at the leader."""
    deadline = time.monotonic() + seconds
    round_ = []
    try:
        while names and time.monotonic() < deadline:
            time.sleep(random.uniform(1, 4))
            _require_running(cluster)
            round_ = round_ or random.sample(names, len(names))
            name = round_.pop()
            victim = random.choice([cluster.leader(), random.choice(cluster.nodes)])
            recorder.write("fault", name=name, node=victim.url, time=api.now())
            print(f"{api.now()} {name} {victim.address}", flush=True)
            FAULTS[name](cluster, victim, random)
            while cluster.outages:
                began, ended = cluster.outages.pop()
                recorder.write("outage", began=began, ended=ended)
        time.sleep(max(3, deadline - time.monotonic()))
        _require_running(cluster)
    except ClusterError as error:
        recorder.write("failure", what=str(error))


def _require_running(cluster):
    for node in cluster.nodes:
        if not node.is_running():
            raise ClusterError(f"{node.address} exited by itself")

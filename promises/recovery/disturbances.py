"""What a loaded cluster must come back from. Each gives the seconds within which results must then be current."""

import time

_FAULT_S = 8
_SURGE = 5
_SURGE_S = 30
_AFTER_A_SURGE_S = 240


def kill_leader(trial):
    return _kill(trial, [trial.cluster.leader()])


def kill_all(trial):
    return _kill(trial, trial.cluster.nodes)


def pause_one(trial):
    return _pause([trial.random.choice(trial.cluster.nodes)])


def pause_all(trial):
    return _pause(trial.cluster.nodes)


def surge(trial):
    usual = trial.load.rate
    trial.load.rate = _SURGE * usual
    time.sleep(_SURGE_S)
    trial.load.rate = usual
    return _AFTER_A_SURGE_S


def _kill(trial, victims):
    """The fault ends as the processes are started, so their start and their warm-up count as recovery."""
    for node in victims:
        node.kill()
    time.sleep(_FAULT_S)
    trial.start_nodes()
    return _allowed_s()


def _pause(victims):
    for node in victims:
        node.pause()
    try:
        time.sleep(_FAULT_S)
    finally:
        for node in victims:
            node.resume()
    return _allowed_s()


def _allowed_s():
    return 30 + 3 * _FAULT_S


DISTURBANCES = {each.__name__.replace("_", "-"): each for each in (kill_leader, pause_one, pause_all, kill_all, surge)}

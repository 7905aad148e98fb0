"""Promise 6, and that the cluster comes back. The limits leave room for a busy machine."""

from itertools import pairwise

from .evidence import describe, unless

_QUIET_MS = 1500
_CUT_OFF_MS = 2000 + 2000
_PULSE_MS = 500
_BETWEEN_PULSES_MS = 300
_COULD_NOT_REACH = 3


def _pulses(evidence, start, end):
    return [p for p in evidence.events["pulse"] if p.got >= start and p.sent <= end]


def _was_responsive(evidence, node, start, end):
    """Whether the node promptly answered every pulse in that time, so that it was neither paused nor dead."""
    pulses = [p for p in _pulses(evidence, start, end) if p.node == node]
    return len(pulses) >= 3 and all(p.status and p.got - p.sent < _PULSE_MS for p in pulses)


def _steady(evidence):
    return [subscription for subscription in evidence.subscriptions if subscription.purpose == "steady"]


def progress_keeps_coming(evidence):
    for subscription in _steady(evidence):
        times = [time for time, line in evidence.lines_of(subscription) if "progress" in line] + [subscription.got]
        for earlier, later in pairwise(times):
            quiet = later - earlier > _QUIET_MS and _was_responsive(evidence, subscription.node, earlier, later)
            yield unless(not quiet, lambda: f"{describe(subscription)} had no progress line from {earlier} to {later}")


def progress_comes_about_every_100_ms(evidence):
    for subscription in _steady(evidence):
        times = [time for time, line in evidence.lines_of(subscription) if "progress" in line]
        gaps = sorted(later - earlier for earlier, later in pairwise(times))
        if len(gaps) >= 50:
            median = gaps[len(gaps) // 2]
            yield unless(50 <= median <= 200, lambda: f"{describe(subscription)} had a median gap of {median} ms")


def _standstills(evidence, subscription):
    """Gives the first and last time of each run of equal progress lines."""
    spans = {}
    for time, line in evidence.lines_of(subscription):
        if "progress" in line:
            spans.setdefault(line["progress"], [time, time])[1] = time
    return spans.items()


def _ticked_between(evidence, start, end):
    """An ack proves a tick, and so does a rise in the log's time between two status calls. A refusal proves nothing."""
    times = {clock.time for clock in evidence.events["clock"] if start < clock.sent and clock.got < end}
    return len(times) > 1 or any(a.status == 200 and start < a.got < end for a in evidence.events["attempt"])


def a_cut_off_node_says_so(evidence):
    """A subscription that stands still on a running node ends, if ticks have stopped or other nodes are getting on."""
    heard = [(s.node, time, line.get("progress", 0)) for s in _steady(evidence) for time, line in evidence.lines_of(s)]
    for subscription in _steady(evidence):
        if subscription.lines and "error" in evidence.lines[subscription.lines[-1][1]]:
            yield None
        for progress, (start, end) in _standstills(evidence, subscription):
            if end - start > _CUT_OFF_MS and _was_responsive(evidence, subscription.node, start, end):
                ticking = _ticked_between(evidence, start + 1000, end)
                passed = any(time < end - 1000 and other > progress + 2000 for _, time, other in heard)
                yield unless(
                    ticking and not passed,
                    lambda: f"{describe(subscription)} stood at {progress} from {start} to {end}, with no error line",
                )


def tail_keeps_trying(evidence):
    """It takes its URLs to be wrong if none has ever answered. The pulses must bear that out, if only the next."""
    for tail in evidence.events["tail"]:
        silent = {p.node for p in _pulses(evidence, tail.sent, tail.got + _BETWEEN_PULSES_MS) if not p.status}
        never_answered = not tail.printed and silent == set(evidence.run.urls)
        kept = tail.code < 0 or tail.code == _COULD_NOT_REACH and never_answered
        yield unless(kept, lambda: f"tail exited with {tail.code}: {tail.complaints}")


def everything_finishes(evidence):
    """Every numbered request is answered, every node gives all results and records, and none exits by itself."""
    yield from (failure.what for failure in evidence.events["failure"])
    for url in evidence.run.urls:
        given = any(read.node == url and read.stream == evidence.run.stream for read in evidence.whole_logs)
        yield unless(given, lambda: f"{url} never gave the whole log")


CHECKS = [
    progress_keeps_coming,
    progress_comes_about_every_100_ms,
    a_cut_off_node_says_so,
    tail_keeps_trying,
    everything_finishes,
]

"""The rule that a busy cluster comes back from a fault or a surge by itself, and is then no worse than before."""

import time
from contextlib import closing
from itertools import cycle, islice

from .. import checks
from ..checks.evidence import unless
from .disturbances import DISTURBANCES
from .rules import SIZES, TIMES, Rules
from .trial import Trial

__all__ = ["DISTURBANCES", "SIZES", "TIMES", "Rules", "run"]

_MOST_CPU_GROWTH = 1.2
_CPU_SPAN_S = 20


def run(cluster, rules, seed, share, names, rounds, rest_s):
    """Returns the number of violations."""
    with closing(Trial(cluster, rules, seed)) as trial:
        trial.raise_load_to(share)
        before = _describe(trial, "before")
        recoveries = []
        for name in islice(cycle(names), rounds):
            recoveries.append(_disturb(trial, name))
            if trial.behind_ms() > 10_000:
                break
            trial.await_ready()
        time.sleep(max(0, rest_s - _CPU_SPAN_S))
        after = _describe(trial, f"{rest_s:.0f} s after the last")
        stopped = [*map(str, trial.status()["stopped_queries"]), *trial.subscriber.errors]
        return checks.report(
            {
                "results_are_current_in_time": recoveries,
                "cpu_is_back_within_a_fifth": [
                    unless(after <= _MOST_CPU_GROWTH * before, lambda: f"{after:.0%} of the cores, from {before:.0%}")
                ],
                "no_query_stops": stopped or [None],
                "no_request_is_rejected": trial.load.rejections or [None],
                "every_row_counts_once": (
                    unless(
                        least <= count <= most, lambda: f"{count} rows in the second to {end}, not {least} to {most}"
                    )
                    for end, count, least, most in trial.counts()
                ),
            }.items()
        )


def _describe(trial, when):
    busy = trial.busy_share(_CPU_SPAN_S)
    shards = len(trial.status()["shards"])
    print(f"{when}: {trial.load.rate:,} rows a second on {busy:.0%} of the cores, in {shards} shards", flush=True)
    return busy


def _disturb(trial, name):
    late_before = trial.late_rows()
    limit_s = DISTURBANCES[name](trial)
    took_s, worst_ms = trial.seconds_until_current(limit_s)
    outcome = f"still {trial.behind_ms() / 1000:.0f} s behind" if took_s is None else f"current after {took_s:.0f} s"
    words = f"{name}: {outcome}, of {limit_s} allowed. At most {worst_ms / 1000:.1f} s behind"
    print(f"{words}, with {trial.late_rows() - late_before:,} rows late", flush=True)
    return unless(took_s is not None and took_s <= limit_s, lambda: words)

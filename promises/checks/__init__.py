"""One named check for each promise.

A check is a generator over the `Evidence`. For each case that it examines it yields None if the promise was kept, or
else a sentence that says how it was broken. So a check that had nothing to examine is plain to see.
"""

from . import access, connectors, definitions, ingest, liveness, notices, results, retention, stories, timing
from .evidence import Evidence

_SHOWN = 5

_AREAS = (ingest, connectors, definitions, results, stories, timing, notices, retention, access, liveness)

CHECKS = [check for area in _AREAS for check in area.CHECKS]


def judge(events):
    evidence = Evidence(events)
    return report((check.__name__, check(evidence)) for check in CHECKS)


def report(named_cases):
    """Prints a line for each check, and returns the number of violations."""
    total = 0
    for name, cases in named_cases:
        cases = list(cases)
        violations = [case for case in cases if case]
        verdict = f"{len(violations)} VIOLATED" if violations else "kept" if cases else "not exercised"
        print(f"{name:<38}{len(cases):>9,} cases  {verdict}", flush=True)
        for violation in violations[:_SHOWN]:
            print(f"    {violation[:1200]}")
        total += len(violations)
    print(f"{total} violations")
    return total

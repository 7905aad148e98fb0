"""What a soak must show."""

from collections import defaultdict

from .. import checks
from ..checks.evidence import unless
from .bystander import SLIDE_MS

LATEST_MS = 1000
SLOWEST_DROP_MS = 10_000


def judge(bystander, episodes, exits):
    delays = [(line["window_end"], got) for heard in bystander.heard.values() for got, line in heard]
    waits = [(reply.sent, reply.got) for reply in bystander.acks.values()]
    for what, spans in (("result delay", delays), ("time to an ack", waits)):
        ms = sorted(end - start for start, end in spans) or [0]
        print(f"{what}: median {ms[len(ms) // 2]} ms, p99 {ms[len(ms) * 99 // 100]} ms, worst {ms[-1]} ms")
    stopped = [f"{words}, during {_during(episodes, time - 1000, time)}" for time, words in exits]
    return checks.report(
        {
            "no_node_stops": stopped or [None],
            "acknowledged_records_survive": (
                unless(bystander.logged.get(reply.body["first_offset"]) == n, lambda: f"record {n}: {reply}")
                for n, reply in bystander.acks.items()
                if reply.status == 200
            ),
            "the_bystander_is_right": _differences(bystander),
            "the_bystander_is_prompt": _late_spells(delays, episodes),
            "the_bystander_is_let_in": _late_spells(waits, episodes),
            "legal_requests_are_not_rejected": (
                unless(not episode.rejections, lambda: f"{episode.name}: {episode.rejections[0]}")
                for episode in episodes
            ),
            "drop_always_works": (
                unless(drop.status == 200 and drop.got - drop.sent <= SLOWEST_DROP_MS, lambda: f"{name}: {drop}")
                for name, drop in ((episode.name, episode.drop) for episode in episodes if episode.drop)
            ),
            "greedy_queries_say_how_they_end": (
                unless(not episode.unended, lambda: f"{episode.unended} gave neither ends_at nor an error")
                for episode in episodes
            ),
        }.items()
    )


def _differences(bystander):
    yield from bystander.endings
    wanted = {"each": defaultdict(list), "sums": defaultdict(lambda: [0])}
    for n, reply in sorted(bystander.acks.items(), key=lambda ack: ack[1].body.get("first_offset", 0)):
        yield unless(reply.status == 200, lambda: f"record {n} got {reply}")
        if reply.status == 200:
            time = reply.body["accepted_at"]
            wanted["each"][time + 1].append(n)
            wanted["sums"][time - time % SLIDE_MS + SLIDE_MS][0] += n
    for url, heard in bystander.heard.items():
        for query, windows in wanted.items():
            lines = (line for _, line in heard if line["query"] == query)
            got = [(line["window_end"], [row["n"] for row in line["rows"]]) for line in lines]
            yield unless(len(got) == len(windows), lambda: f"{url} gave {len(got)} of {len(windows)} for {query}")
            for window, expected in zip(got, sorted(windows.items())):
                yield unless(window == expected, lambda: f"{url} gave {window} for {query}, not {expected}")


def _late_spells(spans, episodes):
    """Late spans that overlap are one violation. The worst comes first."""
    spells = []
    for start, end in sorted(spans):
        if end - start <= LATEST_MS:
            yield None
        elif spells and start <= spells[-1][2]:
            worst, first, last = spells[-1]
            spells[-1] = (max(worst, end - start), first, max(last, end))
        else:
            spells.append((end - start, start, end))
    for worst, start, end in sorted(spells, reverse=True):
        yield f"up to {worst} ms from {start} to {end}, during {_during(episodes, start, end)}"


def _during(episodes, start, end):
    return [episode.name for episode in episodes if episode.began <= end and start <= episode.ended]

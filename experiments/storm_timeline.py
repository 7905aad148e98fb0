#!/usr/bin/env python3
"""Prints what the nodes of a running cluster do in each second, from their metrics, until it is stopped or they have all gone.

    python3 experiments/storm_timeline.py 7400 7402 7404

A line has the cores by cause over all nodes, and then for each node: its cores, the thousands of rows that it entered and folded again, its
refusals, its largest lag in ms among founding shards and among forks, its backlog in ms, and the MB of its windows. L is the leader, H a hold.
"""

import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

Metrics = dict[str, float]

CAUSES = {
    "req": 'thread_cpu_seconds_total{threads="http"',
    "fold": 'task_cpu_seconds_total{cause="folding"',
    "win": 'task_cpu_seconds_total{cause="windows"',
    "bg": 'thread_cpu_seconds_total{threads="background"',
    "loop": 'thread_cpu_seconds_total{threads="loop"',
    "jit": 'thread_cpu_seconds_total{threads="compiler"',
    "gc": 'thread_cpu_seconds_total{threads="collector"',
    "oth": 'thread_cpu_seconds_total{threads="other"',
}


def scrape(port: str) -> Metrics:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.9) as reply:
            lines = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if not line.startswith("#")]
        return {name.removeprefix("millrace_"): float(value) for name, value in lines} | {"at": time.time()}
    except OSError:
        return {}


def values(metrics: Metrics, prefix: str) -> list[float]:
    return [value for name, value in metrics.items() if name.startswith(prefix)]


def rate(before: Metrics, now: Metrics, prefix: str) -> float:
    if not before or not now:
        return 0
    return max(0, sum(values(now, prefix)) - sum(values(before, prefix))) / (now["at"] - before["at"])


def describe(before: Metrics, now: Metrics) -> str:
    if not now:
        return "-"
    lags = {name: value for name, value in now.items() if name.startswith("shard_lag_seconds")}
    founding = max((value for name, value in lags.items() if "heavy" not in name), default=0)
    forks = max((value for name, value in lags.items() if "heavy" in name), default=0)
    return (
        f"{'L' if now.get('leader') else ' '}{rate(before, now, 'process_cpu'):3.1f}"
        f" in{rate(before, now, 'records_entered') / 1000:4.0f}"
        f" re{rate(before, now, 'step_work_total{step=' + chr(34) + 'rerun') / 1000:4.0f}"
        f" no{rate(before, now, 'requests_refused'):4.0f}"
        f" lag{min(99_999, 1000 * founding):5.0f}/{1000 * forks:<5.0f}"
        f" bl{1000 * now['backlog_seconds']:4.0f}"
        f" mb{sum(values(now, 'memory_used_bytes{use=' + chr(34) + 'windows')) / 1e6:4.0f}"
    )


def main(ports: list[str]) -> None:
    before: list[Metrics] = [{} for _ in ports]
    has_seen_records = False
    with ThreadPoolExecutor(len(ports)) as pool:
        while True:
            time.sleep(1 - (time.time() - 0.7) % 1)
            now = list(pool.map(scrape, ports))
            if has_seen_records and not any(now) and not any(before):
                return
            pairs = list(zip(before, now, strict=True))
            has_seen_records |= any(rate(*pair, "records_entered") for pair in pairs)
            if has_seen_records:
                cores = " ".join(
                    f"{name} {sum(rate(*pair, prefix) for pair in pairs):3.1f}" for name, prefix in CAUSES.items()
                )
                held = "H" if any(metrics.get("streams_held") for metrics in now) else " "
                late = sum(rate(*pair, "records_late") for pair in pairs) / 1000
                nodes = " | ".join(describe(*pair) for pair in pairs)
                print(f"{time.strftime('%M:%S')} {held} late{late:4.0f} {cores} | {nodes}", flush=True)
            before = [new or old for old, new in pairs] if any(now) else now


if __name__ == "__main__":
    main(sys.argv[1:])

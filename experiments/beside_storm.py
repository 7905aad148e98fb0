"""Measures a backfill, a backup or a rolling restart in the middle of the storm, and what it does to the other queries' delay.

    python3 -B -m experiments.beside_storm backfill --cpus 0-7 --rate 5000000
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from promises import api
from promises.local import MILLRACE, LocalCluster

SECONDS = "TUMBLE({stream}, accepted_at, INTERVAL '1' SECOND)"
KINDS = {
    "simple": [f"QUERY {{name}} AS SELECT COUNT(*) AS n, SUM(kw) AS kw FROM {SECONDS} GROUP BY window_end"],
    "by_feeder": [
        "QUERY {name} AS SELECT feeder_id, SUM(kw) AS kw FROM TUMBLE({stream}, accepted_at, INTERVAL '10' SECOND)"
        " GROUP BY window_end, feeder_id"
    ],
    "alarm": ["ALARM {name} ON {stream} PER meter_id WHERE feeder_id = 7 RAISE WHEN voltage < 207"],
    "thousand": [
        f"QUERY {{name}} AS SELECT AVG(kw) AS kw FROM {SECONDS} WHERE feeder_id = {feeder} GROUP BY window_end"
        for feeder in range(1000)
    ],
}


def sql(url, text):
    reply = api.sql(url, text, timeout=60)
    assert reply.status == 200, reply
    return reply.body


def records_in(url):
    return sum(node["records_entered"] for node in api.call(url, "GET", "/v1/status").body.get("nodes", []))


def backfill(url, stream, kind):
    """It is done once its subscriber has all through the time of its creation."""
    names = [f"{kind}_{api.now()}_{n}" for n in range(len(KINDS[kind]))]
    statements = [
        "CREATE " + text.format(name=f"{name} WITH (backfill = '1 hour')", stream=stream)
        for name, text in zip(names, KINDS[kind])
    ]
    records, began = records_in(url), api.now()
    sql(url, ";".join(statements))
    with api.subscribe(url, {names[-1]: 0}, timeout=60) as lines:
        next(line for line in map(json.loads, lines) if line.get("progress", 0) >= began)
    seconds = (api.now() - began) / 1000
    print(f"{kind}: {records:,} records in {seconds:.1f} s, or {records / seconds / 1e6:.1f}M a second", flush=True)
    sql(url, ";".join(f"DROP QUERY {name}" for name in names))


def back_up(url, folder):
    began = time.monotonic()
    subprocess.run([MILLRACE, "backup", "--to", folder / "vault", "--url", url], check=True)
    print(f"the first backup took {time.monotonic() - began:.1f} s, and a standby follows it", flush=True)
    return subprocess.Popen([MILLRACE, "backup", "--to", folder / "vault", "--url", url, "--follow"])


def restart_in_turn(cluster, second):
    """As `cluster restart` does, but it says when each step came."""
    zero = time.monotonic() - second
    for number in range(len(cluster.nodes)):
        node = cluster.nodes[number]
        role = "the leader" if node == cluster.leader() else "a follower"
        stopped = time.monotonic() - zero
        node.kill(signal.SIGTERM)
        ended = time.monotonic() - zero
        cluster.start()
        print(f"{role} was stopped at {stopped:.1f}, gone at {ended:.1f} and ready at {time.monotonic() - zero:.1f}", flush=True)
        time.sleep(2)


def run(cluster, options, folder):
    url = cluster.urls[0]
    load = ["--rate", str(options.rate), "--warmup", str(options.warmup), "--seconds", str(options.seconds)]
    with (folder / "storm.log").open("w+") as log:
        started = [subprocess.Popen([MILLRACE, "bench", "storm", "--urls", ",".join(cluster.urls), "--json", *load], stdout=log)]
        try:
            while not records_in(url) and started[0].poll() is None:
                time.sleep(0.1)
            stream = sql(url, "SHOW STREAMS")["results"][0]["rows"][0][0]
            if options.work == "backfill":
                sql(url, f"ALTER STREAM {stream} SET (retention = '1 hour')")
            second = 5 if options.work == "restart" else options.seconds // 2
            time.sleep(options.warmup + second)
            print(f"at second {second} of the storm:", flush=True)
            if options.work == "backfill":
                backfill(url, stream, "simple")
            elif options.work == "restart":
                restart_in_turn(cluster, second)
            else:
                started.append(back_up(url, folder))
            started[0].wait()
        finally:
            for process in started:
                process.terminate()
                process.wait()
        log.seek(0)
        report = json.loads(log.readlines()[-1])
    print({key: report.get(key) for key in ("storm_p99_by_second", "wrong", "missing", "failures", "p99_ms")})
    if options.work == "backfill":
        print("with no load:")
        for kind in KINDS:
            backfill(url, stream, kind)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", choices=("backfill", "backup", "restart"))
    parser.add_argument("--cpus", default="0-7", help="a range of cores for the nodes. The load takes the others")
    parser.add_argument("--rate", type=int, default=5_000_000)
    parser.add_argument("--warmup", type=int, default=15)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--port", type=int, default=7600)
    options = parser.parse_args()
    first, last = map(int, options.cpus.split("-"))
    every, of_nodes = os.sched_getaffinity(0), set(range(first, last + 1))
    with tempfile.TemporaryDirectory(prefix="millrace-") as folder:
        with LocalCluster(Path(folder) / "cluster", 3, options.port, False, flags=("--cpus", options.cpus)) as cluster:
            os.sched_setaffinity(0, every - of_nodes or every)
            run(cluster, options, Path(folder))


main()

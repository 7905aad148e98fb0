"""The command line."""

import argparse
import os
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from random import Random

from . import checks, delays, drills, faults, history, limits, recovery, roll, soak, upgrade
from .local import MILLRACE, LocalCluster
from .recording import session


def run_local(options):
    with LocalCluster(options.out / "cluster", options.nodes, options.port, options.secure) as cluster:
        with closing(history.Recorder(options.out)) as recorder:
            random = Random(options.seed)
            session.record(
                cluster.urls,
                options.seed,
                recorder,
                lambda: faults.cause(cluster, options.faults, options.seconds, random, recorder),
                options.kafka,
            )
    return judge(options)


def run_remote(options):
    with closing(history.Recorder(options.out)) as recorder:
        urls = options.urls.split(",")
        session.record(urls, options.seed, recorder, lambda: time.sleep(options.seconds), options.kafka)
    return judge(options)


def judge(options):
    return checks.judge(history.read(options.out))


def run_delays(options):
    path = options.out / "history.ndjson"
    with _with_small_heaps(options, MILLRACE) as cluster:
        delays.record(cluster, path, options.seed, options.seconds, options.habits, options.faults)
    return delays.judge(path)


def run_limits(options):
    with LocalCluster(options.out / "cluster", options.nodes, options.port, options.secure) as cluster:
        chosen = [check for check in limits.CHECKS if check.__name__ in (options.only or [check.__name__])]
        return checks.report((check.__name__, _cases(check, limits.Target(cluster.urls))) for check in chosen)


def run_drills(options):
    return checks.report(
        (name, drills.perform(name, options.out / name, options.port, options.seed, options.kafka))
        for name in options.only
    )


def _with_small_heaps(options, launcher, folder="cluster"):
    heap = f"-Xms{options.heap}m -Xmx{options.heap}m -Xmn{options.heap // 4}m"
    os.environ["MILLRACE_NODE_OPTS"] = f"{heap} {os.environ.get('MILLRACE_NODE_OPTS', '')}"
    return LocalCluster(options.out / folder, options.nodes, options.port, False, launcher)


def run_upgrade(options):
    with _with_small_heaps(options, options.release.resolve() / "millrace") as cluster:
        return upgrade.run(cluster, options.ending)


def run_roll(options):
    older = options.release.resolve() / "millrace"
    with LocalCluster(options.out / "cluster", options.nodes, options.port, options.secure, older) as cluster:
        storm = ["--rate", options.rate, "--queries", options.queries, "--seconds", options.seconds, "--warmup", "1"]
        return roll.run(cluster, older, storm)


def run_soak(options):
    with _with_small_heaps(options, MILLRACE) as cluster:
        return soak.run(cluster, options.seed, options.seconds, options.users, options.only)


def run_recovery(options):
    violations = 0
    for rules in (recovery.Rules(kind, size) for kind in options.times for size in options.sizes):
        print(f"Time: {rules.time}. Queries: {rules.size}", flush=True)
        with _with_small_heaps(options, MILLRACE, f"{rules.time}-{rules.size}") as cluster:
            violations += recovery.run(
                cluster, rules, options.seed, options.share, options.only, options.rounds, options.rest
            )
    return violations


def _cases(check, target):
    """A check that cannot be set up is violated, and the others still run."""
    try:
        yield from check(target)
    except AssertionError as complaint:
        yield str(complaint)


def parse_arguments():
    output = argparse.ArgumentParser(add_help=False)
    output.add_argument("--out", type=Path, help="a new folder for the evidence (default: temporary, kept on failure)")
    own = argparse.ArgumentParser(add_help=False)
    own.add_argument("--nodes", type=int, default=3)
    own.add_argument("--port", type=int, default=7600, help="the first of the nodes' ports")
    tls = argparse.ArgumentParser(add_help=False)
    # Gains a check of the promises under tokens and TLS. It is off because the plain run is the one to pass first. Turn it on before
    # a release, or after a change to access. No gain was measured; see journal/promise-checker.md.
    tls.add_argument("--secure", action="store_true", help="with TLS and tokens")
    small = argparse.ArgumentParser(add_help=False, parents=[output, own])
    small.add_argument("--heap", type=int, default=1024, help="each node's, in MiB")
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seconds", type=float, default=90)
    load.add_argument("--seed", type=int, default=1, help="draws the records and the faults")
    kafka = argparse.ArgumentParser(add_help=False)
    kafka.add_argument("--kafka", metavar="HOST:PORT", help="a test broker to copy from and to; needs kcat")

    parser = argparse.ArgumentParser(prog="python3 -m promises", description="Checks Millrace against its promises.")
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", parents=[output, own, tls, load, kafka], help="break a new cluster under load")
    local.add_argument("--faults", nargs="*", choices=faults.FAULTS, default=list(faults.FAULTS))
    local.set_defaults(run=run_local)
    remote = commands.add_parser("remote", parents=[output, load, kafka], help="load a cluster that others break")
    remote.add_argument("urls", help="every node's URL, with commas between")
    remote.set_defaults(run=run_remote)
    again = commands.add_parser("judge", help="judge a history again")
    again.add_argument("out", type=Path, metavar="folder")
    again.set_defaults(run=judge)
    held = commands.add_parser("delays", parents=[small, load], help="stall nodes under producers of many habits")
    held.add_argument("--habits", nargs="+", choices=delays.HABITS, default=list(delays.HABITS), metavar="HABIT")
    held.add_argument("--faults", nargs="*", choices=delays.STALLS, default=list(delays.STALLS), metavar="FAULT")
    held.set_defaults(run=run_delays)
    edges = commands.add_parser(
        "limits", parents=[output, own, tls], help="try bad input, and each limit at and past its edge"
    )
    edges.add_argument("--only", nargs="+", choices=[check.__name__ for check in limits.CHECKS], metavar="CHECK")
    edges.set_defaults(run=run_limits)
    scenes = commands.add_parser("drills", parents=[output, kafka], help="play out what random faults do not reach")
    scenes.add_argument("--port", type=int, default=7600, help="the first of 20 ports")
    scenes.add_argument("--seed", type=int, default=1, help="draws the records and the victims")
    scenes.add_argument("--only", nargs="+", choices=drills.DRILLS, default=list(drills.DRILLS), metavar="DRILL")
    scenes.set_defaults(run=run_drills)
    greedy = commands.add_parser("soak", parents=[small, load], help="set greedy users beside a bystander")
    greedy.add_argument("--users", type=int, default=2, help="how many act at once")
    greedy.add_argument("--only", nargs="+", choices=soak.EPISODES, default=list(soak.EPISODES), metavar="EPISODE")
    greedy.set_defaults(run=run_soak)
    busy = commands.add_parser("recovery", parents=[small], help="disturb a busy cluster, and time its way back")
    busy.add_argument("--seed", type=int, default=1, help="draws the records and the victims")
    busy.add_argument("--times", nargs="+", choices=recovery.TIMES, default=recovery.TIMES)
    busy.add_argument("--sizes", nargs="+", choices=recovery.SIZES, default=recovery.SIZES)
    busy.add_argument("--only", nargs="+", choices=recovery.DISTURBANCES, default=list(recovery.DISTURBANCES))
    busy.add_argument("--share", type=float, default=0.6, help="of the cores, which the load takes")
    busy.add_argument("--rounds", type=int, default=10, help="how many disturbances in a row")
    busy.add_argument("--rest", type=float, default=300, help="seconds after the last, until the CPU is compared")
    busy.set_defaults(run=run_recovery)
    older = commands.add_parser("upgrade", parents=[small], help="start this release on an older one's folders")
    older.add_argument("release", type=Path, help="the older release, unpacked")
    older.add_argument("--ending", choices=upgrade.ENDINGS, default="stop", help="how its cluster ends")
    older.set_defaults(run=run_upgrade)
    newer = commands.add_parser("roll", parents=[output, own, tls], help="roll from the release before, in a storm")
    newer.add_argument("release", type=Path, help="the release before, unpacked")
    newer.add_argument("--rate", default="2000000", help="records a second")
    newer.add_argument("--queries", default="40000")
    newer.add_argument("--seconds", default="360", help="the storm must outlast every node's three restarts")
    newer.set_defaults(run=run_roll)
    return parser.parse_args()


def main():
    options = parse_arguments()
    is_temporary = options.out is None
    options.out = options.out or Path(tempfile.mkdtemp(prefix="millrace-promises-"))
    options.out.mkdir(parents=True, exist_ok=True)
    if options.run(options):
        print(f"The evidence is in {options.out}")
        return 1
    if is_temporary:
        shutil.rmtree(options.out)
    return 0


sys.exit(main())

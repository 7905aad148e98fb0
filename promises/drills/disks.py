"""Disks that are full, restored from a backup, or lost beyond the promises."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from .. import api
from ..checks.evidence import unless
from ..limits.target import MIB, Target, accepted, equal
from ..local import MILLRACE, LocalCluster
from .site import beside, command, eventually, execute, exits, log_of, require, results
from .steady import Steady, by_end, end_of, read_back, serial_run

_DISK_MIB = 256


def backup(site):
    """P45."""
    with site.cluster() as cluster:
        with Steady(cluster) as load:
            yield from load.verdicts()
        before = read_back(cluster.urls[0])
        cluster.stop()
        for node in cluster.nodes:
            shutil.copytree(node.data_dir, site.folder / node.data_dir.name)
        cluster.start()
        abandoned_end = end_of(Target(cluster.urls).supply("steady", b'{"n": -1}'))
        cluster.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.data_dir)
            (site.folder / node.data_dir.name).rename(node.data_dir)
        cluster.start()
        for url in cluster.urls:
            yield equal(f"the restored log on {url}", read_back(url), before)
            lines = results(url, "seconds", api.now() + 1000, after_faults=True)
            yield equal(f"the restored results on {url}", [line for line in lines if "rows" in line], load.heard)
            yield unless(
                any(_tells_of_loss(line, abandoned_end) for line in lines),
                lambda: f"the loss at {abandoned_end} is in no line on {url}: {lines}",
            )
        yield equal("the next offset", Target(cluster.urls).ingest("steady", b"{}").body["first_offset"], len(before))


def standby(site):
    """P96, P97 and P98. The standby is paused and the leader is killed. Then the site is lost under load."""
    vault = site.folder / "vault"
    with site.cluster() as cluster, Steady(cluster) as load:
        yield exits(command("backup", "--to", vault, "--url", cluster.urls[0]), 0)
        with beside(MILLRACE, "backup", "--to", vault, "--url", cluster.urls[0], "--follow") as follower:
            time.sleep(5)
            follower.send_signal(signal.SIGSTOP)
            since = api.now()
            time.sleep(35)
            yield from load.goes_on(since)
            follower.send_signal(signal.SIGCONT)
            time.sleep(5)
            cluster.leader().kill()
            time.sleep(site.random.uniform(3, 8))
            for node in cluster.nodes:
                if node.is_running():
                    node.kill()
            lost_at = api.now()
    shutil.rmtree(cluster.folder)
    times = [ack.body["accepted_at"] for ack in load.acks]
    size = site.random.choice((1, 2, 4, 5))
    with LocalCluster(site.folder / "new", size, site.port + 10, False, flags=("--restore-from", vault)) as restored:
        kept = read_back(restored.urls[0])
        kept_times = [accepted_at for _, accepted_at in kept]
        missing = times[len(kept) :]
        yield equal("the restored log", kept[: len(times)], list(enumerate(times))[: len(kept)])
        yield unless(all(lost_at - each <= 5000 for each in missing), lambda: f"at {lost_at}, {missing} were lost")
        for url in restored.urls:
            lines = results(url, "seconds", api.now() + 1000, after_faults=True)
            yield equal(f"the windows on {url}", by_end(line for line in lines if "rows" in line), serial_run(kept_times))
            for end in {end_of(each) for each in (*missing, lost_at)}:
                yield unless(any(_tells_of_loss(line, end) for line in lines), lambda: f"no loss at {end}: {lines}")
        for n in (len(kept) - 1, len(kept)):
            headers = api.NDJSON | api.numbered("steady", n)
            reply = api.call(restored.urls[-1], "POST", api.records_path("steady"), b'{"n": %d}' % n, headers)
            yield equal(f"the offset of request {n}, sent again", reply.body.get("first_offset"), n)


def two_lost_disks(site):
    """P45. The node that is left was down for the last seconds, so acknowledged records are gone."""
    with site.cluster() as cluster:
        with Steady(cluster) as load:
            survivor, *lost = site.random.sample(cluster.nodes, 3)
            survivor.kill()
            load.await_more()
            load.await_more()
            load.stop_producing()
        for node in lost:
            node.kill()
            shutil.rmtree(node.data_dir)
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(cluster.start)
            for url in cluster.urls:
                eventually(f"{url} to listen", lambda: api.call(url, "GET", "/v1/health").status == 200)
            time.sleep(5)
            for url in cluster.urls:
                yield equal(
                    "a read before the loss is accepted",
                    api.read_lines(url, api.records_path("steady"), 30).status,
                    503,
                )
            yield exits(command("status", "--url", survivor.url), 3, "accept-loss")
            yield exits(command("accept-loss", "--url", survivor.url), 0)
            starting.result()
        times = [ack.body["accepted_at"] for ack in load.acks]
        kept = read_back(survivor.url)
        require(len(kept) == len(times) and "no record was lost, so this shows nothing")
        yield equal("what is left of the log", kept, list(enumerate(times))[: len(kept)])
        through = api.now()
        lines, *again = (results(url, "seconds", through, after_faults=True) for url in cluster.urls)
        yield from (equal("another node's lines", each, lines) for each in again)
        yield equal("the windows", by_end(line for line in lines if "rows" in line), serial_run(times[: len(kept)]))
        for end in {end_of(time) for time in times[len(kept) :]}:
            yield unless(
                any(_tells_of_loss(line, end) for line in lines), lambda: f"the loss at {end} is in no line: {lines}"
            )


def _tells_of_loss(line, end):
    if "lost" in line:
        return line["lost"]["from"] < end <= line["lost"]["to"]
    return line.get("window_end") == end and "gap" in line


def full_disks(site):
    """P46 and P43. It needs root, to mount small file systems."""
    if os.geteuid():
        return
    folders = [site.folder / "cluster" / f"node-{index}" for index in range(3)]
    with ExitStack() as stack:
        for folder in folders:
            folder.mkdir(parents=True)
            require(exits(execute("mount", "-t", "tmpfs", "-o", f"size={_DISK_MIB}m,mode=700", "tmpfs", folder), 0))
            stack.callback(execute, "umount", folder)
        cluster = stack.enter_context(site.cluster())
        load = stack.enter_context(Steady(cluster))
        target = Target(cluster.urls)
        stream = target.stream("note VARCHAR")
        query = target.query(f"SELECT LENGTH(note) AS n FROM {stream}")
        notes, refusal = _fill(site, cluster.urls[0], stream)
        yield equal("the refusal", (refusal.status, refusal.error["retryable"]), (429, True))
        yield unless(refusal.retry_after and refusal.error["retry_after_ms"], lambda: f"{refusal} names no time")
        for text in ("SHOW QUERIES", f"CREATE QUERY more AS SELECT 1 AS n FROM {stream}", f"DROP QUERY {query}"):
            yield accepted(f"{text}, on full disks", api.sql(target.url(), text, timeout=30))
        cluster.await_status("full disks to be named", lambda status: "disk" in str(status["problems"]))
        site.random.choice(cluster.nodes).kill()
        for folder in folders:
            require(exits(execute("mount", "-o", f"remount,size={4 * _DISK_MIB}m", folder), 0))
        cluster.start()
        load.await_more()
        yield unless(
            [row["note"] for row in log_of(target.url(), stream)] == notes, lambda: "the log is not what was accepted"
        )
        yield from load.verdicts()


def _fill(site, url, stream):
    notes = []
    for number in range(8 * _DISK_MIB):
        note = site.random.randbytes(MIB // 2).hex()
        body, headers = json.dumps({"note": note}).encode(), api.NDJSON | api.numbered("filler", number)

        def send():
            reply = api.call(url, "POST", api.records_path(stream), body, headers, timeout=30)
            return (reply.is_final or reply.error.get("code") == "disk_full") and reply

        reply = eventually("an answer", send)
        if reply.status != 200:
            return notes, reply
        notes.append(note)
    raise AssertionError("the disks never filled")


DRILLS = [backup, standby, two_lost_disks, full_disks]

"""What an operator does and sees: restarts, racks, slow and absent nodes, probes, and the README's commands."""

import json
import shutil
import socket
import time

from .. import api
from ..checks.evidence import unless
from ..limits.target import equal
from ..local import ClusterError
from .site import command, eventually, exits, run_section, status_of
from .steady import Steady, read_back

_GIVEN_UP_S = 300


def rolling_restart(site):
    """P64."""
    with site.cluster() as cluster, Steady(cluster) as load:
        before, since = {node.pid for node in cluster.nodes}, api.now()
        yield exits(command("cluster", "restart", "--dir", cluster.folder, "--rest", 3), 0)
        yield from load.goes_on(since)
        cluster.find_nodes()
        yield equal("processes that were not replaced", before & {node.pid for node in cluster.nodes}, set())
        yield from load.verdicts()


def lost_rack(site):
    """P68. The leader's rack goes, disks and all."""
    with site.cluster(6, "--racks", 3) as cluster, Steady(cluster) as load:
        racks = {entry["address"]: entry["rack"] for entry in status_of(cluster.urls[0])["nodes"]}
        leader = cluster.leader()
        rack = [node for node in cluster.nodes if racks[node.address] == racks[leader.address]]
        others = [node.url for node in cluster.nodes if node not in rack]
        since = api.now()
        for node in rack:
            node.kill()
        for node in rack:
            shutil.rmtree(node.data_dir)
        time.sleep(10)
        yield from load.goes_on(since)
        yield from load.verdicts(others)
        cluster.start()
        yield exits(command("drain", rack[0].address, "--url", others[0]), 0)
        yield exits(command("drain", rack[1].address, "--url", others[0]), 1, "rack")


def absent_node(site):
    """P69. It takes six minutes."""
    with site.cluster(4) as cluster, Steady(cluster) as load:
        victim = cluster.leader()
        others = [url for url in cluster.urls if url != victim.url]
        victim.kill()
        time.sleep(_GIVEN_UP_S)
        status = cluster.await_status("copies to be made again", lambda status: _has_done_without(status, victim))
        yield from (equal(f"the replicas of {shard}", len(shard["replicas"]), 3) for shard in status["shards"])
        yield from load.verdicts(others)


def _has_done_without(status, victim):
    short = [entry["copies_short"] for entry in status["nodes"] if entry["address"] != victim.address]
    return not any(short) and all(victim.address not in shard["replicas"] for shard in status["shards"])


def slow_node(site):
    """P69. A node that holds shards runs for a tenth of the time."""
    with site.cluster(5) as cluster, Steady(cluster) as load:
        leader = cluster.leader()

        def replicas():
            return {address for shard in status_of(leader.url)["shards"] for address in shard["replicas"]}

        victim = site.random.choice([node for node in cluster.nodes if node != leader and node.address in replicas()])

        def is_relieved():
            for _ in range(10):
                victim.pause()
                time.sleep(0.18)
                victim.resume()
                time.sleep(0.02)
            return victim.address not in replicas()

        since = api.now()
        eventually("the slow node's shards to move", is_relieved)
        yield from load.goes_on(since)
        yield from load.verdicts()


def probes(site):
    """P66."""
    with site.cluster() as cluster, Steady(cluster) as load:
        lonely, *others = site.random.sample(cluster.nodes, 3)
        for node in others:
            node.pause()
        time.sleep(1.5)
        for _ in range(20):
            yield equal("ready, when cut off", _probe(lonely, "ready"), 503)
            yield equal("health, when cut off", _probe(lonely, "health"), 200)
            time.sleep(0.1)
        with api.Lines(lonely.url, "GET", "/metrics") as lines:
            ages = [float(line.split()[1]) for line in lines if line.startswith(b"millrace_tick_age_seconds ")]
        yield unless(ages and ages[0] > 3, lambda: f"after 3.5 s with no tick, its age is {ages}")
        for node in others:
            node.resume()
        load.await_more()
        lonely.kill()
        status = cluster.await_status("the dead node to be named", lambda each: lonely.address in str(each["problems"]))
        yield equal(f"ready, with a node down and the problems {status['problems']}", status["ready"], False)
        shutil.rmtree(lonely.data_dir)
        acknowledged = len(load.acks)
        cluster.start()
        yield from (equal("ready, after a start", _probe(node, "ready"), 200) for node in cluster.nodes)
        yield unless(len(read_back(lonely.url)) >= acknowledged, lambda: "a node that is ready lacks records")
        yield from load.verdicts()


def _probe(node, name):
    return api.call(node.url, "GET", f"/v1/{name}").status


def data_folders(site):
    """P83, and `cluster stop` in P67."""
    with site.cluster() as cluster, Steady(cluster) as load:
        node = site.random.choice(cluster.nodes)
        yield exits(
            command("node", "--data-dir", node.data_dir, "--address", f"127.0.0.1:{site.port + 10}"), 1, "is using"
        )
        before = _identities(cluster)
        node.kill()
        shutil.rmtree(node.data_dir)
        cluster.start()
        yield equal("ids and URLs, after a folder was lost", _identities(cluster), before)
        yield from load.verdicts()
        cluster.nodes[0].pause()
        cluster.stop()
        yield equal("running after a stop", [node for node in cluster.nodes if node.is_running()], [])
        with socket.create_server(("127.0.0.1", site.port + 2)):
            try:
                cluster.start()
                yield "a cluster started though one of its ports was taken"
            except ClusterError:
                cluster.stop()
        yield equal("running after a failed start", [node for node in cluster.nodes if node.is_running()], [])


def _identities(cluster):
    return [(node["id"], node["url"]) for node in json.loads((cluster.folder / "cluster.json").read_text())["nodes"]]


def first_alarm(site):
    """P67. The README's commands as they are written, but for their folder and port."""
    try:
        done = run_section(site, "README.md", "Your first alarm")
    finally:
        site.cluster().stop()
    yield exits(done, 0, "198.2", "raised", "cleared")


def demo(site):
    """P67."""
    yield exits(command("demo", "--port", site.port), 0)


DRILLS = [rolling_restart, lost_rack, absent_node, slow_node, probes, data_folders, first_alarm, demo]

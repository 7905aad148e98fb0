import itertools
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from conftest import LocalCluster

import millrace


def test_sums_are_exact_when_the_leader_is_killed_halfway(
    nodes: LocalCluster, cluster: millrace.Cluster, tmp_path: Path
) -> None:
    cluster.sql("""
        CREATE STREAM killed (n BIGINT);
        CREATE QUERY killed_sum AS SELECT SUM(n) AS total
        FROM TUMBLE(killed, accepted_at, INTERVAL '1' SECOND) GROUP BY window_start, window_end""")
    leader = nodes.leader()
    with cluster.producer("killed") as producer:
        for n in range(1, 10_001):
            producer.append(n=n)
            if n % 100 == 0:
                time.sleep(0.02)
            if n == 5000:
                nodes.kill(leader)
    nodes.start()

    ends, total = [], 0
    for window in cluster.subscribe("killed_sum", cursor_file=tmp_path / "cursor"):
        ends.append(window.end)
        total += window.rows[0]["total"]
        if total >= 50_005_000:
            cluster.sql("DROP QUERY killed_sum")

    assert (total, producer.accepted) == (50_005_000, 10_000)
    assert ends == sorted(set(ends))


@pytest.mark.parametrize("how", ["killed", "frozen"])
def test_rows_come_once_and_in_order_while_each_node_fails_in_turn(
    nodes: LocalCluster, cluster: millrace.Cluster, how: str
) -> None:
    cluster.sql(f"CREATE STREAM all_{how} (n BIGINT); CREATE QUERY echo_{how} AS SELECT n FROM all_{how}")
    seen: list[int] = []
    subscription = cluster.subscribe(f"echo_{how}", start="now")
    reader = threading.Thread(target=lambda: seen.extend(row["n"] for window in subscription for row in window.rows))
    reader.start()
    numbers = itertools.count()

    with cluster.producer(f"all_{how}") as producer:
        for pid in nodes.pids_by_url().values():
            producer.extend({"n": n} for n in itertools.islice(numbers, 500))
            os.kill(pid, signal.SIGSTOP)
            try:
                producer.extend({"n": n} for n in itertools.islice(numbers, 500))
                if how == "killed":
                    nodes.kill(pid)
                producer.flush()
                while len(seen) < producer.accepted and reader.is_alive():
                    time.sleep(0.02)
            finally:
                if how == "frozen":
                    os.kill(pid, signal.SIGCONT)
            nodes.start()
    cluster.sql(f"DROP QUERY echo_{how}")
    reader.join()

    assert seen == list(range(3000))


def test_a_wrong_address_authority_or_token_fails_at_once(nodes: LocalCluster) -> None:
    urls = list(nodes.pids_by_url())
    with pytest.raises(millrace.MillraceError, match="certificate"):
        millrace.connect(urls, token=nodes.token_file.read_text(), timeout=3600).status()
    with pytest.raises(millrace.MillraceError) as refusal:
        millrace.connect(urls, token="wrong", ca=nodes.ca, timeout=3600).status()
    assert refusal.value.code == "unauthenticated"


@pytest.mark.parametrize("url", ["127.0.0.1:7400", "ftp://a", "http://a:port", "http://me:secret@a", "http://a/v1", ""])
def test_a_bad_url_is_named(url: str) -> None:
    with pytest.raises(millrace.MillraceError, match="is not a node's URL"):
        millrace.connect(url)


def test_a_token_never_leaves_the_machine_in_the_clear() -> None:
    with pytest.raises(millrace.MillraceError, match="in the clear"):
        millrace.connect("http://node.invalid:7400", token="secret")

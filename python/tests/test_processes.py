"""Whole programs: how they end, and their threads and child processes."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import LocalCluster
from test_producer import rows_after_drop
from test_subscription import number_of, send_apart

import millrace

IN_A_WORKER = """
import multiprocessing, sys, millrace

def load():
    millrace.connect().producer(sys.argv[1]).append(n=sys.argv[2])

if __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[3]).Process(target=load)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
"""


def test_a_program_that_never_closes_its_producer_loses_nothing(nodes: LocalCluster, cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE STREAM unclosed (n INT); CREATE QUERY unclosed_rows AS SELECT n FROM unclosed")

    nodes.run_python("import millrace; millrace.connect().producer('unclosed').append(n=1)").check_returncode()

    assert rows_after_drop(cluster, "unclosed_rows") == [{"n": 1}]


def test_a_program_whose_rows_were_not_saved_fails_after_its_other_work(
    nodes: LocalCluster, cluster: millrace.Cluster, tmp_path: Path
) -> None:
    cluster.sql("CREATE STREAM unsaved (n INT); CREATE QUERY unsaved_rows AS SELECT n FROM unsaved")
    program = """if True:
        import atexit, sys
        atexit.register(print, "cleaned up", file=sys.stderr, flush=True)
        import millrace
        report = open(sys.argv[1], "w")
        report.write("never closed")
        for n in (1, "two", 3):
            millrace.connect().producer("unsaved").append(n=n)
    """

    run = nodes.run_python(program, str(tmp_path / "report"))

    assert run.returncode == 120
    assert "two" in run.stderr
    assert "cleaned up" in run.stderr
    assert (tmp_path / "report").read_text() == "never closed"
    assert sorted(row["n"] for row in rows_after_drop(cluster, "unsaved_rows")) == [1, 3]


def test_one_that_has_caught_the_failure_ends_as_it_likes(nodes: LocalCluster, cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE STREAM caught (n INT)")
    program = """if True:
        import contextlib, millrace
        producer = millrace.connect().producer("caught")
        producer.append(n="two")
        with contextlib.suppress(millrace.UnsentRowsError):
            producer.flush()
    """
    nodes.run_python(program).check_returncode()


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_worker_that_never_closes_its_producer_saves_its_rows_or_fails(
    nodes: LocalCluster, cluster: millrace.Cluster, method: str
) -> None:
    stream = f"of_{method}"
    cluster.sql(f"CREATE STREAM {stream} (n INT); CREATE QUERY {stream}_rows AS SELECT n FROM {stream}")

    codes = [nodes.run_python(IN_A_WORKER, stream, n, method).returncode for n in ("1", "two")]

    assert codes == [0, 120]
    assert rows_after_drop(cluster, f"{stream}_rows") == [{"n": 1}]


def test_a_producer_that_is_made_as_the_process_ends_saves_its_rows(
    nodes: LocalCluster, cluster: millrace.Cluster
) -> None:
    cluster.sql("CREATE STREAM last (n INT); CREATE QUERY last_rows AS SELECT n FROM last")
    program = """if True:
        import atexit, multiprocessing, threading

        def append(n):
            millrace.connect().producer("last").append(n=n)

        atexit.register(append, 2)
        import millrace
        worker = multiprocessing.get_context("fork").Process(target=lambda: threading.Timer(0.5, append, [1]).start())
        worker.start()
        worker.join()
    """
    nodes.run_python(program).check_returncode()
    assert rows_after_drop(cluster, "last_rows") == [{"n": 1}, {"n": 2}]


def test_a_forked_child_is_refused_its_parents_producer(nodes: LocalCluster, cluster: millrace.Cluster) -> None:
    program = """if True:
        import os, millrace
        cluster = millrace.connect()
        cluster.sql("CREATE STREAM forked (n INT); CREATE QUERY forked_rows AS SELECT n FROM forked")
        producer = cluster.producer("forked")
        producer.append(n=1)
        producer.flush()
        if os.fork() == 0:
            try:
                producer.append(n=2)
            except millrace.MillraceError as error:
                print(error, flush=True)
            with cluster.producer("forked") as own:
                own.append(n=3)
            cluster.sql("CREATE STREAM of_the_child (n INT)")
            os._exit(0)
        os.wait()
        cluster.sql("CREATE STREAM of_the_parent (n INT)")
    """
    run = nodes.run_python(program)
    assert "make one in each process" in run.stdout
    assert run.returncode == 0, run.stderr
    assert rows_after_drop(cluster, "forked_rows") == [{"n": 1}, {"n": 3}]


def test_children_with_one_process_id_each_have_their_statement_applied(
    nodes: LocalCluster, cluster: millrace.Cluster
) -> None:
    program = """if True:
        import os, millrace
        os.getpid = lambda: 1
        cluster = millrace.connect()
        cluster.sql("CREATE TABLE limits (k INT PRIMARY KEY, hi INT); INSERT INTO limits VALUES (7, 0)")
        for limit in (500, 900, 500):
            if os.fork() == 0:
                cluster.sql(f"UPDATE limits SET hi = {limit} WHERE k = 7")
                os._exit(0)
            assert os.wait()[1] == 0
    """
    nodes.run_python(program).check_returncode()
    assert cluster.sql("SELECT hi FROM limits")[0].rows == [{"hi": 500}]


@pytest.mark.parametrize("leaving", ["cluster.close(); os._exit(0)", "sys.exit()"])
def test_a_forked_child_leaves_the_cursor_file_alone(
    nodes: LocalCluster, cluster: millrace.Cluster, tmp_path: Path, leaving: str
) -> None:
    stream = f"beside_{len(leaving)}"
    cluster.sql(f"CREATE STREAM {stream} (n INT); CREATE QUERY {stream}_rows AS SELECT n FROM {stream}")
    send_apart(cluster, stream, 1, 2, 3, 4)
    program = f"""if True:
        import os, sys, millrace
        cluster = millrace.connect()
        windows = cluster.subscribe("{stream}_rows", cursor_file=sys.argv[1])
        next(windows)
        if os.fork() == 0:
            try:
                next(windows)
            except millrace.MillraceError as error:
                print(error, flush=True)
            {leaving}
        os.wait()
        next(windows), next(windows)
        os._exit(0)
    """

    assert "make one in each process" in nodes.run_python(program, str(tmp_path / "cursor")).stdout

    with cluster.subscribe(f"{stream}_rows", cursor_file=tmp_path / "cursor") as windows:
        assert number_of(next(windows)) == 3


def test_now_is_saved_before_the_first_window_is_asked_for(cluster: millrace.Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM trips (n INT); CREATE QUERY trips_rows AS SELECT n FROM trips")
    send_apart(cluster, "trips", 1)
    with cluster.subscribe("trips_rows") as windows:
        next(windows)
    crashed = cluster.subscribe("trips_rows", start="now", cursor_file=tmp_path / "cursor")
    crashed.close()
    send_apart(cluster, "trips", 2)
    with cluster.subscribe(windows.cursors()) as windows:
        next(windows)
    cluster.sql("DROP QUERY trips_rows")

    for resumed in (
        cluster.subscribe("trips_rows", start="now", cursor_file=tmp_path / "cursor"),
        cluster.subscribe(crashed.cursors()),
    ):
        assert [number_of(window) for window in resumed][-1:] == [2]


def test_now_is_saved_before_the_watermark_has_begun(cluster: millrace.Cluster, tmp_path: Path) -> None:
    cluster.sql(
        "CREATE STREAM unbegun (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
        "CREATE QUERY unbegun_counts AS SELECT COUNT(*) AS n FROM TUMBLE(unbegun, ts, INTERVAL '1' SECOND) GROUP BY window_end"
    )
    cluster.subscribe("unbegun_counts", start="now", cursor_file=tmp_path / "cursor").close()
    with cluster.producer("unbegun") as producer:
        for second in (1, 2, 9):
            producer.append(ts=1_600_000_000_000 + 1000 * second)
    with cluster.subscribe("unbegun_counts") as windows:
        first, _ = next(windows), next(windows)
    cluster.sql("DROP QUERY unbegun_counts")

    resumed = cluster.subscribe("unbegun_counts", start="now", cursor_file=tmp_path / "cursor")
    assert [window.end for window in resumed][:1] == [first.end]


def test_a_producers_thread_imports_nothing_that_a_fork_could_leave_half_done(
    nodes: LocalCluster, cluster: millrace.Cluster
) -> None:
    cluster.sql("CREATE STREAM imports (n INT)")
    program = """if True:
        import sys, millrace
        cluster = millrace.connect()
        known = set(sys.modules)
        with cluster.producer("imports") as producer:
            producer.append(n=1)
        print(sorted(set(sys.modules) - known))"""

    assert nodes.run_python(program).stdout.strip() == "[]"


def test_any_number_of_threads_share_a_client(cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE TABLE crowd (k INT PRIMARY KEY)")
    with ThreadPoolExecutor(150) as threads:
        list(threads.map(lambda k: cluster.sql(f"INSERT INTO crowd VALUES ({k})"), range(900)))
    assert cluster.sql("SELECT COUNT(*) AS n FROM crowd")[0].rows == [{"n": 900}]


@pytest.mark.parametrize(
    "error",
    [
        millrace.MillraceError("overloaded", "busy", retryable=True, retry_after=2),
        millrace.UnsentRowsError(millrace.MillraceError("outcome_unknown", "no answer"), [{"n": 1}], 1),
        millrace.QueryStoppedError("q", millrace.MillraceError("limit_exceeded", "too large")),
    ],
)
def test_an_error_reaches_another_process_whole(error: millrace.MillraceError) -> None:
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))

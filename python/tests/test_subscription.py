import contextlib
import logging
import re
from pathlib import Path
from typing import Any

import pytest
from conftest import LocalCluster

import millrace
from millrace.cursor_file import CursorFile


def send_apart(cluster: millrace.Cluster, stream: str, *numbers: int) -> None:
    """Each is in a tick, and so in a window, of its own."""
    with cluster.producer(stream) as producer:
        for n in numbers:
            producer.append(n=n)
            producer.flush()


def number_of(window: millrace.Window) -> Any:
    return window.rows[0]["n"]


def test_a_cursor_file_repeats_only_a_window_that_was_not_handled(cluster: millrace.Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE STREAM filed (n INT); CREATE QUERY Filed_Rows AS SELECT n FROM filed")
    send_apart(cluster, "filed", 1, 2, 3, 4)
    file = tmp_path / "rows.cursor"

    def crash_at_the_second() -> None:
        with cluster.subscribe("FILED_rows", cursor_file=file) as subscription:
            for window in subscription:
                assert window.query == "FILED_rows"
                if number_of(window) == 2:
                    raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        crash_at_the_second()
    with cluster.subscribe("FILED_rows", cursor_file=file) as subscription:
        assert number_of(next(subscription)) == 2
        with pytest.raises(millrace.MillraceError, match="Another subscription is using it"):
            cluster.subscribe("FILED_rows", cursor_file=file)
    with cluster.subscribe("FILED_rows", cursor_file=file) as subscription:
        assert number_of(next(subscription)) == 3
    with cluster.subscribe(subscription.cursors()) as resumed:
        assert number_of(next(resumed)) == 4


def test_closing_the_client_frees_a_cursor_file(nodes: LocalCluster, tmp_path: Path) -> None:
    with nodes.connect() as first:
        first.sql("CREATE STREAM freed (n INT); CREATE QUERY freed_rows AS SELECT n FROM freed")
        send_apart(first, "freed", 1, 2)
        held = first.subscribe("freed_rows", cursor_file=tmp_path / "cursor")
        next(held)
        held.commit()
    with nodes.connect() as second:
        assert number_of(next(second.subscribe("freed_rows", cursor_file=tmp_path / "cursor"))) == 2


def test_another_kind_of_file_is_refused_and_left_alone(cluster: millrace.Cluster, tmp_path: Path) -> None:
    file = tmp_path / "notes.txt"
    file.write_text("These are my notes.")
    with pytest.raises(millrace.MillraceError, match=re.escape(str(file))):
        cluster.subscribe("any", cursor_file=file)
    assert file.read_text() == "These are my notes."


def test_a_dropped_name_rests_until_its_next_query_backfills(cluster: millrace.Cluster, tmp_path: Path) -> None:
    cluster.sql("""
        CREATE STREAM lives (n INT);
        CREATE QUERY reborn AS SELECT n FROM lives;
        CREATE QUERY bystander AS SELECT n FROM lives WHERE n = 2""")
    send_apart(cluster, "lives", 1)
    cluster.sql("DROP QUERY reborn")
    send_apart(cluster, "lives", 2)
    file = tmp_path / "cursor"
    with cluster.subscribe(["reborn", "bystander"], cursor_file=file) as subscription:
        assert {(window.query, number_of(window)) for window in (next(subscription), next(subscription))} == {
            ("reborn", 1),
            ("bystander", 2),
        }
    cluster.sql("CREATE QUERY reborn WITH (backfill = '1 hour') AS SELECT n * 10 AS n FROM lives")
    send_apart(cluster, "lives", 3)

    with cluster.subscribe(["reborn", "bystander"], cursor_file=file) as subscription:
        assert [number_of(next(subscription)) for _ in range(2)] == [20, 30]


def test_the_loop_goes_on_through_a_drop_and_a_create_and_ends_at_the_last_drop(cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE STREAM twice (n INT); CREATE QUERY twice_rows AS SELECT n FROM twice")
    send_apart(cluster, "twice", 1)
    cluster.sql("DROP QUERY twice_rows; CREATE QUERY twice_rows AS SELECT n * 10 AS n FROM twice")
    send_apart(cluster, "twice", 2)
    cluster.sql("DROP QUERY twice_rows")

    assert [number_of(window) for window in cluster.subscribe("twice_rows")] == [1, 20]


def test_marks_are_logged_unless_the_program_takes_them(
    cluster: millrace.Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    cluster.sql("""
        CREATE STREAM marked (n INT);
        CREATE QUERY marked_count AS SELECT COUNT(*) AS n
        FROM HOP(marked, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_start, window_end""")
    send_apart(cluster, "marked", 1)

    window = next(cluster.subscribe("marked_count"))

    assert window.partial
    assert any(record.levelno == logging.WARNING and str(window.start) in record.message for record in caplog.records)


def test_a_stopped_query_is_told_and_ends_the_loop_in_an_error(cluster: millrace.Cluster) -> None:
    cluster.sql(
        """
        CREATE STREAM wide (s VARCHAR);
        CREATE QUERY too_wide AS SELECT """
        + ", ".join(f"s AS s{n}" for n in range(200))
        + " FROM wide"
    )
    notices: list[millrace.Notice] = []
    subscription = cluster.subscribe("too_wide", on_notice=notices.append)
    with cluster.producer("wide") as producer:
        producer.extend({"s": f"{n}" + "x" * 4000} for n in range(2000))

    with pytest.raises(millrace.QueryStoppedError, match="too_wide"):
        list(subscription)

    assert notices[-1].cause == "stopped"


def test_an_unknown_query_or_bad_statement_is_refused_by_the_call(cluster: millrace.Cluster) -> None:
    with pytest.raises(millrace.MillraceError) as unknown:
        cluster.subscribe("nobody")
    with pytest.raises(millrace.MillraceError) as bad:
        cluster.sql("CREATE STRAEM é")
    assert (unknown.value.code, bad.value.code) == ("unknown_query", "bad_sql")


def test_kept_results_begin_after_those_that_were_purged(cluster: millrace.Cluster) -> None:
    cluster.sql(
        "CREATE STREAM purged (n INT); CREATE QUERY purged_rows WITH (retention = '1 second') AS SELECT n FROM purged"
    )
    send_apart(cluster, "purged", 1)
    while True:
        try:
            cluster.subscribe(millrace.Cursor("purged_rows", after=0)).close()
        except millrace.MillraceError as error:
            assert error.code == "past_retention"  # noqa: PT017
            break

    subscription = cluster.subscribe("purged_rows")
    send_apart(cluster, "purged", 2)

    assert number_of(next(subscription)) == 2


def test_a_late_notice_before_any_window_is_saved(tmp_path: Path) -> None:
    told = millrace.Cursor("told", after=0, notices_after=1_800_000_001_000)
    with contextlib.closing(CursorFile(tmp_path / "cursor")) as file:
        first = millrace.Cursor("first", after=0)
        file.save([told, first, millrace.Cursor("unplaced")])
        assert file.load() == {"told": told, "first": first}

"""A query's end and its next life."""

import logging
import re
from dataclasses import replace
from pathlib import Path

from test_subscription import send_apart

import millrace


def alarm(name: str, limit: int) -> str:
    return f"ALARM {name} ON {name}_readings PER n RAISE WHEN n > {limit}"


def told(window: millrace.Window) -> tuple[str, bool, list[int]]:
    return window.query, window.is_snapshot, [row["n"] for row in window.rows]


def raise_one(cluster: millrace.Cluster, name: str) -> None:
    cluster.sql(f"CREATE STREAM {name}_readings (n INT); CREATE {alarm(name, 5)}")
    send_apart(cluster, f"{name}_readings", 7)


def test_the_manuals_controller_follows_what_is_raised(cluster: millrace.Cluster) -> None:
    page = (Path(__file__).parents[2] / "docs" / "python.md").read_text().split("## A controller")[1]
    definitions, controller = re.findall(r"```(?:sql|python)\n(.*?)```", page, re.DOTALL)[:2]
    cluster.sql(definitions)
    producer = cluster.producer("feeder_readings")
    producer.extend([{"feeder": 1, "kw": 950}, {"feeder": 2, "kw": 100}])
    producer.flush()
    orders: list[set[int]] = []

    def shed_load_on(feeders: set[int]) -> None:
        orders.append(set(feeders))
        if len(orders) == 1:
            producer.extend([{"feeder": 1, "kw": 100}, {"feeder": 2, "kw": 990}])
        elif feeders == {2}:
            cluster.sql("DROP ALARM overloaded;" + definitions.split(";")[1])
            producer.append(feeder=3, kw=990)
        elif 3 in feeders:
            cluster.sql("DROP ALARM overloaded")

    exec(controller, {"cluster": cluster, "shed_load_on": shed_load_on, "log": logging.getLogger(), "fail_safe": bool})

    assert (orders[0], *orders[-4:]) == ({1}, {2}, set(), {3}, set())
    assert cluster.sql("SHOW STREAMS LIKE 'feeder_readings'")[0].rows[0]["name"] == "feeder_readings"


def test_each_end_and_each_later_life_is_told_once(cluster: millrace.Cluster) -> None:
    create = "CREATE QUERY told_rows AS SELECT n FROM told"
    cluster.sql(f"CREATE STREAM told (n INT); {create}")
    first_end, second = cluster.sql(f"DROP QUERY told_rows; {create} WHERE n > 0")
    (second_end,) = cluster.sql("DROP QUERY told_rows")
    notices: list[millrace.Notice] = []

    assert list(cluster.subscribe("told_rows", on_notice=notices.append)) == []

    assert [(notice.cause, notice.start) for notice in notices if notice.cause != "delayed"] == [
        ("dropped", first_end.ends_at),
        ("began", second.starts_at),
        ("dropped", second_end.ends_at),
    ]


def test_a_dropped_alarm_beside_another_has_nothing_raised(cluster: millrace.Cluster) -> None:
    raise_one(cluster, "goes")
    raise_one(cluster, "stays")
    with cluster.subscribe(["goes", "stays"], start="raised") as windows:
        assert sorted([told(next(windows)), told(next(windows))]) == [("goes", True, [7]), ("stays", True, [7])]
        cluster.sql("DROP ALARM goes")
        assert told(next(windows)) == ("goes", True, [])

        cluster.sql(f"CREATE OR REPLACE {alarm('stays', 6)}")
        send_apart(cluster, "stays_readings", 8)
        assert told(next(windows)) == ("stays", False, [8])

        cluster.sql(f"CREATE {alarm('goes', 6)}")
        send_apart(cluster, "goes_readings", 9)
        assert told(next(windows)) == ("goes", False, [9])


def test_an_end_that_was_not_handled_comes_again(cluster: millrace.Cluster, tmp_path: Path) -> None:
    raise_one(cluster, "crashed")
    windows = cluster.subscribe("crashed", start="raised", cursor_file=tmp_path / "cursor")
    next(windows)
    cluster.sql(f"DROP ALARM crashed; CREATE {alarm('crashed', 6)}")
    send_apart(cluster, "crashed_readings", 8)
    assert told(next(windows)) == ("crashed", True, [])
    windows.close()

    with cluster.subscribe("crashed", start="raised", cursor_file=tmp_path / "cursor") as windows:
        assert [told(next(windows)), told(next(windows))] == [("crashed", True, []), ("crashed", False, [8])]


def test_a_cursor_of_an_alarm_that_a_restore_undid_gets_what_is_raised_now(cluster: millrace.Cluster) -> None:
    raise_one(cluster, "undone")
    with cluster.subscribe("undone", start="raised") as windows:
        next(windows)
    (cursor,) = windows.cursors()

    with cluster.subscribe(replace(cursor, life=cursor.after), start="raised") as windows:
        send_apart(cluster, "undone_readings", 8)
        snapshot = next(windows)

    assert snapshot.is_snapshot
    assert 7 in told(snapshot)[2]

import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy
import pandas
import pytest

import millrace

UTC = datetime.timezone.utc


def rows_after_drop(cluster: millrace.Cluster, query: str) -> list[dict[str, Any]]:
    subscription = cluster.subscribe(query)
    cluster.sql(f"DROP QUERY {query}")
    return [row for window in subscription for row in window.rows]


def test_values_arrive_as_they_were_given(cluster: millrace.Cluster) -> None:
    cluster.sql("""
        CREATE STREAM "Odd / name" (n BIGINT, x DOUBLE, s VARCHAR, b BOOLEAN, t TIMESTAMP, row INT);
        CREATE QUERY kinds AS SELECT n, x, s, b, t FROM "Odd / name" """)
    zoned = datetime.datetime(2027, 1, 31, 9, 30, 0, 250_999, datetime.timezone(datetime.timedelta(hours=1)))
    text = 'NULL, "007"\n}\n{ é 😀 \u2028'
    frame = pandas.DataFrame(
        {
            "n": pandas.array([2**53 + 1, None], dtype="Int64"),
            "x": [0.1 + 0.2, float("nan")],
            "s": ["", None],
            "t": pandas.to_datetime(["1970-01-10T00:00:00Z", ""], utc=True),
        }
    )

    with cluster.producer("Odd / name") as producer:
        producer.append(n=2**63 - 1, x=decimal.Decimal("1.5"), s=text, b=True, t=zoned, row=1)
        producer.append({"n": numpy.int64(7), "x": numpy.float32(0.5)}, b=numpy.bool_(False))
        producer.extend(frame)

    assert rows_after_drop(cluster, "kinds") == [
        {"n": 2**63 - 1, "x": 1.5, "s": text, "b": True, "t": 1801384200250},
        {"n": 7, "x": 0.5, "s": None, "b": False, "t": None},
        {"n": 2**53 + 1, "x": 0.1 + 0.2, "s": "", "b": None, "t": 777600000},
        {"n": None, "x": None, "s": None, "b": None, "t": None},
    ]


@pytest.mark.parametrize(
    "value", [float("nan"), decimal.Decimal("NaN"), datetime.datetime(2027, 1, 1), b"bytes", numpy.datetime64("2027")]
)
def test_a_value_that_cannot_be_sent_is_refused_at_once(cluster: millrace.Cluster, value: object) -> None:
    cluster.sql("CREATE STREAM unsendable (x DOUBLE)")
    with cluster.producer("unsendable") as producer:
        with pytest.raises(millrace.MillraceError, match="Only the first 1 rows"):
            producer.extend([{"x": 1}, {"x": value}, {"x": 3}])
        producer.append(x=2)
    assert producer.accepted == 2


def test_a_refusal_hands_back_every_row_that_was_not_accepted(cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE STREAM strict (n INT); CREATE QUERY strict_rows AS SELECT n FROM strict")
    rows = [{"n": "seven" if n == 700 else n} for n in range(1000)]
    producer = cluster.producer("strict")
    added = 0

    def send() -> None:
        nonlocal added
        for row in rows:
            producer.append(row)
            added += 1
        producer.flush()

    with pytest.raises(millrace.UnsentRowsError, match="seven") as refusal:
        send()

    assert (refusal.value.code, refusal.value.in_doubt) == ("bad_record", 0)
    assert rows_after_drop(cluster, "strict_rows") + refusal.value.rows == rows[:added]
    with pytest.raises(millrace.UnsentRowsError):
        producer.flush()


def test_threads_share_a_producer_and_each_keeps_its_order(cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE STREAM shared (t INT, n INT); CREATE QUERY shared_rows AS SELECT t, n FROM shared")
    with cluster.producer("shared") as producer, ThreadPoolExecutor() as threads:
        list(threads.map(lambda t: producer.extend({"t": t, "n": n} for n in range(5000)), range(4)))

    rows = rows_after_drop(cluster, "shared_rows")
    assert [[row["n"] for row in rows if row["t"] == t] for t in range(4)] == [list(range(5000))] * 4


def test_stated_progress_holds_the_watermark_and_late_rows_are_told(cluster: millrace.Cluster) -> None:
    cluster.sql("""
        CREATE STREAM stamped (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
        CREATE QUERY stamped_count AS SELECT COUNT(*) AS n
        FROM TUMBLE(stamped, ts, INTERVAL '1' MINUTE) GROUP BY window_start, window_end""")

    def at(minute: int) -> datetime.datetime:
        return datetime.datetime(2020, 1, 1, 0, minute, tzinfo=UTC)

    with cluster.producer("stamped") as slow, cluster.producer("stamped") as quick:
        slow.send_through(at(0))
        slow.flush()
        quick.append(ts=at(5))
        quick.flush()
        slow.append(ts=at(0))
        slow.send_through(None)
        slow.flush()
        notices: list[millrace.Notice] = []

        def on_notice(notice: millrace.Notice) -> None:
            if notice.cause == "late":
                notices.append(notice)
                subscription.stop()

        subscription = cluster.subscribe("stamped_count", on_notice=on_notice)
        assert next(subscription).rows == [{"n": 1}]
        quick.append(ts=at(0))

    assert list(subscription) == []
    assert (slow.late, quick.late, [notice.count for notice in notices]) == (0, 1, [1])

"""Nothing that the cluster says is dropped by accident."""

import dataclasses
from collections.abc import Iterator
from pathlib import Path
from typing import Any, cast

import pytest
import yaml

import millrace
from millrace.cursors import Positions
from millrace.feed import Feed, Line

SCHEMAS = yaml.safe_load((Path(__file__).parents[2] / "docs" / "openapi.yaml").read_text())["components"]["schemas"]
STOP = {"code": "limit_exceeded", "message": "too large"}
LINES: list[Line] = [
    {"progress": 10, "lives": {"a": 1}, "witness": 11, "notice_progress": 9, "notices_after": {"a": 12}},
    {"query": "a", "as_of": 20, "raised": [{"k": 1}], "gap": True, "held_back": 3},
    {"query": "a", "window_start": 20, "window_end": 30, "rows": [{"k": 2}], "gap": True, "partial": True},
    {"query": "a", "short": {"cause": "late", "from": 21, "to": 22, "count": 4, "onward": True}, "at": 31},
    {"short": {"cause": "delayed", "from": 31, "to": 32}, "queries": ["a"]},
    {"query": "a", "lost": {"from": 30, "to": 40}},
    {"progress": 41, "after": {"a": 42}},
    {"query": "a", "error": STOP},
    {"progress": 43, "lives": {"a": 50}},
    {"query": "a", "ends_at": 60},
]
LEFT_OUT = {
    "log_progress": "it only shows that results are getting through",
    "stream": "a notice is given for each query that it concerns",
}


class WrittenFeed:
    def __init__(self, lines: list[Line]) -> None:
        self._lines = lines

    def lines(self, timeout: float) -> Iterator[Line]:
        yield from self._lines


def heard_of(lines: list[Line]) -> list[Any]:
    """Each window and notice, with the cursors as they then are."""
    heard: list[Any] = []
    positions = Positions([millrace.Cursor("a", raised=True), millrace.Cursor("b", after=0)])

    def hear(what: object) -> None:
        heard.extend([what, positions.cursors()])

    try:
        for window in millrace.Subscription(cast(Feed, WrittenFeed(lines)), positions, {"a"}, None, hear, 0):
            hear(window)
    except KeyError as missing:
        heard.append(missing.args)
    return heard


@pytest.mark.parametrize("field", SCHEMAS["ResultLine"]["properties"].keys() - LEFT_OUT.keys())
def test_each_field_of_a_line_reaches_the_program(field: str) -> None:
    assert heard_of([{name: value for name, value in line.items() if name != field} for line in LINES]) != heard_of(
        LINES
    )


def test_every_sign_is_a_notice_and_each_new_state_a_snapshot() -> None:
    heard = heard_of(LINES)
    assert [(each.cause, each.count) for each in heard if isinstance(each, millrace.Notice)] == [
        ("gap", 0),
        ("held_back", 3),
        ("gap", 0),
        ("partial", 0),
        ("late", 4),
        ("delayed", 0),
        ("lost", 0),
        ("stopped", 0),
        ("began", 0),
        ("dropped", 0),
    ]
    snapshots = [each for each in heard if isinstance(each, millrace.Window) and each.is_snapshot]
    assert [(each.end, each.rows, each.held_back) for each in snapshots] == [
        (20, [{"k": 1}], 3),
        (50, [], 0),
        (60, [], 0),
    ]


def test_a_result_has_each_field_of_a_statements_reply() -> None:
    fields = SCHEMAS["SqlReply"]["properties"]["results"]["items"]["properties"]
    assert fields.keys() == {field.name for field in dataclasses.fields(millrace.Result)}


def test_columns_of_one_name_are_told_apart(cluster: millrace.Cluster) -> None:
    cluster.sql("CREATE TABLE peaks (k INT PRIMARY KEY, a INT, b INT); INSERT INTO peaks VALUES (1, 2, 3)")

    (result,) = cluster.sql("SELECT max(a), max(b), min(k) AS max_2, max(a + b) FROM peaks")

    assert result.rows == [{"max": 2, "max_3": 3, "max_2": 1, "max_4": 5}]
    assert result.columns == list(result.rows[0])

"""Rows count once without a producer's numbers too: by a body's fingerprint, or by a position in their source."""

import json

from .. import workload
from .evidence import unless


def _requests(evidence, purpose):
    return [request for request in evidence.requests.values() if request.purpose == purpose]


def points_count_once(evidence):
    """Each body of line protocol is sent until it gets 204."""
    for request in _requests(evidence, "points"):
        found = [entry[3:] for entry in evidence.entries[request.name]]
        answers = {attempt.status for attempt in request.attempts} - {0, 429, 503}
        kept = answers == {204} and found == [[index, workload.digest(row)] for index, row in enumerate(request.rows)]
        yield unless(kept, lambda: f"{request} is in the log as {found}")


def bad_points_are_kept_once(evidence):
    for read in evidence.events["rejected"]:
        text = json.dumps(read.body)
        for event in evidence.events["bad_point"]:
            count = text.count(event.mark)
            yield unless(count == 1, lambda: f"{read.node} has {event.mark} {count} times among the rejected rows")


def each_position_is_read_once(evidence):
    """Connectors race to read one source. The log has each piece once and in order, from whoever got the ack."""
    pieces = [request for request in _requests(evidence, "move") if evidence.entries[request.name]]
    pieces.sort(key=lambda request: evidence.entries[request.name][0][0])
    for position, request in enumerate(pieces):
        kept = request.rows[0]["big"] == position and request.acks
        yield unless(kept, lambda: f"piece {position} of the source is {request}")
    for request in _requests(evidence, "move"):
        answers = {a.body.get("error", {}).get("code") for a in request.attempts if a.status not in (0, 429, 503)}
        yield unless(answers in ({None}, {"position_moved"}), lambda: f"{request.name} got {request.attempts}")


def positions_are_up_to_date(evidence):
    moves = [
        (request.acks[0].got, request.rows[0]["big"] + 1) for request in _requests(evidence, "move") if request.acks
    ]
    for read in evidence.events["position"]:
        least = max((position for got, position in moves if got < read.sent), default=0)
        yield unless(read.position >= least, lambda: f"{read} came after the move to {least}")


def a_resumed_file_counts_once(evidence):
    for file in evidence.events["file"]:
        kept = file.code == 0 and file.found == list(range(file.rows))
        yield unless(kept, lambda: f"{file.stream} has {len(file.found)} rows; exit {file.code}: {file.complaints}")


def kafka_messages_count_once(evidence):
    """Each partition's are in the stream once and in order. What `kafka out` writes is judged as a subscription."""
    for topic in evidence.events["topic"]:
        for partition, sent in enumerate(topic.sent):
            found = [n for part, n in topic.found if part == partition]
            yield unless(found == list(range(sent)), lambda: f"{topic.stream} has {found} of {sent} messages")


CHECKS = [
    points_count_once,
    bad_points_are_kept_once,
    each_position_is_read_once,
    positions_are_up_to_date,
    a_resumed_file_counts_once,
    kafka_messages_count_once,
]

"""Promises 1 and 4: what is acknowledged is in the log once, and what is refused is not in it."""

from collections import defaultdict
from itertools import pairwise

from .. import workload
from .evidence import CLOCK_SLACK_MS, unless


def _promised_entries(request):
    ack = request.acks[0].body
    return [
        [ack["first_offset"] + index, ack["accepted_at"], request.name, index, workload.digest(row)]
        for index, row in enumerate(request.rows)
    ]


def acknowledged_records_are_saved(evidence):
    """Each is in the log once, with the values sent, at the offset and time in its ack."""
    for request in evidence.acked:
        if request.stream in (evidence.run.stream, evidence.run.replay_stream):
            found = evidence.entries[request.name]
            kept = found == _promised_entries(request) and request.acks[0].body["accepted"] == len(request.rows)
            yield unless(kept, lambda: f"{request.acks[0]} is in the log as {found}")


def offsets_have_no_gaps(evidence):
    for index, entry in enumerate(evidence.log):
        yield unless(entry[0] == index, lambda: f"record {index} of the log is {entry}")


def accepted_at_never_falls(evidence):
    for earlier, later in pairwise(evidence.log):
        yield unless(earlier[1] <= later[1], lambda: f"{later} follows {earlier}")


def accepted_at_is_near_the_clock(evidence):
    for request in evidence.acked:
        sent, ack = min(attempt.sent for attempt in request.attempts), request.acks[0]
        at = ack.body["accepted_at"]
        kept = sent - CLOCK_SLACK_MS <= at <= ack.got + CLOCK_SLACK_MS
        yield unless(
            kept,
            lambda: f"{request.name} was stamped {at}, {at - sent} ms after it was sent, {ack.got - at} before its ack",
        )


def offsets_follow_real_time(evidence):
    """A request sent after another was acknowledged comes later in the log."""
    moments = []
    for request in evidence.acked:
        moments.append((min(attempt.sent for attempt in request.attempts), False, request.name))
        moments.append((request.acks[0].got, True, request.name))
    highest = defaultdict(lambda: -1)
    for _, is_ack, name in sorted(moments):
        request = evidence.requests[name]
        offset = request.acks[0].body["first_offset"]
        if is_ack:
            highest[request.stream] = max(highest[request.stream], offset)
        else:
            yield unless(
                offset > highest[request.stream], lambda: f"{name} got offset {offset}, below an earlier ack's"
            )


def retries_get_the_first_reply(evidence):
    for request in evidence.acked:
        if len(request.acks) > 1:
            replies = [ack.body for ack in request.acks]
            same = all(reply | {"duplicate": True} == replies[0] | {"duplicate": True} for reply in replies)
            firsts = sum(not reply["duplicate"] for reply in replies)
            yield unless(same and firsts <= 1, lambda: f"{request.name} got {request.acks}")
        elif len(request.attempts) == 1:
            yield unless(
                not request.acks[0].body["duplicate"], lambda: f"{request.name} was sent once, yet is a duplicate"
            )


def good_requests_are_not_rejected(evidence):
    """They get 200, 429 or 503. That means no 404 for a new stream, and no 409 for a number that must be remembered."""
    for attempt in evidence.events["attempt"]:
        if evidence.requests[attempt.request].purpose in ("numbered", "unnumbered"):
            too_old = attempt.stale and attempt.body.get("error", {}).get("code") == "sequence_too_old"
            yield unless(attempt.status in (0, 200, 429, 503) or too_old, lambda: str(attempt))


def _refused_for(evidence, purpose, status, code):
    for request in evidence.requests.values():
        if request.purpose == purpose:
            attempt = request.attempts[0]
            answered = attempt.status in (0, 429, 503) or (
                attempt.status,
                attempt.body.get("error", {}).get("code"),
            ) == (status, code)
            found = evidence.entries[request.name]
            yield unless(answered and not found, lambda: f"{attempt} is in the log as {found}")


def reused_numbers_get_409(evidence):
    return _refused_for(evidence, "conflict", 409, "sequence_reused")


def one_bad_record_refuses_all(evidence):
    return _refused_for(evidence, "invalid", 400, "bad_record")


def _unnumbered(evidence):
    for request in evidence.requests.values():
        if request.purpose == "unnumbered" and request.stream == evidence.run.stream:
            yield request, request.attempts[0], evidence.entries[request.name]


def unknown_outcomes_are_all_or_none(evidence):
    for request, attempt, found in _unnumbered(evidence):
        if attempt.status in (0, 503):
            whole = [entry[2:] for entry in found] == [
                [request.name, i, workload.digest(row)] for i, row in enumerate(request.rows)
            ]
            kept = not found or whole and found[-1][0] - found[0][0] == len(found) - 1 and found[0][1] == found[-1][1]
            yield unless(kept, lambda: f"{attempt} is in the log as {found}")


def refusals_apply_nothing(evidence):
    """An unnumbered request that got 429, or a 503 marked retryable, is not in the log."""
    for _, attempt, found in _unnumbered(evidence):
        if attempt.status == 429 or attempt.status == 503 and attempt.body["error"]["retryable"]:
            yield unless(not found, lambda: f"{attempt} is in the log as {found}")


def protected_producers_are_let_in(evidence):
    """The replay's stream has high priority, and its producer is light. The run fills neither memory nor disks."""
    for attempt in evidence.events["attempt"]:
        if evidence.requests[attempt.request].stream == evidence.run.replay_stream:
            yield unless(attempt.status != 429, lambda: str(attempt))


def errors_say_what_to_do(evidence):
    for attempt in evidence.events["attempt"]:
        if attempt.status >= 400:
            error = attempt.body.get("error", {})
            kept = error.get("code") and error.get("message") and isinstance(error.get("retryable"), bool)
            if attempt.status == 429:
                kept = kept and error["retryable"] and error.get("retry_after_ms") and attempt.retry_after
            yield unless(kept, lambda: str(attempt))


def every_node_reads_the_same_log(evidence):
    """During the run, as well as after it."""
    for read in evidence.events["log"]:
        if read.stream in evidence.logs and read.status not in (0, 429, 503):
            log = evidence.logs[read.stream]
            same = read.status == 200 and read.records == log[read.start : read.start + len(read.records)]
            yield unless(
                same,
                lambda: f"{read.node} gave {read.status} {read.error} {read.records[:3]} from {read.start}",
            )


def reads_reach_acknowledged_records(evidence):
    acked = [request for request in evidence.acked if request.stream == evidence.run.stream]
    for read in evidence.events["log"]:
        if read.stream == evidence.run.stream and read.ending == "complete":
            ends = (r.acks[0].body["first_offset"] + len(r.rows) for r in acked if r.acks[0].got < read.sent)
            wanted = min(max(ends, default=0) - read.start, read.limit or len(evidence.log))
            yield unless(
                len(read.records) >= wanted, lambda: f"{read.node} at {read.sent} gave {len(read.records)} of {wanted}"
            )


CHECKS = [
    acknowledged_records_are_saved,
    offsets_have_no_gaps,
    offsets_follow_real_time,
    accepted_at_never_falls,
    accepted_at_is_near_the_clock,
    retries_get_the_first_reply,
    good_requests_are_not_rejected,
    reused_numbers_get_409,
    one_bad_record_refuses_all,
    unknown_outcomes_are_all_or_none,
    refusals_apply_nothing,
    protected_producers_are_let_in,
    errors_say_what_to_do,
    every_node_reads_the_same_log,
    reads_reach_acknowledged_records,
]

"""Nothing is deleted early, and a 410 means that something really was deleted."""

from .. import workload
from .evidence import CLOCK_SLACK_MS, describe, unless


def _has_expired(time, asked_by):
    return time <= asked_by + CLOCK_SLACK_MS - workload.BRIEF_RETENTION_MS


def results_410_only_past_retention(evidence):
    for subscription in evidence.events["subscription"]:
        errors = [subscription.error] + [line.get("error") for _, line in evidence.lines_of(subscription)]
        if any(error and error["code"] == "past_retention" for error in errors):
            name = evidence.run.brief_query
            after = subscription.cursors.get(name)
            kept = after is not None and any(
                after < end and _has_expired(end, subscription.got) for end in evidence.expected(name)
            )
            yield unless(kept, lambda: f"{describe(subscription)} got 410 for {subscription.cursors}")


def records_410_only_past_retention(evidence):
    """What is still served of the brief stream must be right, too."""
    entries = {}
    for request in evidence.acked:
        if request.stream == evidence.run.brief_stream:
            ack = request.acks[0].body
            for index, row in enumerate(request.rows):
                offset = ack["first_offset"] + index
                entries[offset] = [offset, ack["accepted_at"], request.name, index, workload.digest(row)]
    for read in evidence.events["log"]:
        if read.stream == evidence.run.brief_stream and read.status in (200, 410):
            following = read.start + len(read.records)
            kept = read.records == [entries.get(offset) for offset in range(read.start, following)]
            if read.error and read.error["code"] == "past_retention":
                kept = kept and following in entries and _has_expired(entries[following][1], read.got)
            yield unless(
                kept, lambda: f"{read.node} at {read.sent} gave {read.error} {read.records[:3]} from {read.start}"
            )


def purged_results_are_gone(evidence):
    return evidence.probes("purged_results")


CHECKS = [purged_results_are_gone, results_410_only_past_retention, records_410_only_past_retention]

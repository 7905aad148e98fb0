"""Which rows are late, and which windows are marked `gap`."""

from bisect import bisect_left
from collections import Counter, defaultdict

from .. import layers, serial
from ..alarms import ALARMS, Held, OnWindows, Silent
from ..queries import QUERIES
from ..workload import DELAY_MS, MAX_AHEAD_MS
from .evidence import unless
from .holds import BOUND_MS, RETRIES_MS
from .ticks import overlapping

# How long a slow or silent node may go unnoticed.
NOTICE_MS = 1000
# From this level on, a verdict that rests on a sum's sign is marked.
SIGNS_LEVEL = 10


def late_rows_are_counted(evidence):
    """Which rows they are is checked by the queries on measured time, and by the one on the late rows."""
    late = Counter(row["request"] for rows in evidence.expectations.rows.values() for row in rows if row["late"])
    for request in evidence.acked:
        if request.stream in evidence.logs:
            ack = request.acks[0]
            yield unless(ack.body.get("late") == late[request.name], lambda: f"{ack} had {late[request.name]} late")


def holds_keep_their_bound(evidence):
    """Only a stall of the ticks may take one further."""
    for start, until in evidence.holds.spans:
        stalled = max((end - begin for begin, end in overlapping(evidence.ticks.quiet, start, until)), default=0)
        kept = until - start - stalled <= BOUND_MS + RETRIES_MS + 1000
        yield unless(kept, lambda: f"the watermark was held from {start} until {until}")


def outages_hold_the_watermark(evidence):
    """The other checks believe the cluster's list of holds. This one and the next do not."""
    for start, end in evidence.ticks.stopped:
        kept = evidence.holds.covers(end) or evidence.holds.may_not_have_waited(start, end)
        yield unless(kept, lambda: f"no hold covers the outage from {start} to {end}")


def rows_sent_on_time_count_or_are_marked(evidence):
    """Promise 9, for rows that were first sent with the slack that the manual asks for."""
    name = evidence.run.stream.removesuffix("readings") + "measured"
    lines = [line for line in evidence.lines if line.get("query") == name]
    unmarked = [line for line in lines if "rows" in line and "gap" not in line]
    told = [(line["window_start"], line["window_end"]) for line in lines if "rows" in line]
    told += [(line["lost"]["from"], line["lost"]["to"]) for line in lines if "lost" in line]
    for row in evidence.expectations.rows[evidence.run.stream]:
        first = min(evidence.requests[row["request"]].attempts, key=lambda attempt: attempt.sent)
        sent = _waited_from(evidence, first)
        if row["seen"] is not None and -MAX_AHEAD_MS < sent - row["seen"] <= DELAY_MS - NOTICE_MS:
            is_missing = serial.is_left_out(QUERIES["measured"], row)
            kept = not is_missing or not any(w["window_start"] <= row["seen"] < w["window_end"] for w in unmarked)
            yield unless(kept, lambda: f"{row} was sent at {sent}, and is missing from a window with no mark")
            lives = evidence.lives[name]
            if is_missing and any(life.starts_at <= row["seen"] < life.last_end - DELAY_MS for life in lives):
                yield unless(overlapping(told, row["seen"], row["seen"] + 1), lambda: f"{row} is late, and in no line")


def slow_requests_mark_their_windows(evidence):
    """Judged from what a producer saw alone: its rows were missing from these windows, or landed in them."""
    attempts = (ack for request in evidence.acked if request.stream == evidence.run.stream for ack in request.acks)
    firsts = (ack for ack in attempts if not ack.body["duplicate"])
    waits = [(_waited_from(evidence, ack) + NOTICE_MS, ack.body["accepted_at"] + 1) for ack in firsts]
    waits = [(start, end) for start, end in waits if start < end]
    for line, is_markable in _windows(evidence):
        if is_markable and (causes := overlapping(waits, *_extent(evidence, line))):
            yield unless("gap" in line, lambda: f"{line['query']} at {line['window_end']} is not marked for {causes}")


def _waited_from(evidence, attempt):
    """From when the cluster answers for a request's wait, which is never later than its writing.

    Only the checker's own pauses before then are taken off. A node can put the writing off too, as in a TLS handshake, and a
    pause during that costs nothing. So the pauses count only as far as they exceed the rest of that time.
    """
    start, end = attempt.sent, getattr(attempt, "written", None) or attempt.sent
    pauses = overlapping(((pause.began, pause.ended) for pause in evidence.events["own_pause"]), start, end)
    paused = sum(min(ended, end) - max(began, start) for began, ended in pauses)
    return start + max(0, paused - (end - start - paused))


def losses_have_a_cause(evidence):
    for line in evidence.lines:
        if "lost" in line:
            start, end = line["lost"]["from"], line["lost"]["to"]
            kept = evidence.is_measured(line) and evidence.holds.may_not_have_waited(start, end + DELAY_MS)
            kept = kept or _may_have_missed(evidence, line, end) or _may_have_hidden_a_change(evidence, line)
            yield unless(kept, lambda: f"{line} has no cause")
    for story in evidence.events["story"]:
        losses = [{_loss(line) for line in reading if "lost" in line} for reading in story.readings]
        for loss in set().union(*losses):
            _, start, end = loss
            kept = story.clock == "live" and evidence.holds.may_not_have_waited(start, end + layers.DELAY_MS)
            kept = kept or _may_follow_an_alarm(evidence, story, loss)
            yield unless(kept, lambda: f"{loss} on {story.clock} has no cause")
            yield unless(end > story.until or all(loss in each for each in losses), lambda: f"{loss} came only once")


def alarms_tell_of_marked_windows(evidence):
    """Where a query's window is marked, an alarm's that encloses it has a marked result or is in a `lost` line."""
    marked, told = marked_extents(evidence), defaultdict(list)
    for line, is_markable in _windows(evidence):
        if is_markable and "gap" in line:
            told[line["query"]].append((line["window_start"], line["window_end"]))
    heard = defaultdict(list)
    for line in evidence.lines:
        if "lost" in line:
            told[line["query"]].append(_loss(line)[1:])
        if "lost" in line or "window_end" in line:
            heard[line["query"]].append(line["lost"]["to"] if "lost" in line else line["window_end"])
    for name, ends in heard.items():
        for life in evidence.lives[name]:
            if isinstance(alarm := ALARMS.get(life.template), OnWindows):
                seconds = {(start // alarm.size * alarm.size, end) for start, end in marked[life.stream]}
                for start in {start for start, end in seconds if end <= start + alarm.size}:
                    if max(life.starts_at, min(ends)) <= start and start + alarm.size <= min(life.last_end, max(ends)):
                        kept = overlapping(told[name], start, start + alarm.size)
                        yield unless(kept, lambda: f"{name} says nothing of its marked window from {start}")


def marked_extents(evidence):
    """For each stream, those of its queries' marked windows on `accepted_at`."""
    marked = defaultdict(set)
    for line, is_markable in _windows(evidence):
        if is_markable and "gap" in line and (life := evidence.life_of(line)).template not in ALARMS:
            marked[life.stream].add(_extent(evidence, line))
    return marked


def _loss(line):
    return line["query"], line["lost"]["from"], line["lost"]["to"]


def _windows(evidence):
    """Gives each result line, and whether it is of a kind that a gap marks: a window on `accepted_at`, an alarm's too."""
    for line in evidence.lines:
        if "window_end" in line:
            columns = set(line["rows"][0])
            queries = (query for query in QUERIES.values() if columns == {*query.terms, *query.aggregates})
            alarm = ALARMS.get(evidence.lives[line["query"]][0].template)
            on_arrival = any(query.slide and query.clock == "accepted_at" for query in queries)
            yield line, on_arrival or isinstance(alarm, OnWindows)


def _has_timers(evidence, line):
    return isinstance(ALARMS.get(evidence.lives[line["query"]][0].template), (Held, Silent))


def _may_have_missed(evidence, line, end):
    """The serial run breaks a `FOR` hold in just this line, and that hold had stood still, or met a delay."""
    alarm = ALARMS.get(evidence.lives[line["query"]][0].template)
    if not isinstance(alarm, Held):
        return False
    holds = evidence.holds
    return any(
        end - 1 - since > alarm.hold
        or overlapping(holds.spans, since, end)
        or holds.may_have_begun_to_stall(since + 1)
        or holds.may_not_have_waited(since, end)
        or _is_in_a_told_backlog(evidence, line, since, end)
        for since in evidence.broken_holds(line["query"]).get(end, [])
    )


def _is_in_a_told_backlog(evidence, line, start, end):
    """A stall marks timers until its backlog has landed, which may be after its hold. Clients must have met it, and a notice must cover it."""
    told = overlapping(evidence.delays[evidence.life_of(line).stream], start, end)
    return any(evidence.holds.may_have_had_a_backlog(max(start, since), min(end, until)) for since, until in told)


def _may_have_hidden_a_change(evidence, line):
    """The line is an alarm's on windows, and each window that it tells of is whole, in the alarm's life, and could be marked."""
    lives = evidence.lives[line["query"]]
    alarm = ALARMS.get(lives[0].template)
    start, end = line["lost"]["from"], line["lost"]["to"]
    return (
        isinstance(alarm, OnWindows)
        and any(life.starts_at <= start and end <= life.last_end for life in lives)
        and each_may_have_stalled(evidence, start, end, alarm.size, 0)
    )


def _may_follow_an_alarm(evidence, story, loss):
    """Only the readers of an alarm's input, and theirs, tell of a stall. Each layer's window reaches further back."""
    name, start, end = loss
    known = layers.on_clock(story.clock)
    watched = {source for layer in known.values() if layer.is_alarm for source in layer.inputs}

    def reach(name):
        inputs = known[name].inputs if name in known else (story.copied,)
        below = [known[source].size if source in watched else reach(source) for source in inputs]
        below = [ms for ms in below if ms is not None]
        return max(below) + (known[name].size if name in known else 0) if below else None

    ms = reach(name.removeprefix(story.prefix))
    return story.clock == "arrival" and ms is not None and each_may_have_stalled(evidence, start, end, 1000, ms)


def each_may_have_stalled(evidence, start, end, size, reach):
    return all(_may_have_stalled(evidence, at - reach, min(at + size, end)) for at in range(start, end, size))


def _may_have_stalled(evidence, start, end):
    return overlapping(evidence.ticks.quiet + evidence.ticks.elections, start, end) or _may_delay(evidence, start, end)


def _extent(evidence, line):
    """The part of a window that its query saw."""
    end = line["window_end"]
    return (
        max(line["window_start"], *(life.starts_at for life in evidence.lives[line["query"]] if life.starts_at < end)),
        end,
    )


def _quiet_stretches(evidence, line):
    return overlapping(evidence.ticks.quiet + evidence.ticks.elections, *_extent(evidence, line))


def _may_have_been_delayed(evidence, line):
    return _may_delay(evidence, *_extent(evidence, line))


def _may_delay(evidence, start, end):
    holds = evidence.holds
    stalled = holds.may_have_stalled(start, end) or holds.may_have_begun_to_stall(end)
    return stalled or holds.may_have_had_a_backlog(start, end) or holds.may_not_have_waited(start, end)


def _rests_on_a_sign(evidence, line):
    """The rows before an alarm's partial window could turn its sum, so a change there is marked for that alone."""
    is_on_a_sum = isinstance(ALARMS.get(evidence.life_of(line).template), OnWindows)
    return "partial" in line and is_on_a_sum and getattr(evidence.run, "level", 0) >= SIGNS_LEVEL


def presumed_verdicts_are_marked(evidence):
    for line, _ in _windows(evidence):
        if _rests_on_a_sign(evidence, line):
            yield unless("gap" in line, lambda: f"{line['query']} at {line['window_end']} is partial, with no mark")


def only_gaps_mark_windows(evidence):
    for line, is_markable in _windows(evidence):
        if "gap" in line and not _rests_on_a_sign(evidence, line):
            kept = is_markable and _quiet_stretches(evidence, line)
            if evidence.is_measured(line):
                kept = kept or evidence.holds.may_not_have_waited(line["window_start"], line["window_end"] + DELAY_MS)
            elif is_markable:
                kept = kept or _may_have_been_delayed(evidence, line)
            elif _has_timers(evidence, line):
                end = line["window_end"]
                kept = evidence.holds.covers(end - 1) or evidence.holds.may_not_have_waited(end, end)
                kept = kept or evidence.holds.may_have_begun_to_stall(end, evidence.ticks.elections)
                kept = kept or _may_have_missed(evidence, line, end)
                kept = kept or _is_in_a_told_backlog(evidence, line, end - 1, end)
            yield unless(kept, lambda: f"{line['query']} at {line['window_end']} is marked, with no gap in it")


def every_gap_marks_its_windows(evidence):
    """A gap is proved by an outage, or by another window's mark that has no other explanation."""
    windows = [(line, _quiet_stretches(evidence, line)) for line, is_markable in _windows(evidence) if is_markable]
    proved = {
        stretches[0]
        for line, stretches in windows
        if "gap" in line and len(stretches) == 1 and not _rests_on_a_sign(evidence, line)
        # A short election need not be marked, so a delay elsewhere in the window may be all that its mark means.
        if stretches[0] in evidence.ticks.quiet or not _may_have_been_delayed(evidence, line)
    }
    for line, stretches in windows:
        start, end = _extent(evidence, line)
        holds_one = any(stretch in proved and start <= stretch[0] and stretch[1] <= end for stretch in stretches)
        if holds_one or overlapping(evidence.ticks.outages, start, end):
            yield unless("gap" in line, lambda: f"{line['query']} at {end} is not marked, for a gap in {stretches}")


def marks_reach_enclosing_windows(evidence):
    """Whatever marked a window lies in each window of that stream that encloses it. An alarm's mark may be older."""
    lines = [line for line, is_markable in _windows(evidence) if is_markable]
    marked = {stream: sorted(extents) for stream, extents in marked_extents(evidence).items()}
    for line in lines:
        start, end = _extent(evidence, line)
        extents = marked.get(evidence.life_of(line).stream, [])
        beginning_inside = extents[bisect_left(extents, (start,)) : bisect_left(extents, (end,))]
        if inner := next((extent for extent in beginning_inside if extent[1] <= end), None):
            yield unless("gap" in line, lambda: f"{line['query']} at {end} is not marked, though {inner} is")


def held_up_rows_mark_timers(evidence):
    """These alarms are timed by `accepted_at`, so their timers run on through a hold."""
    for line, _ in _windows(evidence):
        end = line["window_end"]
        if _has_timers(evidence, line) and evidence.holds.covers(end - 1) and evidence.holds.covers(end):
            yield unless("gap" in line, lambda: f"{line['query']} at {end} is not marked, though rows were held up")


def every_copy_has_the_same_mark(evidence):
    marks = {}
    for line, _ in _windows(evidence):
        first = marks.setdefault((line["query"], line["window_end"]), "gap" in line)
        yield unless(first == ("gap" in line), lambda: f"{line['query']} at {line['window_end']} came both ways")


CHECKS = [
    late_rows_are_counted,
    holds_keep_their_bound,
    outages_hold_the_watermark,
    rows_sent_on_time_count_or_are_marked,
    slow_requests_mark_their_windows,
    losses_have_a_cause,
    alarms_tell_of_marked_windows,
    presumed_verdicts_are_marked,
    only_gaps_mark_windows,
    every_gap_marks_its_windows,
    marks_reach_enclosing_windows,
    held_up_rows_mark_timers,
    every_copy_has_the_same_mark,
]

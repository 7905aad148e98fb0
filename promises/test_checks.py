"""Shows that the checks can fail: each forgery of a sound history must be caught by the check that it names."""

import json
import unittest
from collections import defaultdict
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest import mock

from . import crowd, layers, workload
from .checks import CHECKS, Evidence
from .checks.notices import other_notices_have_a_cause
from .recording.layered import taker_of

_UNAVAILABLE = {"error": {"code": "unavailable", "message": "no leader", "retryable": True}}
_PROBED = ["no_404_after_create", "repeated_statements", "names_in_use", "all_or_none", "tables", "added_columns"]
_PROBED += ["dropped_streams", "show", "new_tokens", "roles", "revoked_tokens", "purged_results"]
_PROBED += ["cascades", "catalogs", "long_requests", "latest_rows"]
_RAISE = {"small": 3, "alarm": "raised", "at": 1255, "since": 1005, "request": "b"}
_LATE_IN_A_STORY = {"ts": 5600, "time": 5600, "accepted_at": 9000, "attempts": [{"sent": 5700}]}


def _add(events, kind, **fields):
    events[kind].append(SimpleNamespace(**json.loads(json.dumps(fields))))


def sound_history():
    """Requests a and b are accepted at 1005 and 1025, and c is refused. Query q counts them, and is dropped at 1050."""
    events = defaultdict(list)
    add = partial(_add, events)
    add("run", level=10, urls=["n"], stream="s", brief_stream="brief", brief_query="q", replay_stream="replay")
    add("life", name="q", template="fine", stream="s", starts_at=1000, sent=990, got=1001)
    add("drop", name="q", ends_at=1050, sent=1040, got=1051)
    log = []
    for offset, (name, at) in enumerate([("a", 1005), ("b", 1025)]):
        row = workload.draw_rows(Random(1), name, 1, at)[0] | {"small": 3, "flag": True, "big": 0, "seen": at}
        log.append([offset, at, name, 0, workload.digest(row)])
        add("request", name=name, stream="s", purpose="numbered", rows=[row])
        for duplicate in (False, True):
            ack = {"accepted": 1, "accepted_at": at, "first_offset": offset, "duplicate": duplicate, "late": 0}
            add("attempt", request=name, status=200, body=ack, sent=at - 1, got=at + 1 + duplicate, stale=False)
        add("line", content={"query": "q", "window_start": at - 5, "window_end": at + 5, "rows": [{"n": 1}]})
    add("request", name="c", stream="s", purpose="unnumbered", rows=workload.draw_rows(Random(1), "c", 2, 1030))
    add("attempt", request="c", status=503, body=_UNAVAILABLE, sent=1030, got=1031, stale=False, retry_after="1")
    add("line", content={"query": "q", "ends_at": 1050})
    add("line", content={"progress": 1100})
    lines = [[1100, number] for number in range(4)]
    add(
        "subscription",
        node="n",
        purpose="steady",
        cursors={"q": 0},
        rest={},
        sent=1090,
        got=1110,
        status=200,
        error=None,
        lines=lines,
    )
    for _ in range(2):
        add(
            "log",
            node="n",
            stream="s",
            start=0,
            limit=None,
            sent=1200,
            got=1201,
            status=200,
            error=None,
            records=log,
            ending="complete",
        )
    for check in _PROBED:
        add("probe", check=check, what="", reply={"status": 200, "body": {}}, status=200, code=None, body=None)
    for time in range(1000, 7000, 200):
        add("pulse", node="n", sent=time, got=time + 1, status=200)
    _add_alarm(add)
    _add_stories(add)
    return events


def _add_alarm(add):
    """Requests a and b keep alarm h's condition true, so it is raised in the first tick after its hold."""
    add("life", name="h", template="held", stream="s", starts_at=1000, sent=990, got=1001)
    add("clock", sent=1261, got=1262, time=1260, term=1, problems=[])
    add("line", content={"query": "h", "window_start": 1259, "window_end": 1260, "rows": [_RAISE]})
    add("raised", name="h", sent=1300, body={"lines": [{"query": "h", "as_of": 1300, "raised": [_RAISE]}]})
    add("audit", node="n", entries=[{"number": number, "subjects": [name]} for number, name in enumerate("qhq")])


def _add_stories(add):
    """One record goes through every layer. An alarm is raised, acknowledged and cleared."""
    rows = [{"ts": 5500, "time": 5500, "accepted_at": 5600, "feeder": 0, "meter": 3, "kw": 2.5, "reg": 7}]
    results = layers.serial_run("live", rows)
    results["newcomer"] = results["by_feeder"]
    lines = [
        {"query": name, "window_start": end - 1000, "window_end": end, "rows": given}
        for name in results
        for end, given in results[name].items()
    ]
    read = {"query": "by_meter", "text": layers.COUNT, "through": 6000, "rows": [{"n": 1}]}
    story = {
        "prefix": "",
        "clock": "live",
        "starts_at": 1000,
        "until": 20_000,
        "copied": "by_feeder",
        "joined_at": 2000,
        "newcomer_starts_at": 2000,
        "holds": [],
    }
    add("story", rows=rows, late=[], readings=[lines, lines], reads=[read], **story)
    raised = [{"k": 1, "v": 9, "_acknowledged_at": 1100, "_shelved_until": None}]
    steps = [{"verb": verb, "key": 1, "value": 9} for verb in ("reading", "ACKNOWLEDGE", "CLEAR")]
    steps[1]["raised"] = raised
    changes = [{"k": 1, "alarm": "raised", "v": 9}, {"k": 1, "alarm": "cleared", "v": None}]
    add("handling", name="a", limit=4, steps=steps, changes=changes)


def _in_story(query, change):
    def forge(events):
        for reading in events["story"][0].readings:
            change(reading, next(line for line in reading if line["query"] == query))

    return forge


def _adding(kind, **fields):
    return lambda events: _add(events, kind, **fields)


def _all(*forgeries):
    return lambda events: [forge(events) for forge in forgeries]


def _outage(start, end):
    return _set("pulse", 0, sent=start, got=end, status=0)


def _set_line(index, **fields):
    return lambda events: events["line"][index].content.update(fields)


def _set(kind, index, **fields):
    return lambda events: vars(events[kind][index]).update(fields)


def _set_ack(index, **fields):
    return lambda events: events["attempt"][index].body.update(fields)


def _lines(*numbers):
    return _set("subscription", 0, lines=[[1100, number] for number in numbers])


def _progress_at(times):
    return _set("subscription", 0, lines=[[time, 3] for time in times])


def _tail_gives_up(printed):
    return _adding("tail", sent=1000, got=2000, code=3, printed=printed, complaints="no node could be reached")


def _replaced(handover, done=6000):
    """Query q is due to hand over at 2000. The two definitions end windows together every 500 ms."""
    return _adding("replacement", name="q", template="ranked", stream="s", starts_at=1600, done=done, handover=handover)


def _ticked_at(time, term=1):
    return _adding("clock", sent=time - 1, got=time + 1, time=time, term=term, problems=[])


def _held(start, until):
    return _adding("holds", body={"lines": [{"holds": [{"from": start, "until": until}]}]})


def _held_up_unmarked(events):
    """Request b takes 3 s to be accepted, and no hold waits for it."""
    events["log"][0].records[1][1] = 4025
    _add(events, "life", name="smeasured", template="measured", stream="s", starts_at=1000, sent=990, got=1001)
    _add(events, "line", content={"query": "smeasured", "window_start": 200, "window_end": 1200, "rows": [{"n": 1}]})


def _window(name, start, end, **marks):
    return _adding(
        "line", content={"query": name, "window_start": start, "window_end": end, "rows": [{"n": 1}]} | marks
    )


def _life(name, template, starts_at):
    return _adding("life", name=name, template=template, stream="s", starts_at=starts_at, sent=0, got=starts_at)


# Request c was refused at 1030, so this hold is a stall's.
_STALL = _held(1520, 4500)
# No tick is known from 1260 to 1500, when there is a new leader.
_ELECTION = _all(
    _ticked_at(1500, term=2), _ticked_at(1600, term=2), _life("long", "fine", 1000), _life("short", "fine", 1000)
)
_ON_BOTH_CLOCKS = _all(
    _life("both", "fine", 1000),
    _adding("drop", name="both", ends_at=1700, sent=1690, got=1701),
    _life("both", "measured", 1800),
)
_BROKEN = _all(
    lambda events: events["request"][1].rows[0].update(flag=False),
    _adding("line", content={"query": "h", "lost": {"from": 1025, "to": 1026}}),
)


def _sum_changes_in_a_partial_window(level, **marks):
    rows = [{"small": 3, "alarm": "raised", "at": 2000, "since": 2000, "total": 1001.0}]
    alarm = _all(_life("w", "heavy_second", 1005), _window("w", 1000, 2000, rows=rows, partial=True, **marks))
    return _all(_set("run", 0, level=level), _ticked_at(1500), _ticked_at(2000), alarm)


def _marked_before_a_hold(lead, *calls):
    """A marked window ends at 1400, and a hold begins that much later. Each call is a pulse's (sent, got, status)."""
    pulses = (_adding("pulse", node="n", sent=sent, got=got, status=status) for sent, got, status in calls)
    mark = _set_line(1, gap=True, window_start=1300, window_end=1400)
    return _all(_ticked_at(1500), _held(1400 + lead, 4500), mark, *pulses)


def _log_gets(*entry):
    return lambda events: events["log"][0].records.append(list(entry))


def _wrong_probe(check):
    return _set("probe", _PROBED.index(check), reply={"status": 404, "body": {}})


def _also_hears(line, place=0):
    def forge(events):
        events["subscription"][0].lines.insert(place, [1100, len(events["line"])])
        _add(events, "line", content=line)

    return forge


def _short(cause, start, end):
    return {"stream": "s", "short": {"cause": cause, "from": start, "to": end}}


# It covers q's last two windows, which have no rows.
_EMPTY_OUTAGE = _adding("outage", began=870, ended=1050)
_TICKS_FOR_A_MINUTE = [_ticked_at(time) for time in range(1500, 60_000, 500)]
_NOTICE = {"cause": "late", "from": 12_000, "to": 12_001, "count": 1}


def _with_late_rows(notice={}, counted=1, heard=("notice", "passed"), after=0, rest=None):
    """Two rows meet a watermark of 13,500. Query m counts the one whose second is open, and tells of the other."""

    def forge(events):
        add = partial(_add, events)
        template = events["request"][0].rows[0] | {"request": "d"}
        rows = [template | {"row_no": number, "seen": seen} for number, seen in enumerate([12_000, 13_000])]
        add("request", name="d", stream="s", purpose="unnumbered", rows=rows)
        ack = {"accepted": 2, "accepted_at": 15_500, "first_offset": 2, "duplicate": False, "late": 2}
        add("attempt", request="d", status=200, body=ack, sent=15_499, got=15_501, stale=False)
        for read in events["log"]:
            read.records += [[2 + row["row_no"], 15_500, "d", row["row_no"], workload.digest(row)] for row in rows]
        add("table", starts_at=0, rows=[[3, 7]])
        add("life", name="m", template="measured_feeders", stream="s", starts_at=9000, sent=8990, got=9001)
        events["audit"][0].entries.append({"number": 3, "subjects": ["m"]})
        window = {"query": "m", "window_start": 13_000, "window_end": 14_000, "rows": [{"feeder": 7, "n": counted}]}
        add("line", content=window)
        add("line", content={"progress": 12_000, "notice_progress": 16_000})
        numbers = {"passed": len(events["line"]) - 1, "notice": len(events["line"])}
        if notice is not None:
            add("line", content={"query": "m", "short": _NOTICE | notice, "at": 16_000})
        lines = [[17_000, numbers[name]] for name in heard if notice is not None]
        fields = {"purpose": "visit", "cursors": {"m": after}, "rest": rest or {}, "lines": lines}
        add("subscription", **vars(events["subscription"][0]) | fields | {"sent": 16_990, "got": 17_010})

    return forge


def _add_late_notice(lines, line):
    lines.append({"query": line["query"], "short": _NOTICE, "at": 9000})


FORGERIES = [
    ("acknowledged_records_are_saved", lambda events: events["log"][0].records.pop()),
    ("acknowledged_records_are_saved", _log_gets(2, 1025, "b", 0, 0)),
    ("offsets_have_no_gaps", _log_gets(3, 1030, "c", 0, 0)),
    ("offsets_follow_real_time", _set_ack(2, first_offset=0)),
    ("accepted_at_never_falls", _log_gets(2, 1024, "c", 0, 0)),
    ("accepted_at_is_near_the_clock", _set_ack(2, accepted_at=1200)),
    ("retries_get_the_first_reply", _set_ack(1, duplicate=False)),
    ("retries_get_the_first_reply", _set_ack(1, first_offset=2)),
    ("good_requests_are_not_rejected", _set("attempt", 4, status=404)),
    ("reused_numbers_get_409", _set("request", 1, purpose="conflict")),
    ("one_bad_record_refuses_all", _set("request", 1, purpose="invalid")),
    ("unknown_outcomes_are_all_or_none", _log_gets(2, 1030, "c", 0, 0)),
    ("refusals_apply_nothing", _log_gets(2, 1030, "c", 0, 0)),
    ("errors_say_what_to_do", _set("attempt", 4, status=429)),
    ("every_node_reads_the_same_log", lambda events: events["log"][1].records.reverse()),
    ("reads_reach_acknowledged_records", lambda events: events["log"][1].records.pop()),
    ("queries_see_later_records", _set("life", 0, starts_at=1006)),
    ("drops_come_after_earlier_records", _set("drop", 0, ends_at=1025)),
    ("a_new_life_follows_the_old", lambda events: events["life"].append(SimpleNamespace(**vars(events["life"][0])))),
    ("no_404_after_create", _wrong_probe("no_404_after_create")),
    ("repeats_get_the_first_result", _wrong_probe("repeated_statements")),
    ("names_in_use_get_409", _wrong_probe("names_in_use")),
    ("statements_apply_all_or_none", _wrong_probe("all_or_none")),
    ("results_equal_the_serial_run", lambda events: events["line"][0].content.update(rows=[{"n": 1.0}])),
    ("results_equal_the_serial_run", lambda events: events["line"][0].content.update(partial=True)),
    ("resuming_skips_and_repeats_nothing", _lines(0, 2, 3)),
    ("resuming_skips_and_repeats_nothing", _lines(0, 0, 1, 2, 3)),
    ("resuming_skips_and_repeats_nothing", _lines(1, 0, 2, 3)),
    ("progress_is_never_overtaken", _lines(0, 3, 1, 2)),
    ("from_now_opens_with_progress", _set("subscription", 0, cursors={"q": None})),
    ("dropped_queries_say_so", _lines(0, 1, 3)),
    ("no_query_stops_by_itself", _set("line", 2, content={"query": "q"} | _UNAVAILABLE)),
    ("results_410_only_past_retention", _set("subscription", 0, status=410, error={"code": "past_retention"})),
    (
        "records_410_only_past_retention",
        _set("log", 1, stream="brief", records=[], status=410, error={"code": "past_retention"}),
    ),
    ("progress_keeps_coming", _set("subscription", 0, got=4000)),
    ("progress_comes_about_every_100_ms", _set("subscription", 0, lines=[[500 * beat, 3] for beat in range(60)])),
    ("a_cut_off_node_says_so", _set("subscription", 0, lines=[[1100 + 100 * beat, 3] for beat in range(50)])),
    ("protected_producers_are_let_in", _all(_set("request", 2, stream="replay"), _set("attempt", 4, status=429))),
    ("points_count_once", _all(_set("request", 2, purpose="points"), _set("attempt", 4, status=204))),
    ("bad_points_are_kept_once", _all(_adding("bad_point", mark="x"), _adding("rejected", node="n", body=["x", "x"]))),
    ("each_position_is_read_once", _all(_set("request", 0, purpose="move"), _set("request", 1, purpose="move"))),
    ("positions_are_up_to_date", _all(_set("request", 0, purpose="move"), _adding("position", sent=1100, position=0))),
    ("a_resumed_file_counts_once", _adding("file", stream="f", rows=2, found=[0, 0, 1], code=0, complaints="")),
    ("kafka_messages_count_once", _adding("topic", stream="t", sent=[2], found=[[0, 0], [0, 0], [0, 1]])),
    ("kafka_messages_count_once", _adding("topic", stream="t", sent=[2], found=[[0, 1], [0, 0]])),
    ("tables_show_acknowledged_changes", _wrong_probe("tables")),
    ("added_columns_work_at_once", _wrong_probe("added_columns")),
    ("dropped_streams_are_gone", _wrong_probe("dropped_streams")),
    ("show_is_up_to_date", _wrong_probe("show")),
    ("results_equal_the_serial_run", _set_line(4, rows=[_RAISE | {"at": 1256}])),
    ("results_equal_the_serial_run", _set_line(4, window_start=1279, window_end=1280)),
    ("raised_keys_match_the_changes", _set("raised", 0, body={"lines": [{"as_of": 1300, "raised": []}]})),
    ("raised_keys_match_the_changes", _set("raised", 0, body={"lines": [{"as_of": 1020, "raised": []}]})),
    ("late_rows_are_counted", _set_ack(0, late=1)),
    ("holds_keep_their_bound", _held(-40_000, 0)),
    ("outages_hold_the_watermark", _outage(1300, 5000)),
    ("rows_sent_on_time_count_or_are_marked", _held_up_unmarked),
    ("only_gaps_mark_windows", _set_line(0, gap=True)),
    ("only_gaps_mark_windows", _set_line(4, gap=True, window_end=1270)),
    ("only_gaps_mark_windows", _all(_held(-40_000, -19_000), _set("attempt", 4, status=404), _set_line(4, gap=True))),
    ("only_gaps_mark_windows", _sum_changes_in_a_partial_window(9, gap=True)),
    ("presumed_verdicts_are_marked", _sum_changes_in_a_partial_window(10)),
    ("held_up_rows_mark_timers", _held(1200, 4000)),
    (
        "only_gaps_mark_windows",
        _all(
            _held(1200, 4000),
            _set("attempt", 4, status=404),
            _ticked_at(1500),
            _set_line(1, gap=True, window_start=1300, window_end=1400),
        ),
    ),
    (
        "losses_have_a_cause",
        lambda events: events["story"][0].readings[0].append({"query": "peak", "lost": {"from": 5000, "to": 6000}}),
    ),
    ("every_gap_marks_its_windows", _adding("outage", began=860, ended=1400)),
    ("every_gap_marks_its_windows", _adding("outage", began=400, ended=1006)),
    (
        "every_gap_marks_its_windows",
        _all(_ELECTION, _window("long", 1100, 1600, gap=True), _window("short", 1250, 1510)),
    ),
    (
        "marks_reach_enclosing_windows",
        _all(_ELECTION, _STALL, _window("short", 1250, 1510, gap=True), _window("long", 1100, 1600)),
    ),
    ("only_gaps_mark_windows", _all(_ON_BOTH_CLOCKS, _window("both", 1600, 1610, gap=True))),
    ("slow_requests_mark_their_windows", _set("attempt", 2, sent=10)),
    (
        "alarms_tell_of_marked_windows",
        _all(
            _life("w", "heavy_second", 0),
            *(_adding("line", content={"query": "w", "lost": {"from": at, "to": at + 1000}}) for at in (0, 5000)),
            _set_line(1, gap=True, window_start=1300, window_end=1400),
        ),
    ),
    ("losses_have_a_cause", _adding("line", content={"query": "q", "lost": {"from": 1030, "to": 1040}})),
    ("losses_have_a_cause", _adding("line", content={"query": "h", "lost": {"from": 1039, "to": 1040}})),
    ("late_notices_equal_the_serial_run", _also_hears({"query": "q", "short": _NOTICE, "at": 2000})),
    ("late_notices_equal_the_serial_run", _with_late_rows(notice={"count": 2})),
    ("late_notices_equal_the_serial_run", _with_late_rows(notice={"from": 11_999})),
    ("late_notices_equal_the_serial_run", _with_late_rows(notice={"to": 12_002})),
    ("late_rows_are_told", _with_late_rows(notice=None)),
    ("results_equal_the_serial_run", _with_late_rows(counted=0)),
    ("results_equal_the_serial_run", _with_late_rows(counted=2)),
    ("late_notices_come_once", _with_late_rows(heard=["passed"])),
    ("late_notices_come_once", _with_late_rows(heard=["notice", "notice", "passed"])),
    ("late_notices_come_once", _with_late_rows(heard=["passed", "notice"])),
    ("late_notices_come_once", _with_late_rows(rest={"m": {"notices_after": 16_000}})),
    ("late_notices_come_once", _with_late_rows(after=11_000, heard=["passed"])),
    ("late_rows_are_told_in_every_layer", _set("story", 0, late=[_LATE_IN_A_STORY])),
    ("late_rows_are_told_in_every_layer", _in_story("peak", _add_late_notice)),
    ("other_notices_have_a_cause", _also_hears(_short("delayed", 500, 600))),
    ("other_notices_have_a_cause", _all(_STALL, *_TICKS_FOR_A_MINUTE, _also_hears(_short("delayed", 1520, 30_000)))),
    ("other_notices_have_a_cause", _also_hears(_short("lost", 1030, 1040))),
    ("marked_windows_are_told", _EMPTY_OUTAGE),
    ("marked_windows_are_told", _all(_EMPTY_OUTAGE, _also_hears(_short("delayed", 1040, 1050)))),
    ("marked_windows_are_told", _all(_EMPTY_OUTAGE, _also_hears(_short("delayed", 1030, 1050), place=4))),
    ("lives_are_starts", _also_hears({"progress": 0, "lives": {"q": 999}})),
    ("large_windows_equal_the_serial_run", _adding("heavy", times=[1005], heard={"big": []}, split=[])),
    ("splits_change_no_result", _adding("heavy", times=[1005], heard={"big": [[1006, "0"]]}, split=["big"])),
    ("layers_equal_the_serial_run", _in_story("peak", lambda lines, line: line["rows"][0].update(n=2))),
    ("layers_equal_the_serial_run", _in_story("sessions", list.remove)),
    ("layers_equal_the_serial_run", _in_story("overload", list.append)),
    ("crowds_equal_the_serial_run", _adding("crowd", prefix="", until=crowd.UNTIL, lines=[])),
    ("a_new_reader_sees_later_windows", _in_story("newcomer", list.remove)),
    ("marks_reach_readers", _in_story("by_meter", lambda lines, line: line.update(gap=True))),
    ("our_delays_mark_every_layer", _set("story", 0, late=[_LATE_IN_A_STORY])),
    ("selects_equal_the_serial_run", lambda events: events["story"][0].reads[0].update(rows=[{"n": 0}])),
    ("latest_rows_reflect_every_ack", _wrong_probe("latest_rows")),
    ("cascades_drop_just_the_readers", _wrong_probe("cascades")),
    ("catalogs_are_up_to_date", _wrong_probe("catalogs")),
    ("long_requests_apply_all_or_none", _wrong_probe("long_requests")),
    ("handled_alarms_equal_the_serial_run", lambda events: events["handling"][0].changes.pop()),
    ("handled_alarms_equal_the_serial_run", lambda events: events["handling"][0].steps[1].update(verb="SHELVE")),
    ("purged_results_are_gone", _wrong_probe("purged_results")),
    ("every_gap_marks_its_windows", _all(_outage(1300, 5000), _set_line(1, window_end=3000))),
    (
        "every_copy_has_the_same_mark",
        _adding(
            "line", content={"query": "q", "window_start": 1000, "window_end": 1010, "rows": [{"n": 1}], "gap": True}
        ),
    ),
    ("new_tokens_work_everywhere", _wrong_probe("new_tokens")),
    ("roles_limit_tokens", _wrong_probe("roles")),
    ("revoked_tokens_stay_revoked", _wrong_probe("revoked_tokens")),
    ("each_change_is_audited_once", lambda events: events["audit"][0].entries.pop()),
    ("each_change_is_audited_once", lambda events: events["audit"][0].entries[2].update(number=3)),
    ("tail_keeps_trying", _tail_gives_up(printed=0)),
    ("tail_keeps_trying", _all(_outage(1000, 2000), _tail_gives_up(printed=1))),
    ("progress_comes_about_every_100_ms", _progress_at(20 * beat + 5000 * (beat > 30) for beat in range(60))),
    ("handovers_come_when_due", _replaced(handover=1000)),
    ("handovers_come_when_due", _all(_ticked_at(2005), _replaced(handover=2500))),
    ("only_gaps_mark_windows", _all(_ticked_at(1500), _set_line(1, gap=True, window_start=1300, window_end=1400))),
    ("handovers_come_when_due", _all(_outage(1300, 5000), _replaced(handover=3000))),
    ("handovers_come_when_due", _all(_outage(1000, 5000), _replaced(handover=5000))),
    ("handovers_come_when_due", _replaced(handover=1500)),
    ("handovers_come_when_due", _replaced(handover=2000, done=1900)),
    ("progress_comes_about_every_100_ms", _set("subscription", 0, lines=[[20 * beat, 3] for beat in range(60)])),
    ("everything_finishes", _set("run", 0, urls=["n", "silent"])),
]


def violated(events):
    evidence = Evidence(events)
    return {check.__name__ for check in CHECKS if any(check(evidence))}


@mock.patch.object(crowd, "METERS", 30)
class ChecksTest(unittest.TestCase):
    def test_a_sound_history_passes(self):
        self.assertEqual(violated(sound_history()), set())

    def test_each_forgery_is_caught(self):
        for check, forge in FORGERIES:
            with self.subTest(check):
                events = sound_history()
                forge(events)
                self.assertIn(check, violated(events))

    def test_only_a_moving_log_excuses_a_standstill(self):
        for times, excused in (([3000, 3000], False), ([3000, 4000], True)):
            events = sound_history()
            dict(FORGERIES)["a_cut_off_node_says_so"](events)
            vars(events["attempt"][4]).update(status=429, sent=2999, got=3000)
            events["clock"].clear()
            for n, time in enumerate(times):
                _add(events, "clock", sent=3000 + n, got=3001 + n, time=time, term=1, problems=[])
            self.assertEqual("a_cut_off_node_says_so" not in violated(events), excused)

    def test_an_outage_excuses_tail_and_may_have_a_handover_in_it(self):
        events = sound_history()
        _all(_outage(1000, 5000), _tail_gives_up(printed=0), _replaced(handover=2000))(events)
        self.assertFalse({"tail_keeps_trying", "handovers_come_when_due"} & violated(events))

    def test_a_sums_change_in_a_partial_window_has_the_mark_of_its_level(self):
        for forge in (_sum_changes_in_a_partial_window(9), _sum_changes_in_a_partial_window(10, gap=True)):
            events = sound_history()
            forge(events)
            self.assertFalse({"only_gaps_mark_windows", "presumed_verdicts_are_marked"} & violated(events))

    def test_a_new_term_excuses_a_mark(self):
        events = sound_history()
        _all(_ticked_at(1500, term=2), _set_line(1, gap=True, window_start=1300, window_end=1400))(events)
        self.assertNotIn("only_gaps_mark_windows", violated(events))

    def test_a_stall_excuses_a_mark_though_the_name_is_later_on_measured_time(self):
        events = sound_history()
        _all(_ON_BOTH_CLOCKS, _STALL, _window("both", 1600, 1610, gap=True))(events)
        self.assertNotIn("only_gaps_mark_windows", violated(events))

    def test_a_mark_reaches_back_from_a_hold_only_to_a_stall_that_a_client_met(self):
        for what, lead, calls, excused in (
            ("a call waits", 220, [(1200, 1900, 200)], True),
            ("the hold begins as the window ends", 0, [(1200, 1900, 200)], True),
            ("the next pulse finds the node gone", 100, [(1690, 1691, 0)], True),
            ("every call is prompt", 220, [], False),
            ("a hiccup", 220, [(1300, 1490, 200)], False),
            ("a prompt refusal", 220, [(1450, 1451, 503)], False),
            ("the wait was over", 220, [(700, 1390, 200)], False),
            ("the wait began later", 220, [(1710, 2400, 200)], False),
            ("no stall is called in time", 530, [(1200, 2400, 200)], False),
        ):
            with self.subTest(what):
                events = sound_history()
                _marked_before_a_hold(lead, *calls)(events)
                self.assertEqual("only_gaps_mark_windows" not in violated(events), excused)

    def test_so_does_a_timers_mark(self):
        for waits, excused in ((True, True), (False, False)):
            events = sound_history()
            events["line"][4].content["gap"] = True
            _all(_held(1400, 4500), _adding("pulse", node="n", sent=1200, got=1900 if waits else 1201, status=200))(events)
            self.assertEqual("only_gaps_mark_windows" not in violated(events), excused)

    def test_a_timer_is_marked_after_a_hold_only_in_a_backlog_that_clients_met_and_were_told_of(self):
        hiccups = [(sent, sent + 300) for sent in range(-6000, 6000, 2000)]
        stall = [(-15_000, -7000)]
        for what, waits, held, told_to, excused in (
            ("in the backlog", stall, (-15_000, -4000), 2000, True),
            ("hiccups go on beside it", stall + hiccups, (-15_000, -4000), 2000, True),
            ("no notice covers it", stall, (-15_000, -4000), 1000, False),
            ("no client waited", [], (-15_000, -4000), 2000, False),
            ("no hold shows a stall", stall, (-19_000, -18_000), 2000, False),
            ("the stall was too short", [(-15_000, -13_000)], (-15_000, -10_000), 2000, False),
        ):
            for check, forge in (("only_gaps_mark_windows", _set_line(4, gap=True)), ("losses_have_a_cause", _BROKEN)):
                with self.subTest(what, check=check):
                    events = sound_history()
                    del events["attempt"][4], events["request"][2]
                    pulses = (_adding("pulse", node="n", sent=sent, got=got, status=200) for sent, got in waits)
                    notice = {"stream": "s", "short": {"cause": "delayed", "from": -15_000, "to": told_to}}
                    _all(forge, _held(*held), _adding("line", content=notice), *pulses)(events)
                    self.assertEqual(check not in violated(events), excused)

    def test_only_the_checkers_own_pause_is_taken_off_a_requests_wait(self):
        for what, (began, ended), written, excused in (
            ("it put the writing off", (-500, 100), 110, True),
            ("it was too short", (-500, -100), -100, False),
            ("it came before the call", (-3000, -500), 110, False),
            ("it came after the writing", (-490, 1000), -495, False),
            ("the node put the writing off", (-500, 100), 1000, False),
            ("no time of writing is known", (-500, 100), None, False),
        ):
            with self.subTest(what):
                events = sound_history()
                _set("attempt", 0, sent=-500, written=written)(events)
                _add(events, "own_pause", began=began, ended=ended)
                self.assertEqual("slow_requests_mark_their_windows" not in violated(events), excused)

    def test_a_repeat_shows_which_node_took_a_request_whose_reply_was_lost(self):
        lost, refused, acked = {"written": 1, "status": 0}, {"written": None, "status": 0}, {"written": 1, "status": 200}
        for what, earlier, duplicate, taker in (
            ("one node had it", [lost, refused], True, "a"),
            ("two nodes had it", [lost, lost], True, None),
            ("the other applied nothing", [lost, {"written": 1, "status": 429}], True, "a"),
            ("it was no repeat", [lost, refused], False, "c"),
        ):
            with self.subTest(what):
                attempts = [each | {"node": node} for each, node in zip([*earlier, acked], "abc")]
                self.assertEqual(taker_of(attempts, {"duplicate": duplicate}), taker)

    def test_a_late_row_is_owed_a_mark_only_at_a_node_that_serves_its_producer(self):
        for what, served_at, failed, owed in (
            ("it never answered", None, (0, 0), False),
            ("it was gone when the producer got through", 2000, (3000, 3001), False),
            ("it has answered since", 3500, (3000, 3001), True),
            ("the producer has not been on time since", 2000, (4500, 4501), True),
            ("it was only slow", 2000, (2500, 3500), True),
        ):
            with self.subTest(what):
                events = sound_history()
                attempt = {"node": "n", "sent": 5700, "served_at": served_at, "on_time_through": 4000}
                _add(events, "pulse", node="n", sent=failed[0], got=failed[1], status=0)
                _set("story", 0, late=[_LATE_IN_A_STORY | {"attempts": [attempt]}])(events)
                self.assertEqual("our_delays_mark_every_layer" in violated(events), owed)
                self.assertIn("late_rows_are_told_in_every_layer", violated(events))

    def test_a_loss_of_an_alarm_needs_a_hold_that_broke_there_in_a_delay(self):
        for what, breaks, held, end, excused in (
            ("it broke in a delay", True, (1000, 4000), 1026, True),
            ("nothing broke", False, (1000, 4000), 1026, False),
            ("it broke in another line", True, (1000, 4000), 1030, False),
            ("the delay was over before it began", True, (900, 1000), 1026, False),
        ):
            with self.subTest(what):
                events = sound_history()
                events["request"][1].rows[0]["flag"] = not breaks
                lost = _adding("line", content={"query": "h", "lost": {"from": end - 1, "to": end}})
                _all(_held(*held), lost)(events)
                self.assertEqual("losses_have_a_cause" not in violated(events), excused)

    def test_a_loss_of_an_alarm_on_windows_needs_a_stall_in_each_of_them(self):
        for start, end, excused in ((1000, 3000, True), (0, 3000, False), (1000, 8000, False), (7000, 8000, False)):
            with self.subTest(start=start, end=end):
                events = sound_history()
                lost = _adding("line", content={"query": "w", "lost": {"from": start, "to": end}})
                ticks = map(_ticked_at, range(1500, 9000, 500))
                _all(_STALL, *ticks, _life("w", "heavy_second", 1000), lost)(events)
                self.assertEqual("losses_have_a_cause" not in violated(events), excused)

    def test_a_tables_notice_begins_early_only_for_joins_on_measured_time_and_by_their_lag(self):
        for names, start, excused in (
            (["measured"], 18_000, True),
            (["measured"], 14_000, False),
            (["arrival"], 20_000, True),
            (["arrival"], 16_000, False),
            (["measured"], 16_000, True),
            (["measured", "arrival"], 16_000, False),
        ):
            with self.subTest(names=names, start=start):
                events = sound_history()
                events["subscription"][0].cursors = dict.fromkeys(names, 0)
                notice = _short("delayed", start, 21_000) | {"stream": workload.table_of("s")}
                lives = _life("measured", "measured_feeders", 1000), _life("arrival", "by_feeder", 1000)
                ticks = (_ticked_at(time) for time in range(1500, 30_000, 500) if not 18_500 < time < 21_000)
                _all(*ticks, *lives, _also_hears(notice))(events)
                self.assertEqual(not any(other_notices_have_a_cause(Evidence(events))), excused)

    def test_a_stall_after_an_election_proves_no_gap_in_it(self):
        events = sound_history()
        _all(_ELECTION, _STALL, _window("long", 1100, 1600, gap=True), _window("short", 1250, 1510))(events)
        self.assertNotIn("every_gap_marks_its_windows", violated(events))

    def test_a_late_row_that_counts_and_one_that_is_told_pass(self):
        events = sound_history()
        _with_late_rows()(events)
        self.assertEqual(violated(events), set())

    def test_a_notice_tells_of_an_outages_empty_windows(self):
        events = sound_history()
        _all(_EMPTY_OUTAGE, _also_hears(_short("delayed", 1030, 1050)))(events)
        self.assertNotIn("marked_windows_are_told", violated(events))

    def test_every_check_has_a_forgery(self):
        self.assertEqual({check for check, _ in FORGERIES}, {check.__name__ for check in CHECKS})

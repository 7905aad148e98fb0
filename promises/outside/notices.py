"""P85 and P86: every row that a query matches counts or is told, and so is every marked window. `s` is the judge."""
from math import gcd, inf

import serial
from serial import AT, next_end


def late(s, name):
    """The late notices that the serial run gives a name, by `at`."""
    q, starts_at, ends_at = s.life[name][0]
    if q["shape"] == "reader" and q["least"] is None and q["clock"] == "ts": return of_a_new_reader(s, name, q, starts_at, ends_at)
    return {at: notice for q, starts_at, ends_at in s.life[name] for at, notice in serial.notices(missed(s, q, starts_at, ends_at), ends_at).items()}


def of_a_new_reader(s, name, q, starts_at, ends_at):
    """It gets its input's notices, so its first and last are of whole seconds.

    The input keeps one count for each step in which its windows may close. The first notice also sums up just those earlier steps that reach past where
    the reader began. That is under 5 s behind, unless it gave an older window, and then it is that window's start. There need be no such step, since a
    TUMBLE's open windows lack no row.
    """
    rows = missed(s, q, 0, next_end(ends_at - 1, 1000)); first = min(next_end(starts_at, 1000), ends_at); passed = s.watermark_at("r", starts_at - 5000)
    step = gcd(1000, s.o["delay"]); reach = {}
    for at, a, z in rows:
        if next_end(at, 1000) <= starts_at: reach[at // step] = max(z, reach.get(at // step, z))
    def begun_at(end): return serial.notices([(max(at, starts_at), a, z) for at, a, z in rows if reach.get(at // step, inf) > end], ends_at)
    given = min(s.results[name], default=inf) - 1000
    ends = [given] if given < passed else [passed, *sorted({z for z in reach.values() if z > passed})]
    return next((want for want in map(begun_at, ends) if want.get(first) == s.notices[name].get(first)), begun_at(ends[-1]))


def missed(s, q, starts_at, ends_at):
    """Each row that a definition matches and leaves out, as (accepted_at, from, to)."""
    shape = q["shape"]
    if q["stream"] == "g" and shape != "ordered-alarm":
        rows = [r for r in s.registers if (r[5] if shape == "held-alarm" else not serial.in_step(shape)(r)) and (shape != "previous" or r[2] % 5 == 0)]
        return [(r[0], r[1] - (shape == "increase" and r[1] % 200 == 0), r[1] + 1 + 401 * (shape == "sessions")) for r in rows]
    if q["clock"] == "layer":
        if not reads_measured(q): return []
        return [(at, a, next_end(a, 1000)) for at, a, _ in missed(s, s.queries["m_feeder"], starts_at, ends_at)]
    if q["clock"] != "ts": return []
    rows = s.late_by_feeder[q["feeder"]] if q.get("feeder") is not None else s.late[q["stream"]]
    stamps = [(r[AT], serial.stamp(r)[0]) for r in serial.matching(q, rows, starts_at, ends_at) if not serial.counts(q, r)]
    return [(at, t, next_end(t, 1000) if shape == "reader" else t + 1) for at, t in stamps]


def reads_arrival(q): return q["clock"] == "accepted_at" and q["shape"] != "held-alarm" or q["clock"] == "layer" and q["stream"] == "r" and q["name"][:2] != "lm"
def reads_measured(q): return q["name"][:2] == "lm" or q["shape"] in ("layer-union", "layer-join")


def late_rows(s, v, name, followers):
    """Every copy of a notice is the serial run's, and each subscriber gets each one once, in order, wherever it resumes."""
    onward = {"onward": True} if s.life[name][0][0]["shape"] in ("increase", "previous", "sessions") else {}
    want = {at: notice | onward for at, notice in late(s, name).items()}
    for at, notice in s.notices[name].items(): v.check("P85", notice == want.get(at), "a late notice is wrong" if at in want else "a late notice has no row", name, at, notice, "expected", want.get(at))
    if name in s.errors: return
    for at in want.keys() - s.notices[name].keys(): v.check("P85", False, "rows were left out, and nobody was told", name, at, want[at])
    for k, sub in followers.items():
        # A cursor that is the `starts_at` of a later life passes over the notices of the earlier ones.
        got = sub["late"][name]; reach = max(sub["noticed"], sub["told"].get(name, 0), *sub["ends"].get(name, [0])); due = [at for at in sorted(want) if sub["from"][name] < at <= reach]
        if got or due: v.check("P85 P26", got == due, "a subscriber did not get each late notice once", k, name, "lacks", sorted(set(due) - set(got))[:5], "extra", sorted(set(got) - set(due))[:5], len(got), len(due))


def marked_windows(s, v, name, followers):
    """A window on accepted_at that overlaps an outage, or encloses a marked one of `total`, has a line or is in a notice before `progress` passes it."""
    for q, starts_at, ends_at in s.life[name]:
        if q["clock"] != "accepted_at" or q["shape"] not in ("window", "heavy") or name in s.errors: continue
        slide, size = q["slide"], q["size"]; ends = {e for a, z in s.sure_outages for e in range(next_end(a, slide), z + size, slide) if starts_at < z}
        ends |= {e for z in s.marked for e in range(next_end(z - 1, slide), z - 200 + size + 1, slide) if starts_at <= z - 200}
        bare = sorted(e for e in ends if starts_at < e <= ends_at and e not in s.results[name]); v.cases["P86"] += len(ends)
        for k, sub in followers.items():
            told = [x for x in sub["short"] if x[3] is None or name in x[3]] + [(a, z, 0) for n, a, z in sub.get("lost", ()) if n == name]
            for e in bare:
                if sub["from"][name] < e <= sub["progress"]: v.check("P86 P23", any(x[0] < e and e - size < x[1] and x[2] < e for x in told), "a marked window has no line, and no notice in time", k, name, e)


def causes(s):
    """Each second of a `delayed` notice needs a stall. A `lost` one must lie in a fault that leaves the log's end in doubt."""
    for stream, cause, a, z, queries in sorted(s.short, key=str):
        # A reader's notice reaches to the end of the last window that could hold the rows.
        reach = max([4000 * (s.life[n][0][0]["clock"] == "layer" or s.life[n][0][0]["shape"] == "reader") for n in queries if n in s.life], default=0)
        if cause == "delayed": s.check("P25", a < z and all(s.troubled(stream, t - reach, t + 1000, True) for t in range(a, z, 1000)), "a delayed notice has no cause", stream, a, z)
        else: s.check("P25 P45", cause == "lost" and any(s.in_doubt(s.life[n][0][0], a, z) for n in queries if n in s.life), "a lost notice has no cause", stream, cause, a, z, queries[:3])

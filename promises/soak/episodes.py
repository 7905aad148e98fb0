"""What a greedy user may do. Each episode draws its sizes, up to the limits, from its own seed."""

import time
from itertools import count, cycle

from .. import api
from . import records, statements

MIB = 1 << 20
LARGEST_STATEMENT = 64 << 10
LARGEST_REQUEST = 32 * MIB


def outage(user, random):
    """Every alert trips on every meter."""
    stream = user.create("STREAM", records.COLUMNS)
    selected = random.choice(["meter, volts", "*"])
    many = random.choice([10, 100, 300, 1000])
    user.follow(user.define([f"SELECT {selected} FROM {stream} WHERE volts < {240 + n}" for n in range(many)]))
    _feed(user, random, stream, bodies=random.randint(1, 2))


def windows_by_meter(user, random):
    is_measured = random.random() < 0.3
    watermark = f", WATERMARK FOR ts AS {random.choice(['ts', 'accepted_at'])} - INTERVAL '5' SECOND"
    stream = user.create("STREAM", records.COLUMNS + watermark * is_measured)
    sources = (statements.window(random, stream, "ts" if is_measured else "accepted_at") for _ in count())
    many = random.choice([1, 4, 20])
    user.follow(user.define([statements.windowed(random, next(sources), ["meter"], 0) for _ in range(many)]))
    _feed(user, random, stream, bodies=random.randint(4, 12), meters=random.choice([200_000, 2_000_000, 5_000_000]))


def long_text(user, random):
    stream = user.create("STREAM", records.COLUMNS)
    like = f"SELECT meter FROM {stream} WHERE note LIKE {statements.pattern(random)}"
    user.follow(user.define([like, *_any_queries(random, stream, random.choice([2, 20]), 2)]))
    _feed(user, random, stream, bodies=random.randint(2, 8), note_length=random.choice([1000, 60_000, MIB, 15 * MIB]))


def any_queries(user, random):
    stream = user.create("STREAM", records.COLUMNS)
    user.follow(user.define(_any_queries(random, stream, random.choice([5, 50, 500]), random.randint(1, 4))))
    _feed(user, random, stream, bodies=random.randint(2, 10), size=random.choice([50_000, MIB, 16 * MIB]))


def huge_statements(user, random):
    stream = user.create("STREAM", records.COLUMNS)

    def filled(part, joint):
        parts = records.body("", (part() + joint for _ in count()), LARGEST_STATEMENT - 500)
        return parts.decode().rstrip().removesuffix(joint.rstrip())

    def statement():
        deep = "kw"
        for _ in range(190):
            deep = f"({deep} + {random.random():.3f})"
        sums = " + ".join(f"SUM(kw * {random.random():.4f})" for _ in range(400))
        return random.choice(
            [
                f"SELECT meter FROM {stream} WHERE {filled(lambda: statements.condition(random, 2), ' OR')}",
                f"SELECT meter FROM {stream} WHERE meter IN ({filled(lambda: str(random.randrange(10**6)), ',')})",
                f"SELECT {statements.columns([deep] * 25)} FROM {stream}",
                f"SELECT {sums} AS c FROM {statements.window(random, stream)} GROUP BY window_end, feeder",
            ]
        )

    shapes = cycle([statement() for _ in range(8)])
    many = random.choice([1, 20, LARGEST_REQUEST // LARGEST_STATEMENT])
    user.follow(user.define([next(shapes) for _ in range(many)]))
    _feed(user, random, stream, bodies=2, size=random.choice([50_000, MIB, 16 * MIB]))


def many_statements(user, random):
    stream = user.create("STREAM", records.COLUMNS)
    shape = random.choice(
        [
            f"SELECT kw FROM {stream} WHERE meter = %d",
            f"SELECT kw FROM {stream} WHERE kw * meter = %d",
            f"SELECT AVG(kw) FROM {statements.window(random, stream)} WHERE meter = %d GROUP BY window_end",
        ]
    )
    names = user.define([shape % n for n in range(random.choice([2000, 20_000, 100_000, 190_000]))])
    user.follow(names)
    user.sql(random.choice(["SHOW QUERIES", "SHOW CREATE ALL"]))
    if names:
        user.subscribe_and_never_read(names)
    _feed(user, random, stream, bodies=2, size=random.choice([50_000, MIB]))


def wide_rows(user, random):
    names = [f"c{place}" for place in range(256)]
    kind = random.choice(["BIGINT", "DOUBLE", "VARCHAR"])
    stream = user.create("STREAM", ", ".join(f"{name} {kind}" for name in names))
    keys = ", ".join(names[:255])
    extremes = ", ".join(f"MAX({name})" for name in names[1:])
    shapes = [
        lambda: f"SELECT * FROM {stream}",
        lambda: f"SELECT {keys} FROM {statements.window(random, stream)} GROUP BY window_end, {keys}",
        lambda: f"SELECT c0, {extremes} FROM {statements.window(random, stream)} GROUP BY window_end, c0",
    ]
    user.follow(user.define([random.choice(shapes)() for _ in range(random.choice([1, 10]))]))
    rest = random.choice([",1", ",", ",123456789"]) * 255
    lines = (f"{row}{rest}" for row in count())
    for _ in range(random.randint(1, 6)):
        user.ingest(stream, records.body(",".join(names), lines, random.choice([MIB, 16 * MIB])))
    time.sleep(3)


def big_table(user, random):
    table = user.create("TABLE", "meter BIGINT PRIMARY KEY, place VARCHAR")
    stream = user.create("STREAM", records.COLUMNS)
    join = f"JOIN {table} USING (meter)"
    grouped = f"SELECT place, SUM(kw) FROM {statements.window(random, stream)} {join} GROUP BY window_end, place"
    user.follow(user.define([f"SELECT meter, place FROM {stream} {join}", grouped]))
    padding = "a" * random.choice([0, 100, 10_000])
    lines = (f"{meter},{padding}{meter}" for meter in count())
    for _ in range(random.randint(2, 16)):
        if user.ingest(table, records.body("meter,place", lines, 16 * MIB)).status != 200:
            break
    for _ in range(random.choice([1, 50])):
        user.ask_and_never_read("GET", f"/v1/tables/{table}/rows")
    _feed(user, random, stream, bodies=2)


def alarms(user, random):
    stream = user.create("STREAM", records.COLUMNS)
    names = user.define([statements.alarm(random, stream) for _ in range(random.choice([1, 10, 100, 2000]))], "ALARM")
    user.follow(names)
    _feed(user, random, stream, bodies=random.randint(1, 8), size=random.choice([MIB, 16 * MIB]))
    for name in names[:60]:
        user.ask_and_never_read("GET", f"/v1/alarms?query={name}")
    time.sleep(3)


def deaf_readers(user, random):
    stream = user.create("STREAM", records.COLUMNS)
    names = user.define([f"SELECT * FROM {stream} WHERE volts > {n}" for n in range(random.choice([1, 10]))])
    _feed(user, random, stream, bodies=2)
    readers = random.choice([100, 1800, 6000])
    user.note(f"{readers} readers")
    for reader in range(readers if names else 0):
        user.subscribe_and_never_read(names)
        if reader % 20 == 0:
            user.ask_and_never_read("GET", api.records_path(stream))
    _feed(user, random, stream, bodies=2)


def tiny_rows(user, random):
    """The most rows that a request may have."""
    stream = user.create("STREAM", "n INT")
    counted = f"SELECT n, COUNT(*) FROM {statements.window(random, stream)} GROUP BY window_end, n"
    user.follow(user.define(random.sample([counted, f"SELECT n FROM {stream}"], random.randint(1, 2))))
    for _ in range(random.randint(1, 4)):
        user.ingest(stream, b"n\n" + b"1\n" * (8 * MIB - 1))
    time.sleep(3)


def costly_clauses(user, random):
    """One costly expression, outside WHERE."""
    table = user.create("TABLE", "n BIGINT PRIMARY KEY, place VARCHAR")
    stream = user.create("STREAM", records.COLUMNS)
    times = random.choice([10, 300, 3000])

    def costly(text):
        return f"REGEXP_COUNT(REPEAT({text}, {times}), '(a|[0-9]){{1,200}}c')"

    def grouped():
        return f"FROM {statements.window(random, stream)} WHERE volts > {random.randrange(99)} GROUP BY window_end, meter"

    kind, shape = random.choice(
        [
            ("QUERY", lambda: f"SELECT meter {grouped()} HAVING {costly('MAX(note)')} > 0"),
            ("QUERY", lambda: f"SELECT meter, {costly('MAX(note)')} AS c {grouped()}"),
            ("QUERY", lambda: f"SELECT meter {grouped()} ORDER BY {costly('MAX(note)')} LIMIT 1"),
            ("QUERY", lambda: f"SELECT meter, place FROM {stream} JOIN {table} ON n = {costly('note')}"),
            ("ALARM", lambda: f"ON {stream} PER meter RAISE WHEN {costly('note')} > 0"),
            ("ALARM", lambda: f"ON {stream} PER feeder RAISE WHEN kw > 8 CLEAR WHEN {costly('note')} > 0"),
            ("ALARM", lambda: f"ON {stream} PER meter RAISE WHEN kw > 1 REPORT {costly('note')} AS c"),
        ]
    )
    user.follow(user.define([shape() for _ in range(random.choice([1, 8, 30]))], kind))
    _feed(user, random, stream, bodies=random.randint(1, 3), size=random.choice([50_000, MIB]), note_length=4)


def long_rows(user, random):
    """Small bodies, of which a shard makes huge rows or keys."""
    stream = user.create("STREAM", records.COLUMNS)
    width = random.choice([5, 50, 250])
    grouped = f"FROM {statements.window(random, stream)} GROUP BY window_end, meter"
    padded = ", ".join(f"RPAD(note, {65_000 - n}) AS c{n}" for n in range(width))
    nested = "note"
    for _ in range(min(width, 150)):
        nested = f"REPLACE(RPAD(note, 65000), 'b', {nested})"
    kind, text = random.choice(
        [
            ("QUERY", f"SELECT {statements.columns(['MAX(note)'] * width)} {grouped}"),
            ("QUERY", f"SELECT meter {grouped} ORDER BY LPAD(MAX(note), 65000) {random.choice(['', 'LIMIT 1'])}"),
            ("ALARM", f"ON {stream} PER meter RAISE WHEN kw >= 0 {random.choice(['', 'FOR 1 HOUR'])} REPORT {padded}"),
            ("ALARM", f"ON {stream} PER meter RAISE WHEN {nested} = 'x'"),
        ]
    )
    user.follow(user.define([text] * random.choice([1, 5]), kind))
    note_length = random.choice([0, 0, 12 * MIB])
    _feed(user, random, stream, bodies=2, size=note_length + random.choice([50_000, MIB]), note_length=note_length)


def replay(user, random):
    """A small history, whose watermark closes very many windows at once."""
    stream = user.create("STREAM", "ts TIMESTAMP, meter INT, kw DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND")
    hop = f"HOP({stream}, ts, INTERVAL '{random.choice([100, 1000, 60_000])} ms', INTERVAL '15' MINUTE)"
    seconds = f"TUMBLE({stream}, ts, INTERVAL '1' SECOND)"
    kind, shape = random.choice(
        [
            ("QUERY", f"SELECT meter, AVG(kw) FROM {hop} WHERE kw > -%d GROUP BY window_end, meter"),
            ("QUERY", f"SELECT meter FROM {hop} WHERE kw > -%d GROUP BY window_end, meter HAVING AVG(kw) > 900"),
            ("ALARM", f"ON {seconds} PER meter RAISE WHEN COUNT(*) < %d AND EXTRACT(HOUR FROM window_end) > 8"),
            ("ALARM", f"ON {seconds} PER meter RAISE WHEN COUNT(*) < %d FOR 30 DAY"),
        ]
    )
    user.follow(user.define([shape % (n + 1) for n in range(random.choice([1, 20]))], kind))
    meters, step_ms = random.choice([(4, 900_000), (2000, 43_200_000)])
    lines = (f"{1_600_000_000_000 + turn * step_ms},{meter},5" for turn in count() for meter in range(meters))
    user.ingest(stream, records.body("ts,meter,kw", lines, random.choice([50_000, MIB])))
    time.sleep(random.choice([0, 3, 10]))


def wide_table(user, random):
    """A small body whose rows leave nearly all of a table's columns out."""
    kind = random.choice(["BIGINT", "DOUBLE", "VARCHAR"])
    table = user.create("TABLE", "k BIGINT PRIMARY KEY, " + ", ".join(f"c{place} {kind}" for place in range(250)))
    user.ingest(table, records.body("k", map(str, count()), random.choice([30_000, MIB, 16 * MIB])))
    for _ in range(random.choice([1, 500])):
        user.ask_and_never_read("GET", f"/v1/tables/{table}/rows")
    time.sleep(3)


def _any_queries(random, stream, many, depth):
    def one():
        keys = random.sample(["meter", "feeder", "note", "kw"], random.randint(0, 2))
        windowed = statements.windowed(random, statements.window(random, stream), keys, depth)
        return random.choice([windowed, statements.alert(random, stream, depth)])

    return [one() for _ in range(many)]


def _feed(user, random, stream, bodies, size=16 * MIB, meters=2_000_000, note_length=0):
    """Ends with a wait, which may be none, so that the DROP can come in the middle of the work."""
    user.note(f"{bodies} bodies of {size} bytes, {meters} meters, notes of {note_length}")
    in_turn = (place % meters for place in count())
    for _ in range(bodies):
        if user.ingest(stream, records.readings(random, in_turn, size, note_length)).status != 200:
            break
    time.sleep(random.choice([0, 3, 10]))


EPISODES = {
    episode.__name__: episode
    for episode in (
        outage,
        windows_by_meter,
        long_text,
        any_queries,
        huge_statements,
        many_statements,
        wide_rows,
        big_table,
        alarms,
        deaf_readers,
        tiny_rows,
        costly_clauses,
        long_rows,
        replay,
        wide_table,
    )
}

"""Random legal SQL over the columns of `records.COLUMNS`."""

_SLIDES_MS = [10, 100, 1000, 1000, 5000, 60_000, 3_600_000]
_SLIDES_IN_A_SIZE = [1, 1, 2, 10, 60, 1000, 10_000]
_LONGEST_WINDOW_MS = 31 * 86_400_000


def number(random, depth):
    if depth <= 0:
        return random.choice(["meter", "feeder", "kw", "volts", str(random.randrange(1, 300)), "0.5"])
    one, other = number(random, depth - 1), number(random, random.randrange(depth))
    return random.choice(
        [
            lambda: f"({one} {random.choice('+-*/%')} {other})",
            lambda: f"{random.choice(['ABS', 'FLOOR', 'CEIL', 'SQRT', 'ROUND'])}({one})",
            lambda: f"{random.choice(['POWER', 'COALESCE', 'NULLIF'])}({one}, {other})",
            lambda: f"CASE WHEN {condition(random, depth - 1)} THEN {one} ELSE {other} END",
        ]
    )()


def text(random, depth):
    if depth <= 0:
        return random.choice(["note", "note", "CAST(meter AS VARCHAR)", "CAST(kw AS VARCHAR)"])
    inner = text(random, depth - 1)
    return random.choice([f"LOWER({inner})", f"UPPER({inner})", f"({inner} || {text(random, 0)})"])


def pattern(random):
    pieces = [random.choice(["a", "aa", "a_", "_", "a" * 200, "a_" * 100]) for _ in range(random.choice([1, 3, 30]))]
    return f"'%{random.choice(['%', '']).join(pieces)}{random.choice(['b', 'b%', '%'])}'"


def condition(random, depth):
    if depth <= 0:
        return random.choice([f"volts < {random.randrange(190, 250)}", f"feeder <> {random.randrange(1000)}", "kw > 1"])
    return random.choice(
        [
            lambda: f"({condition(random, depth - 1)} {random.choice(['AND', 'OR'])} {condition(random, depth - 1)})",
            lambda: f"{number(random, depth - 1)} {random.choice(['<', '>=', '<>'])} {number(random, 0)}",
            lambda: f"{number(random, depth - 1)} BETWEEN 0 AND {random.randrange(1000)}",
            lambda: f"feeder NOT IN ({', '.join(map(str, random.sample(range(1000), 20)))})",
            lambda: f"{text(random, depth - 1)} LIKE {pattern(random)}",
        ]
    )()


def aggregate(random, depth=1):
    value = number(random, random.randint(0, depth))
    return random.choice(
        [
            "COUNT(*)",
            f"{random.choice(['SUM', 'AVG', 'MIN', 'MAX', 'STDDEV', 'FIRST', 'LAST'])}({value})",
            f"{random.choice(['SUM', 'AVG'])}({value}) FILTER (WHERE {condition(random, 0)})",
            f"{random.choice(['MIN', 'MAX', 'LAST'])}({text(random, random.randint(0, depth))})",
            random.choice([f"MEDIAN({value})", "COUNT(DISTINCT meter)", "COUNT(DISTINCT note)"]),
        ]
    )


def window(random, stream, clock="accepted_at"):
    slide = random.choice(_SLIDES_MS)
    size = min(slide * random.choice(_SLIDES_IN_A_SIZE), _LONGEST_WINDOW_MS)
    return f"HOP({stream}, {clock}, INTERVAL '{slide} ms', INTERVAL '{size} ms')"


def columns(expressions):
    return ", ".join(f"{expression} AS c{place}" for place, expression in enumerate(expressions))


def alert(random, stream, depth):
    selected = [random.choice([number, text])(random, random.randint(0, depth)) for _ in range(random.randint(1, 6))]
    return f"SELECT {columns(selected)} FROM {stream} WHERE {condition(random, depth)}"


def windowed(random, source, keys, depth):
    selected = [*keys, *(aggregate(random, depth) for _ in range(random.randint(1, 4)))]
    ending = random.choice(["", "", " HAVING COUNT(*) > 5", " ORDER BY COUNT(*) DESC LIMIT 10"])
    grouping = ", ".join(["window_end", *keys])
    return f"SELECT {columns(selected)} FROM {source} WHERE {condition(random, depth)} GROUP BY {grouping}{ending}"


def alarm(random, stream):
    key = random.choice(["meter", "meter", "feeder", "note"])
    hold = f"FOR {random.choice([1, 3, 3600])} SECONDS"
    return random.choice(
        [
            f"ON {stream} PER {key} RAISE WHEN {condition(random, 1)} {random.choice(['', hold])}",
            f"ON {stream} PER {key} RAISE WHEN SILENT {hold}",
            f"ON {window(random, stream)} PER {key} RAISE WHEN {random.choice(['AVG(kw) > 1', 'COUNT(*) < 2'])}",
        ]
    )

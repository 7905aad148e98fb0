# Evaluating expressions: one vectorised interpreter

## Problem

A node holds up to 200,000 queries. After the predicate index, one query may get two rows of a batch and another all 2,048. Both
must be cheap, and an idle query must cost nothing.

## Options

Compiling a class for each query was ruled out by an earlier trial: Janino took 1.3 s and 63 MB for 4,000 expressions. A tree of
operator objects with their own buffers was not built, since a buffer is 18 KB a node.

The evaluator interprets the plan's own records, one operator at a time over a selection of rows. Scratch vectors are lent in
stack order, so their number follows an expression's depth. NULL is handled once, by narrowing the selection, and the operators'
loops never see it.

## Measured

One thread on a shared EPYC core, JDK 17, random data, the third pass of a plain timing loop.

| Filter | ns a row, 2,048 rows | ns a call, 2 rows |
|---|---|---|
| `kw > 2` | 0.9 | 14 |
| `kw > 2 AND voltage < 230` | 1.5 | 28 |
| `kw * 1000 / voltage > 9` | 2.9 | 73 |
| `kw > 3 OR voltage < 228` | 8.0 | 106 |
| `feeder_id IN` 100 values | 4.6 | 25 |
| `CASE WHEN kw > 2 THEN kw ELSE 0 END > 3` | 6.5 | 80 |
| `s LIKE '%77%'` | 32 | 118 |

IN took three tries, with 100 values. A binary search of the plan's sorted literals needs no state, and cost 39 ns a row. The guess
that mispredicted branches were to blame led to a search that masks its step, which cost 42 ns. What worked was a sparse hash set
built for the call, at 4.6 ns. The search remains for calls with few rows, and for doubles and text.

## The same bits on every node

Any node may redo any step, so results cannot depend on the machine. POWER uses `StrictMath`. Doubles become text through Jackson's
shortest-digits writer, since `Double.toString` changed in Java 19. LOWER and UPPER map single code points. They still use the JDK's
Unicode tables, so nodes on different Java versions could disagree on letters that Unicode added between them.

## Checked against SQLite

`DifferentialTest` sends random queries and records through the compiler, the mega graph and the shards, and compares each row
with SQLite's, bit for bit. SQLite was chosen since it shares our integer division, truncating casts and exact comparison of
integers with doubles, and since its JDBC driver takes aggregates written in Java. The test supplies what SQLite lacks: overflow as
NULL, and exact sums and rounding through `BigDecimal`. POWER is compared only for squares, and TIMESTAMP expressions and casts from
text are left to the unit tests.

600 seeds of 60 queries found no difference. Since that could mean a blind test, four bugs were planted, one at a time:

| Bug | Cases that failed, of 31 |
|---|---|
| Text ordered by UTF-16 unit | 23 |
| `NULL AND FALSE` and `NULL OR TRUE` stay NULL | 23 |
| `5 < x` turned into `x >= 5` | 16 |
| An integer compared as a double | 1 |

## Everyday functions

Of 706 cases from other engines' suites, many failed only for want of `SUBSTRING`, `EXTRACT` or a regular expression. About 80 functions were added.

**One operator, not eighty.** `Operator.FUNCTION` has the function's name as a first literal operand. Plans are stored by position, so a name is
the safer thing to store. The index already gives up on a call that has a text operand, so no function needs bounds of its own: it is a dimension
if filters share it, and otherwise tested last. All that the index must know is whether one can fault, and the default is yes. Putting functions
in the index's random filters found the one place that disagreed, which lifted the name out as a constant.

They run row by row, since a `String` or a date costs far more than the dispatch. What can be spelt with existing operators is:
`IS DISTINCT FROM`, `ILIKE`, `CONCAT`, `MOD`, `EXTRACT(EPOCH ...)`. Those keep the index and the vector loops.

**Bounds.** Windows' outputs and alarms are evaluated with no limit on effort, so each value has its own: 2^26 steps, and 65,536 characters of
growth, both checked before the work. Three traps:

- RE2/J is linear for one search, but finding all matches of `a*b|a` is quadratic. So it reads the text through a sequence that charges for each character.
- RE2/J writes out nested repeats, and `((a{1000}){1000}){1000}` would take the heap. `RegexDialect` measures a pattern first.
- Its case folding calls the JDK's `Character`. So both the text and the pattern are lowered by `LetterCase`.

**Zones.** `AT TIME ZONE` goes either way in PostgreSQL, by the operand's type. A seventh column type would have touched every format, so the planner
looks at how the operand was made. The cost: a local time that has passed through another query's column is taken for an instant. Offsets such as
`'+01:00'` are refused, since PostgreSQL reads them as west of Greenwich.

**Checked** by `FunctionsTest`: about 130 expressions on 2,000 seeded rows against PostgreSQL 15, where its error must be our NULL, and in every
build about 100 of them against DuckDB. The only difference from PostgreSQL was `CBRT`, by 3 units in the last place from glibc's.

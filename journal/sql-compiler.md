# Compiling SQL: a small ANTLR grammar, one statement at a time

## Problem

The storm registers 40,000 queries in one request, and a request may be 32 MiB. Any text that a user sends must give a plan or
a placed error, and a plan must be safe for every node to encode, compare and walk.

## Parser

An earlier trial parsed 40,000 statements in 0.35 s with a 16-line ANTLR grammar, 4.7 s with JSqlParser and 2.4 s with
Calcite, which also refused our DDL and columns named `value`. So the grammar is our own, and so are the name, type and
grouping checks. Types, functions and options are plain names to it, which leaves 22 reserved words.

The lexer runs over the request without copying it, and each statement's tokens are parsed and dropped before the next. ANTLR
caches lexer moves only for ASCII, so other characters are shown to it as two stand-ins.

Measured on 4 shared EPYC cores with JDK 17, through to checked plans:

| Request | Time |
|---|---|
| The first statement in a new JVM | 96 to 123 ms |
| Then 40,000 storm-shaped statements, 7.1 MB | 0.67 to 0.90 s over six runs. The aim was 0.5 s |
| The same on one core, shared with the JIT | 1.8 s |
| The same once warm | 0.3 to 0.5 s in five runs, and 0.7 s in one |
| 32 MiB of storm statements, in a 512 MB heap | 1.8 s |
| 32 MiB of IN lists, in a 512 MB heap | 2.7 s |
| 32 MiB of `(`, `'`, `/*`, digits or words | refused in under 0.2 s |

The profile's top entries are ANTLR allocating tokens and tree nodes. A hand-written parser would avoid them. It was not tried,
since the grammar file is the clearest statement of the language.

## Depth and size

Nesting may be 200 deep, but `1+1+1+...` is 30,000 deep with no parenthesis. So parentheses and operators have
separate limits, and runs of AND, OR and `||` are flat.

The first guess for operators, 800, was wrong twice. On a 1 MB stack, a record's generated `equals` overflowed, and after that
was written by hand, so did the plan codec, which needed 896 to 1,088 KB. At 500, the most that any step needed was 704 KB, with
the JIT off. A test holds this on a 1 MB thread.

BETWEEN, IN with columns, and `CASE x` are rewritten with their operand repeated, which keeps the engine's operators few. Nested,
that doubles the plan at each level, so terms are counted, for a statement and for a request, before anything else walks them.

Finding a repeated aggregate by a list search looked harmless with a limit of 1,024. A 32 MiB request of such queries took 14.4 s.
With a hash map it takes 2.7 s.

## Choices where systems differ

| Case | Choice | Why |
|---|---|---|
| An integer against a double | Compared exactly, with no cast | A BIGINT above 2^53 must not equal its neighbour |
| `CAST(2.9 AS INT)` | 2 | It matches integer division |
| A window with no `GROUP BY window_end` | Refused | In standard SQL it aggregates across windows, which we do not do |
| `CAST('x' AS INT)` | NULL, and counted | One bad record must not stop a query |
| Text as a number or time | Ingest's own readers | The same text means the same everywhere |
| Constant expressions | Only signs and casts of literals are folded | More would write each operator's meaning twice. The cost is that `kw > 2 * 3` is not indexed |

## IF EXISTS, and a window with no GROUP BY

Only the sequencer knows for sure whether a name is taken. So a guard travels in front of its statement's definitions, and the sequencer skips them. The
planner only keeps the existing schema for the request's later statements, and if it guessed wrong their checksums have the request planned again.

`SELECT k, window_start FROM TUMBLE(...)` is still refused. It could be planned as an alert with a computed start. But in a subquery it would then be joined
and grouped by the alert's own millisecond and not by the window that was written, which is a wrong answer with no error. The refusal points to `DATE_BIN`.

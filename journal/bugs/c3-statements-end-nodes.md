# C3: one statement ended a node, or hung its compiler

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| `EXPLAIN` of a join on a constant key ended the node | `Filters` took a look-up whose operands were all literals for a constant, and evaluated it with no table | A look-up is never folded |
| Any such bug ended the node | Compiling and explaining caught only `MillraceException` | `Contained` logs anything else, and fails that request with 500 `internal`, or `XX000` |
| 30 nested `CASE`s in `INCREASE` never compiled, and `DROP` waited behind them | `Series` walked the argument as a tree before it was charged | `TermCounts` measures each expression as it is built, counting a shared part once |
| Four `CONCAT_WS` of 63 kB filled a heap | The separator was flattened into every part, and only then charged | It is no longer flattened, and is measured as above |
| A long literal, repeated by `CASE`, an alias or a parameter, made a plan of gigabytes | A literal was one term at any length | Each 64 characters are a term |
| A `SELECT` of 56 kB broke the check on a frame's size | `WantedKeys` bounded the product of the lists in number, not in bytes | Past 4 MiB of keys, all rows are read |
| An aggregate over 253 or more columns closed the connection | The engine and the row reader had room for a stream's columns, but a `SELECT` may read 512 | `Limits.SELECT_COLUMNS` |

A deadline for compiling was not added: it would need a real clock in `cluster`, and would refuse a request on a busy node that an idle one takes.

**Tests.** `SqlLimitsTest.aHugeExpressionIsRefusedBeforeAnythingWalksOrCopiesIt`, the last three of `PostgresAnswersTest`, `ContainedBugsTest`, and
`ProtocolTest.aBugFailsItsStatementAndTheSessionGoesOn`.

**Cost.** A plan can hold 6.4 million characters of literals. Each call takes one entry of a map while its expression is bound.

# E24: an export replayed with another meaning

**How it showed.** An independent tester of the clients made a query `high` that read the query `loads`, and then a stream `loads`. The export replayed with no error, and `high` then read the stream.

**Cause.** An export put every stream and table first, and `FROM` takes those before a query.

**Fix.** A stream or table that hides a query follows that query's readers, and precedes whatever reads or joins it. `InquiriesTest.anExportPutsAQuerysReadersBeforeAStreamThatTookItsName` fails without it. An independent tester of the fix did the same
with a query named `x_late` and a stream `x`, so that name counts too.

**A wrong guess.** A refusal was written for the case that no order exists. There is none: a query that is read cannot be replaced, so the order of creation always works.

**Cost.** None, unless a name is hidden.

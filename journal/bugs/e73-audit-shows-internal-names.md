# E73: the audit record had entries with internal names

**Found by** an independent tester. Dropping a reader of results added `other ReaderEnded`, and a `PURGE` added `other PurgedEnds`. The test also showed `create_stream #results-...`.

**Cause.** Every change that a request made became an entry, unless a list left it out. The list had fallen behind.

**Fix.** From the sixth edition, a change with no action of its own makes no entry, and nor does one to a subquery or a derived stream. Older entries stay, since a replay must give each entry its number again.

**Test.** `AccessTest.aStatementIsRecordedAsItsOwnDeedAlone` fails without the fix. It cost nothing.

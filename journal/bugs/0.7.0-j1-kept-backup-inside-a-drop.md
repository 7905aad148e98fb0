# J1: the backup that was kept from before a `DROP` was from the middle of it

**Found by** a model testing the operator's tools.

**How it showed.** A stream with 20,000 queries was dropped with `CASCADE` while a standby followed. `--as-of last-deletion` exited 0, and the new cluster had no stream and no query.

**Cause.** A long request is applied in instalments, with the stream last. The backup watched the ticks for `StreamDropped`, and kept the commit before that tick. That commit held the request half applied, and a restore finishes such a request.

**Fix.** See [what an archive keeps](../what-an-archive-keeps.md). A request's deletions count from the first commit that holds any of it.

**Tests.** `KeptStatesTest.whatIsKeptIsFromBeforeAllOfALongRequest`, with a cascade, and lists of drops that end in a stream, a table or a `PURGE`. `DeletionHistoriesTest` failed on all six seeds before the fix.

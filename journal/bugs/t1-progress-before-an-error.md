# T1: a line of progress failed the tests of `ingest`'s errors

**Found by** a model that ran the full check on a machine that was short of memory.

**How it showed.** `ResumingTest` got the right error and exit code, after a line that began "-- Sending to".

**Cause.** `CommandsTest.assertFails` wanted the error to be the only line. An ingest that takes over 5 s rightly prints its progress.

**Fix.** It passes over such lines before the error, and over nothing else.

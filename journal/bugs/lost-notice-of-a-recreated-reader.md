# A `lost` notice for a reader that was created again

**No bug.** A model [checking the promises](../runs/promise-check-0.5.0-again.md) saw one `lost` notice in a run that lost no disk. Every subscriber of the name got the same one, also after a restart.

**Trace.** One request dropped a reader of windows on `accepted_at`, and gave its name to a union of those and of windows on measured time. The old query had given the windows up to 774.3 s.
The measured branch was 3 s behind that, by its watermark's delay and a hold.

A name's windows never overlap, so the union began at 774.3 s. The record has rows in the measured branch's windows after 771.3 s, which the union never gave. The notice is for just that stretch, as
[the manual](../../docs/time.md#subscribing) says of a `CREATE` after a `DROP`. Release 0.4.0 leaves such windows out [in silence](a1-lives-told-apart-by-time.md).

**Change.** The manual's list of the causes of a `lost` notice lacked this one, and now has it.

**Test.** `ReusedNamesTest.windowsThatWouldOverlapTheDroppedQuerysAreToldAsMissing` now has such a union too.

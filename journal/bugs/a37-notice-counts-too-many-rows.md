# A37: a replaced query's notice counts the wrong rows

**Found by** the full check, in seed 3 of `CountedOrToldTest.underFaults`, once [H21's fix](h21-one-costly-query-causes-refusals.md) had given that seed a new course.

**How it showed.** A `late` notice counted 10 rows where the query lacked 8. Tracing it showed the worse half: if the new windows are the shorter ones, rows are missing and no notice tells of them.

**Cause.** The watermark can jump past a handover and a later window too, as at the end of a hold. The handover is then backdated, so those windows are the replacement's. But the rows of that tick were still told by the old definition,
which judged them by its own windows. In the seed, two rows were too late for a window of 200 ms, and counted in the replacement's window of 1 s.

**Fix.** In that case the handover is dated 1 ms earlier, at the rows' `accepted_at` (`Succession.handoverTime`), so the replacement tells of them. The old definition's last window had closed by then. It applies from level 8.

| Rejected | Why |
|---|---|
| Wait for the next time that the windows meet | That can be a month away |
| Give twins an end of their own | Folds, shards and checkpoints would all need it |

**Cost.** None.

**Tests.** `HandoverTickTest` counted or told 999 and 1,001 of 1,000 rows without the fix. The seed runs unmarked again.

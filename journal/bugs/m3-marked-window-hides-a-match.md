# M3: a marked window can hide a later match, which has no line

**Found by** a model fixing [how marks pass through operators](a3-marks-stop-at-operators.md).

**How it shows.** A pattern reads an `INCREASE`. A counter wraps, so the row that would have begun a match is NULL. The pattern gives a `lost` line for that window, and nothing for the later one that would have had the match.
The marked first NULL of a new `LAG` does the same, as seed 9 of `DoubtPropertyTest` showed while it still generated that. Likewise a new pattern lacks the matches that earlier rows began, and a count of its matches is short with no mark.

**Cause.** A mark says nothing of keys, and one that comes from the data has no notice to say `onward`. The pattern tells of the matches that it had begun, and cannot know of one that never began.

**Fix.** From level 8, the sequencer records each such mark on a derived stream that a pattern or a session reads, as it does a source's loss. Their subscribers, and those above, get a `lost` notice with `onward`. `run` says the same in a note.
The doubt about a start is shown by [marks that hold no alarm back](m4-alarm-holds-back-for-new-sessions.md), for one `WITHIN`. A window whose joined table is in doubt now has a line even if it has no rows, so it gives that notice too.

| Option | Why not |
|---|---|
| Marks and `lost` lines for the whole `WITHIN` | This was tried first. Each alarm above held back for as long, which may be a day, and a pattern with no `WITHIN` has no such bound |
| A notice for a start too | Every new `SESSION` or pattern on a live stream would report a loss on a healthy cluster, and page through its sinks |

**What no mark can say.** A match of a pattern with no `WITHIN` may have begun at any time before its query, and end at any time after. Only marks that never end would cover it. Such a query and its readers equal the serial run from its `starts_at`, as promised.

**Cost.** A counter's fall under a pattern or a session gives a notice, which later subscribers get too. The view keeps up to 256 stretches for each such stream.

**Tests.** `WhereFeaturesMeetTest.aMatchWhoseFirstRowWasInDoubtIsToldOf` and the one after it. `DoubtPropertyTest` generates both cases.

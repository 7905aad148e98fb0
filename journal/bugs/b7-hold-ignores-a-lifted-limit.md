# B7: a hold ignores a limit that was lifted

**Found by** a model that tried 0.5.0 as a grid's analyst would.

**How it shows.** An alarm says `kw > hi FOR 3 SECONDS`, with `hi` from a table. A reading of 150 comes, and `hi` is then lifted from 100 to 200. The key is raised against 100. Had the limit been in the statement, and replaced, it would not be.

**Cause.** The fold joins each record once, and the hold keeps that row. The shard followed tables only for the keys that they take out.

**Fix.** From level 9 the shard also follows the tables of a reading's values. At each change, `JoinedLimits` joins the readings of the keys on hold again, and those that differ are judged as after a replacement.
That takes work for each key on hold, and none for a record.

| Question | Choice | Why |
|---|---|---|
| The join is on a column that the alarm neither reads nor has in its key | The planner adds that column to the reading, with or without `FOR` | A replacement may add a `FOR`, and must read the same rows. An alarm that was planned before level 9 lacks the column, and keeps its limit until it is created again. `upgrade status` names it if it has a hold |
| A hold on measured time was over before the change, and waits only for the watermark | It is left alone | The condition did last that long. To break it would make the raise depend on the watermark's delay |
| A limit is lowered under a quiet key's last reading, or lifted over a raised key's | The key waits for its next reading | It keeps no reading. To keep one would cost memory for every key, and a replacement does not do so either |

An alarm on rows of results, such as those of a `LAG`, joins a hold again only in the window that ends it. Its rows are joined as of a time that can be before its last window's close, so to look only after a change
would need more state, or a replica that had restarted would differ.

An alarm on windows needs none of this, since its hold ends only at a window, whose rows were joined as they came.

**Found afterwards,** by a model that did not write the fix.

- `run` raised such a hold against the lifted limit, where a cluster did not. Its clock for a derived stream stood still between rows, so the hold's last window saw the tables as of the last row.
  Moving that clock to the end of each jump would have missed a raise whose limit was lifted just after it. So `run` now stops at each change of a followed table.
- Two cases stay open, with marked tests. A limit that is lifted and put back within the hold breaks one on records, and not one over rows. And an aggregate, as in `AVG(v) > MAX(hi)`, keeps no row to join again.

**Tests.** `JoinedAlarmTest.aHoldIsJudgedAgainWhenItsLimitChanges` and the three after it, and `LiftedLimitsTest`.

**Both were closed later.** An alarm over rows now wakes at each window while it has a hold, and joins its holds again if a table has changed since the last close. It needs no saved state after all: each new reading is also
joined again as of its own close, so a replica that restarts, and looks at all of them, finds nothing that the others had not. That costs one more lookup for each key on hold that has a row in the window.

A hold on an aggregate of a table's column is refused. Its 200 ms can have rows with several join keys, so there is no one row to join again. Release 0.5.0 never raised it, unless a key had a row in every 200 ms.

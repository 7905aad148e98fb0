# Windows over an alarm or a filtering subquery went by arrival

**How it showed.** A meter sagged three times, minutes apart, and its collector sent the readings together. An alarm on "three raises in 10 s" over the first alarm raised. `run` on the same rows did not, since there rows arrive at their stamps.

**Cause.** An alert and an alarm on records have a window for each millisecond of arrival. A window over them could only name `window_end`, and nothing said what that was.

**Fix.** A subquery that only filters a stream is merged into its reader (`MergedSubquery`), which then is the same plan as one written on the stream. Every other window over rows with a measured time (`OwnTime`)
is refused, unless it names `accepted_at`. That gives the old plan, so a user who wants arrival loses nothing. Stored plans do not change.

Two more of the kind turned up. `LAG` over a filtering subquery could be ordered only by arrival, and now follows the same rules. And `FOR` in an alarm over such rows never raised, since the next empty
millisecond broke its hold. Over a subquery that alarm is now merged, and otherwise it is refused.

| Option | Why not |
|---|---|
| Stamp an alarm's rows by `at` in the derived stream | Its watermark would have to follow the stream's, with all its holds and marks. And `at` can be behind that watermark, after a shortened hold, a backdated one or a `CLEAR`, so some changes would be late for no fault of the data |
| Merge a named query too | Its reader would no longer stop, or be dropped, with it |
| Merge every filtering subquery | A reader that names `window_end` needs the windows, and all others would only change their plans |
| Merge every alarm over such a subquery | With no watermark and no `FOR` nothing was wrong, and its `at` and reported row would change. Seed 215 showed that |
| A notice at `CREATE` | The windows would still be wrong |

**Cost.** A `CREATE` that 0.3.0 took may now be refused, or go by stamps. Repeating it for a running query changes nothing, with or without `OR REPLACE`, so a script that is run at each deployment still works.

**Tests.** `OwnTimeSqlTest` compares each merged plan with the direct one. `QueriesOverQueriesTest` has both outcomes on a cluster.

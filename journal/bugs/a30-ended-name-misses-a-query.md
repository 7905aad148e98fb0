# A30: an ended name missed a whole query, and got no 410

**Found by** a model reading the code. The model that fixed it found the other cases.

**How it showed.** A subscriber has read a name to its end, and resumes with `"ended": true`. Meanwhile the name has had another query, which has expired too. That is due a 410.

| Case | It got | Cause |
|---|---|---|
| The name is quoted and has capitals, and the catalog has forgotten its lives | No warning | The check had its own copy of `Name.find`'s rule, and fell back to lower case if it remembered no life |
| An older query had the same spelling in quotes | No warning | That copy then looked only at the quoted name |
| The forgotten query was on measured time, and its windows ended before the cursor's `notices_after` | No warning | A window's end was compared with a time of the log |
| It missed nothing, but its query had replaced another with a backfill | A needless 410 | Lives were still [ordered by time](a1-lives-told-apart-by-time.md) here |

**Fix.** `Name.foundBy` gives the names that a text may mean, for every look-up. The check goes by the one that had the cursor's life, or else by all of them, and asks `Lives` what came after.

**Cost.** A cursor whose life is forgotten can get 410 for a query whose name differs only in case. So can one whose query expired while no replica could say where its last window ended.

**Tests.** `EndedNamesTest` has each case. The first three were seen to fail before the fix.

# B21: while one alarm backfilled, the console listed no other's keys

**Found by** a model trying the console in Chromium.

**Cause.** The page follows all alarms in one subscription that begins with what is raised. A backfilling alarm cannot say that yet, so the whole request got 503.

**Fix.** The page leaves out the alarms that are far behind, names them as catching up, and reads again when that set changes. The overview lists those, but only 100. When its list is full, the page goes by `backfilling` in `SHOW ALARMS`.

| Option | Why not |
|---|---|
| Let the node answer for the others | `progress` waits for the slowest query, and the page needs it to know that a reading is whole and fresh |
| A second subscription for those that backfill | It would get 503 until the last had caught up, and a browser has only six connections for all its tabs |
| Go by `backfilling` alone | It stays true until the alarm has saved its state, so a short backfill would hide raises for some 10 s |
| List every backfill in the overview | One request can begin 10,000, and each tab asks every second |

**Tests.** `backfills.test.js`.

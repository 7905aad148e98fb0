# After a suspend, every row was late for 5 minutes

**How it showed.** All clocks stepped forward by 70 s, the producers' too. The cluster doubts a step for 5 minutes, so every rightly stamped row was past `max_ahead`. Of 301 short windows
228 had no mark, and a sag raised nothing.

**Cause.** Marks were made only while the cluster's time was ahead of the clocks, and not while it was behind.

**Fix.** While the voters' clocks show a later time than the cluster's, the leader looks at each request's median stamp (`StepWitness`). One that agrees with the clocks, and is too far ahead
of the cluster, marks its stream. If no request has kept the old time for 2 s, the step is believed. The jump then marks the windows of the rows that were late meanwhile.

Under a watermark that follows the data, any row that only the doubt makes late is such a witness. At first it had to be within 5 s of the clocks' watermark, so data that is always 20 s old was late for 5 minutes, with notices but no mark.

| Rejected | Why |
|---|---|
| Believing a step of any length so | On one machine the producers share a wrong clock. Undoing a step of two days marks every window for four, while the doubt costs 5 minutes of marked results. The limit is an hour |
| Raising `max_ahead` during the doubt | Replacing a query and marking a loss both rely on no row being further ahead |
| Refusing such rows with 503 | A clock fault must not stop ingest |
| The kernel's count of suspended time | It misses a virtual machine that was paused |
| Jumping in the tick of the first such request | Its batch would miss its deadline and get 503, and one producer would be the only witness |

**Test.** `SuspendTest`.

# E63: the console's SQL page hid the notices of a `SELECT`

**Found by** an independent tester of the clients. After a stall of 30 s, a sum over windows was shown with no word that 28 s of them were missing. `POST /v1/sql` gave the notice.

**Cause.** Only answers without columns had their notice drawn.

**Fix.** It stands above the rows.

**Test.** "the editor says that a name was dropped, beside the rows of a SELECT" in `names.test.js` fails without the fix. It cost nothing.

# B4: an edit under an unchanged alarm kept it from clearing

**How it showed.** `GeneratedRulesTest`, seed 1, once alarms that can never clear were refused. `apply` raised a filter in a query, so that it hid every row that could clear the alarm above. The edit was accepted, though an empty cluster refused the same files.

**Cause.** `apply` compiled only the rules whose texts had changed.

**Fix.** It also compiles, as a trial, the unchanged rules above a changed one, and refuses if any is now faulty. To excuse that refusal in the test would have left the alarm raised for good.

**What is left.** A `CREATE OR REPLACE` of the query alone has no other rule's text at hand, and `apply` passes over a reader that asks for a backfill, since its trial would meet a real backfill's limits. Both are accepted, and `status` then names the alarm as outdated.

**Test.** `RulesAsCodeTest.anEditThatKeepsAnUnchangedAlarmFromClearingIsRefused`.

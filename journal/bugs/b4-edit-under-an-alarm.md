# B4: an edit under an unchanged alarm kept it from clearing

**How it showed.** `GeneratedRulesTest`, seed 1, once alarms that can never clear were refused. `apply` raised a filter in a query, so that it hid every row that could clear the alarm above. The edit was accepted, though an empty cluster refused the same files.

**Cause.** `apply` compiled only the rules whose texts had changed.

**Fix.** It also compiles, as a trial, the unchanged rules above a changed one, and refuses if any is now faulty. To excuse that refusal in the test would have left the alarm raised for good.

**One trial.** That made three trials which could compile the same rules: for replacements, for unchanged readers and for sinks. There is now one, of the pending rules and all above them, which is made again only when
another rule must start afresh. It leaves backfills out. A request that replaces one rule and creates many now compiles the new ones twice, as one with a sink already did.

**What is left.** A `CREATE OR REPLACE` of the query alone has no other rule's text at hand. It is accepted, and `status` then names the alarm as outdated. The sequencer could ask `AlarmFit` of each stored alarm above it, with the traits of the new plan.
That was not built, and `andSoIsTheSameEditInAStatementOfItsOwn` is marked.

**Test.** `RulesAsCodeTest.anEditThatKeepsAnUnchangedAlarmFromClearingIsRefused`.

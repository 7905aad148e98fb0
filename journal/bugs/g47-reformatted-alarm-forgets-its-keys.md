# G47: an alarm that had been reformatted forgot its keys at its next edit

**Found by** a model testing `apply` (`t6-reformatted-alarm-forgets-keys-at-next-edit.py`).

**How it showed.** A formatter turned `avg(v)` into `AVG(v)`, which is no change. The next new threshold started the alarm afresh.

**Cause.** A column with no alias is named by its expression's text, and a replacement must give the same names.

**Fix.** In a replacement, such a column keeps the running alarm's name if only layout or case differs. So does a subquery's, which the first fix missed. Subscribers so keep the field that they read. An alias still counts as it is written.

**Test.** `RulesAsCodeTest.anAlarmThatWasReformattedKeepsItsKeysAtItsNextEdit`.

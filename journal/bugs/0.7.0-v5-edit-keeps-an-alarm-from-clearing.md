# V5: an edit of a query keeps the alarm over it from clearing (open, XV5)

**Found by** a model using the product for a week's work.

**How it shows.** A query gains `WHERE voltage < 207`. The alarm over it raises, and never clears. `CREATE` would have refused that alarm, but the edit is taken with no word.

**Design.** One check for `CREATE`, `CREATE OR REPLACE` and `apply`, run on each reader of a query that is replaced. Nothing has been tried.

**Test.** A marked case of `AlarmFormsTest`.

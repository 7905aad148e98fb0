# V4: a countdown ignores a table that is joined in its subquery (open, XV4)

**Found by** a model using the product for a week's work.

**How it shows.** A limit is lifted in mid-countdown, and the key raises against the old one. With the join outside the subquery it does not.

**Cause, as read.** The subquery's rows carry the limit as a plain value, so the countdown has no table to read again.

**Design.** Move the join out where that means the same, and otherwise refuse the alarm and name that form. Nothing has been tried.

**Test.** A marked case of `AlarmFormsTest`.

# B7: an edit resolves a live outage for good

**Seen** with a real Alertmanager. A dead meter was raised by a silence alarm, whose `WHERE` was then edited to leave out another meter. `apply` exited 0 and printed "starts afresh". The new alarm had never heard of the dead meter, so its alert was resolved and could not fire again.

**Cause.** `apply` dropped and created whatever it could not replace. It refused only two such cases, a new retention and a widened `*`.

**Fix.** One check follows all the others. Whatever starts afresh and is an alarm, a pattern or a `DISTINCT ON`, or has one as a subquery, must be named in `--afresh`. That covers a rule that was edited, one that reads an edited query, and one that had stopped.
A stopped alarm has no keys left, but its sink keeps its alerts firing, and starting it again resolves them. So unchanged files do not start it again unasked either.

**Other paths.** `CREATE OR REPLACE` already refuses all of these, except for a query that has stopped, where starting it again is what that statement is for. `DROP` and `--prune` say what they do.

| Other way | Why not |
|---|---|
| Carry the keys over | After another `PER` or source they have no meaning, and the rows that a new `WHERE` would have to judge are gone |
| Refuse only if some key is raised | A key on hold, or one that is about to fall silent, is lost too. A dry run would also stop foretelling the real one |
| Only `DROP` first | That takes two requests, and the alarm is blind between them |

**Test.** `RulesAsCodeTest.nothingForgetsItsKeysUnlessTheRequestNamesIt`.

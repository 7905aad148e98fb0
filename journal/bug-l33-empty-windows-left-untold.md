# L33: empty windows of a lost stretch had no `lost` line

**Found by** the independent promise check on five nodes (seed 8842206). After all nodes were killed and one disk emptied, subscribers of nine queries got two marked windows, and no line for the empty one between them.
A later reading had that line. No row or value differed.

**Cause.** The empty windows of a lost stretch are told together when its last window ends. If that last window had a result, the notice was taken as given, and those before it were forgotten.
The [fix that parts such a line](bug-l32-lost-line-covers-a-result.md) covered every window but the last.

**Fix, in part.** The last window parts the line too, from the fifth edition. Where windows share a start, as in `CUMULATE`, it still does not: see L32.

**Test.** `JoinedLossesTest` fails without the fix. A first test, with a second loss during the marks of the first, passed: the two losses were a wrong guess, and its rows never fell in the stretch's last window.

**Still open.** That fix did not close what the check saw: the same seed then missed one line, where it had missed nine. In both runs a later reading had the line, which the cause above cannot explain.
By reading, a parted line is made only when the next result closes, but is listed under its own, earlier end. A live subscriber that has passed that place would drop it. To try: tell the line in the step that closes its last window,
or list it at the result's place.

No test shows this yet. A simulated subscriber that resumed during the restart got every line, with nodes slowed by 2 to 40 ms a task. With slower ones it got no lines at all.

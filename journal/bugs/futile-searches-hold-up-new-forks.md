# Searches that could find nothing held up new forks

**How it showed.** In simulator seed 5000003 at c70c61ae, a fork that was born while one node was paused took 4 s to catch up. For the first 2 s it did not run at all.

**Cause.** Five forks had been born 20 ms earlier, each 4 s behind. A replica that is 3 s behind looked for a later checkpoint, but a fork jumps only to one that is 20 s ahead of it.
So these five asked for a time that had not come. The paused node was not yet down, so each search waited out its 2 s, and together they held all the room for copies.

**Fix.** A running replica searches only if the time that it would ask for has passed.

**Test.** That seed, in `SimulationTest`. It passes at c70c61ae with this change alone.

**What is left.** A fork that is over 20 s behind can still hold its room for 2 s, if it asks a node that is silent and not yet down.

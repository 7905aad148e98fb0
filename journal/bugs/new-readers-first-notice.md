# The outside check refused a new reader's first notice

**The judge was wrong,** as far as can be told without that run's history, which was not kept.

**How it showed.** On seed 907713, with overloaded cores, a new reader's first `late` notice counted 1,780 rows. The judge wanted 311. The input's notice for the second before had 1,477, all of them in closed windows.

**The first guess** was that rows of closed windows should not count at all. But a reader that joins a derived stream which is behind gives the windows that are still on their way up, and those lack the rows.

**Cause.** The judge let the first notice add whole earlier seconds, and 311 and 1,477 make 1,788. That seed's watermark has a delay of 600 ms, so the input keeps a count for each 200 ms. The reader adds only the steps that reach its own windows, and a step of 8 rows that did not would give 1,780.
`EarlierRowsTest.norOfThoseInAnotherStepOfTheSameSecond` shows that the product does so.

**Fix.** The judge adds just the earlier steps that reach past one point, with the same bound on that point as before. `plant.py` has an error for it.

**Why the count is not exact to the row.** A step keeps only a count and the least and greatest stamp. To keep each late row's stamp would let a late backlog fill the disks with notices.

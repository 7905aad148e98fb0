# T1: the console's test of a look back failed on a busy machine

**Found by** CI, which refused a commit for it.

**How it showed.** "A query that has been created again shows none for its look back" saw a `lost` notice for the window that was open at the `DROP`.

**Cause.** The test ran beside three others that were opening pages, which could stall the node and so begin a hold. Since [A35's fix](a35-drop-in-a-hold-loses-windows.md), a `DROP` in a hold
tells of the open windows, as the manual says. Pausing the node for 0.8 s before the `DROP` gives the very text that CI saw, and the stream then lists a hold.

**Wrong guess.** A37's fix was blamed, because the failures began with its commit. The machine had only become busier, and CI then failed without that fix.

**Fix.** The test was wrong to demand no notice after a stall. It now runs by itself and asks the stream for its holds. With none it demands no notice, and otherwise it allows only that one.
It also waits for a row that only the look back can bring.

**Not done.** The notice is needless if the hold kept no window open. The view does not know where a watermark on the data would have been, so to leave it out could hide a loss.

**Cost.** None.

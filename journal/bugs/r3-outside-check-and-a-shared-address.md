# R3: the outside check found a `lost` line with no cause

**Found by** the outside check, on five nodes with seed 77, on a machine with a load of about 100.

**How it showed.** Windows on measured time were marked until 14 s after the last fault. The judge allows 10 s, unless it knows of a producer that is awaited.

**Cause.** A request with no id landed 2.9 s late after all nodes were killed, and its sender got no reply. Its address was then taken for several producers'. Stalls came less than 15 s apart for the next 70 s, and each began the wait again, as `status` showed.

**Verdict.** The marks may be needed, since any of that address's producers can be behind after any stall. The manual did not say that silence counts only after the last one, and the judge did not know it. Both now do.

**A wrong guess.** We first suspected a producer that ended just as the last node became ready. But one producer had been awaited since the outage.

**Test.** The kept history passes the changed judge, which has a new plant: a `lost` line after every wait has ended.

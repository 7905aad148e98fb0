# Large bodies of line protocol ended a node with a small heap

**Found by** a model testing the fix of [F8](0.7.0-f8-compact-requests-end-every-node.md). 0.6.0 has it too.

**How it showed.** Bodies of 15 MB, each with 600,000 short points, ran a node of 256 MiB out of heap.

**Cause.** Reading a body makes about 150 bytes for each line before any row reaches admission, and only the body itself was charged.

**Fix.** The lines are counted first, and charged to the `bodies` share until the reply. So a large body is read alone, and others get 429. One whose lines need over a fifth of the heap gets 413.
To read such a body in parts was also considered. The lines of one point must be found together, and a body with bad points that have nowhere to go must be refused whole.

**Test.** `LinesBudgetTest`.

**Cost.** A heap of 512 MiB takes 715,000 lines in one body, and about 30 bodies of 5,000 lines at once.

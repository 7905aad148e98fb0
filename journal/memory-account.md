# One account for a node's heap

## The problem

Thirteen queues and caches each took a fraction of the heap, chosen when each was written. Added up they came to 1.78 heaps, before
window state, the catalog and 56 inboxes, which had no share at all. Nothing failed on the storm, since no two fill together there.
An outage that tripped 300 alerts filled four of them at once, and every node ran out of 8 GiB.

## Options

| Option | For | Against |
|---|---|---|
| One pool that all draw on, first come first served | No byte idles | A flood of request bodies can starve the folds that would clear it. That is a deadlock, and avoiding it needs priorities among the takers |
| Watch the collector, and shed load when the heap is nearly full | Sees everything, estimates nothing | Says nothing of who is to blame, differs between replicas, and cannot run in the simulator |
| **A fixed share for each kind of work in flight, and one pool for state** | Each stage always has room to drain into. The sum is checked by a test | A busy stage cannot borrow from an idle one |

Work in flight is bounded by time in any case: a queue that holds more than a few hundred milliseconds of work is already too
late. So small fixed shares cost nothing there. State is different. A user with no tables should have their room for windows, so tables,
the catalog and windows share 40%. Tables and the catalog are each capped at 25%, which keeps the limit that tables had, and leaves
windows at least some room beside either.

An empty share takes one piece of any size. Otherwise the largest legal request could never run on a small node. That is why
the shares stop at 80%.

## A wrong first step

We first sized every share by the memory that a node plans on. A node of the small profile plans on 64 MiB and may grow to 768, and
its catalog's share came to less than the storm's queries. Queues fill whatever they are given, so they follow the plan. State
cannot choose its size, so it follows the real heap.

## CPU

Background queues took turns task by task, so one whose tasks took 200 ms got 200 times the share of one whose tasks took 1 ms.
`FairScheduler` orders them by the CPU time that they have had. A queue that was idle starts level with the others, or it could save up
for hours and then take every thread.

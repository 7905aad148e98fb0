# Subscribers that catch up

## The problem

Three one-core nodes with 40,000 queries and 600 subscribers were a few seconds late at a cold start, and had not recovered 50 s later. They took 200,000 of 8M records a second, while each answered 1,000 reads of stored results a second.
We traced every read, cancellation and detachment on one such node, with 20,000 queries and 200 subscribers.

| What happened | Why | Change |
|---|---|---|
| Results waited over 500 ms for the HTTP thread | Writing had half a millisecond, and then went behind all the requests and acks again | A turn of writing lasts as long as it waited |
| Every subscription was taken off its feeds, and got no more progress lines | Lines that had not left in 500 ms meant a slow subscriber, though no socket was full | It counts only if the socket was full, or memory is at stake |
| The clients then subscribed again, and two reads in three brought no page to anybody | The reads of closed subscriptions stayed in line | They are left out |
| Reads that had waited for their turn ended their subscriptions | They had only 500 ms left | Each has its 2 s. A node that is cut off still ends its subscriptions through its feeds |
| Pages had 1 KiB | A first allowance of 4 KiB was divided among 24 shards | It is a 1,024th of the share, up to 256 KiB |
| Folds waited 2.3 s for their thread, which had 6% of the core | It ran at nice 5 beside three busy threads | On one core it has the usual priority. The longest wait was then 0.45 s |

All but the larger pages were tried together, in one run with a profiler: records that got in rose from 0.9M to 1.5M a second, and
reads fell to 190 a second. That node was still too small for its load.

## A wrong guess

We first thought that a leg could chase its feed for ever, where a read takes longer than a tick. So we had it keep the live windows that pass during a read. That did nothing for the collapse, and no simulated link made a leg
chase without it: a page and the spans before it come down one connection in order, and a replica that is slower than the others is soon passed over. It was taken out again.

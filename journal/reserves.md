# Reserves: 1,000 nodes on one box

Reserves are gone. They let the test bed pass with 16 nodes at work, at the price of a second heartbeat, a second way in and a control loop. A working node with no role
now costs about 0.035 of a core: see `large-clusters.md`. They last ran in release 0.1.0.

1,000 processes started, but held no rate with 40,000 queries. To see why, I ran 200 on 18 busy cores at 200,000 records/s. The p99 was
12 s, and a node took 119 MB. 188 of the 200 folded records, and even a node with no role used 0.07 cores and heard from 115 peers. At
that price 1,000 nodes need 70 cores, for work that one core can do.

Every node decoded every query and every tick, wrote the ticks to disk and audited them. Routing then spread folds so widely that
each node built the graph and compiled the same code.

## Options

| Option | Verdict |
|---|---|
| Keep queries encoded until they are needed | The earlier plan. Not built: every node would still receive and store them, and read each batch of each tick |
| A second, filtered stream of ticks for idle nodes | Not built: each new kind of change would have to say which stream it belongs in |
| Splice an idle node's sockets to a working node | Not built. It needs no waking, but it would hide the client from the audit record, and serve only HTTP |
| **A standing that is not active** | Placement, staffing, roles and routing already pass over such members. To the node itself, dozing is like being cut off, which was already tested |

On the same 18 cores, 200 nodes with 182 in reserve had a p99 of 313 ms, and took 57 MB each and 7 cores in all, not 17.

This departs from "every machine holds a copy of the plans", so it is the default only where nodes outnumber cores.

## Waking together

With 300 nodes, all five voters ran out of memory as the subscriptions opened. I first blamed the history, which each woken node
fetched from the voters. It did, and no longer does, but they still died. A class histogram showed 740 MB of byte arrays. Three things
fed each other:

- A waking node asked the seeds for the view, and the seeds are the voters. It now asks its own contact.
- Each asker was sent its own copy, and a link always accepts one frame, whatever its size. Askers now share a frame.
- A subscription that waited over a second moved to a random node, and so woke another. A client's stand-ins are now among its 32 homes.

I changed all three at once.

## How many should work, and in what JVM

1,000 nodes on an idle 32-core box, with three runs of each, taken in turn:

| Working nodes | p99 cold at 200,000/s, ms | Passed | Best 5 s of the ramp | MB a node |
|---|---|---|---|---|
| 32, with the serial collector and only the quick compiler (fa38ea8) | 340, 312, 275 | 1 of 3 | No rate held | 41 to 42 |
| **16, with G1 and both compilers** (e9449c2) | 182, 188, 158 | 3 of 3 | 4.8M, 5.2M and 5.2M/s | 54 to 55 |

On a busy box, the small JVMs' full collections took about 175 ms. The reserves now use more CPU than the working nodes: about 6 cores,
against 5. I have not profiled them.

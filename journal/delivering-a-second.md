# What delivering results costs

## The problem

Storing and delivering the storm's results took 0.45 of a core, which looked like 3 µs a row. A profile showed that rows have little to do with it. They were already passed on as bytes. The cost goes with writes: 6,000 progress lines a second,
about 1,700 writes of alerts and short windows, and 3,000 for the whole second, since each of 600 subscribers has queries in all eight shards. A write takes 17 µs in the kernel, so the progress that the contract asks for sets a floor of 0.1 core.

## What changed

| Change | Gain by itself |
|---|---|
| A second's windows wait for the other shards', for 10 ms at most (`Gathering`) | Switched from second to second in one run: 3,040 writes fell to 1,250. The last was written at 68 ms and not 73 at 8M records a second, and at 109 and not 116 at 20M |
| A chunk is framed in one buffer, a write skips the connection's account, and legs and sources are looked at only when they may have changed | These were a tenth of delivery's samples, and have left the top of the profile. The total could not be told from the noise |
| A stored chunk is made by sorting its windows, and not with a buffer for each query | None that we could measure. It is less code |
| The client stays for up to 1 s with a node that answers its other requests | Not measured |

Delivery now takes 0.28 of a core in the storm's calm on a quiet machine. We have no figure from that machine for the start. On the shared one it is still 0.3 to 0.5.

## What was left

- **Two feeds for each shard.** The second costs about 0.01 core by the profile, and makes the loss of a replica free.
- **Lateness still makes work.** On a host that starved the nodes, windows closed 2.4 s late at p99 but were decoded 15 s late, and delivery took 1.25 cores. After a node's death it takes about 0.5. Subscribers that resume are the likely cause:
  each reads stored pages for every shard, and starts with an allowance of 4 KiB. That was not profiled.

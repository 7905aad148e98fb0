# The storm beside 0.3.0, after the work on cold starts and bursts

Commits 29dc2e93 and e22e8af1 ran alternately, with three nodes on 8 of 32 cores, 20 s of calm and 20 s of storm. Delays are p99s in ms.

| Records a second | Release | The storm's worst 5 s | Alerts | Acks | The calm's worst 5 s | Cores |
|---|---|---|---|---|---|---|
| 2 million | 0.3.0 | 113, 118, 121 | 68, 74, 78 | 37, 38, 40 | 279, 359, 363 | 3.8, 3.9, 3.9 |
| | **0.4.0** | **109, 98, 149** | 47, 44, 76 | 31, 28, 54 | 190, 142, 199 | 3.3, 3.1, 3.8 |
| 20 million | 0.3.0 | 3,423; 4,575; 351 | 2,995; 3,791; 309 | 315, 639, 94 | 1,455; 731; 425 | 7.3, 7.7, 6.9 |
| | **0.4.0** | **239, 155, 208** | 188, 106, 132 | 81, 51, 61 | 157, 236, 248 | 6.5, 6.0, 6.2 |

The later commit's seeds were 669201, 743420 and 473158 at 2 million, and 696775, 713052 and 603347 at 20. Its cores waited for the host for 13, 1 and 60 s, which is also the order of its figures at 2 million.
It passed five times of six, where f61eb66f had passed none. Seed 696775 failed because the lag grew by 75 ms.

## What is missed

At 2 million the aims are 80 ms, 40 ms for alerts and 2.2 cores. Commit f61eb66f had 88 to 119, 46 to 50 and 3.1. So [the changes to the burst](../spare-replicas.md#when-spares-take-their-turns) **showed no gain at that rate**.
The same holds for two more that were never timed apart: a second's windows wait for as long as shards keep arriving, and a feed fetches 32 windows' subscriptions side by side.

The profile is flat. Of 3.8 cores under a profiler, sending to sockets took 0.49, syncs and writes 0.22, and no other method over 0.08. The light load took 1.49 cores against an aim of 0.4, as before.

## On a shared machine

| Rate | One run each |
|---|---|
| 20M/s | 249 ms before these changes, and 519 after, on the same 5.8 to 5.9 cores. Other work shared the disk, and we did not trace the second |
| 28M/s, 36M/s | 2.9 s, on full cores. Folding took 2.3 and the collector 0.5 to 0.7, with a heap that stayed at 1,600 MB. Once late, the nodes passed 1,000 to 1,500 requests a second to each other |
| 30M/s | 150 to 260 ms for nine seconds. Then copies took 100 ms where they had taken 11, and it fell 7 s behind |

Capping the cache of ticked batches at 4 MiB came between the run at 36M/s and the others. Young pauses had a median of 17 ms before it, and 10 and 15 after, at lower rates.

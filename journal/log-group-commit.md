# How long a request waits for its batch

## Problem

The goal is 30 million records a second on three nodes, in tens of thousands of requests. Each batch costs three disk writes,
four messages and an entry in a tick that every node reads, so a batch cannot be one request. But any wait for company is part
of the result delay.

## Options

A node sends its open batches at once if it has been quiet, and otherwise a fixed gap after the last round. A holder has one sync
under way at a time, and the copies that arrive meanwhile share the next. The gap was measured with the log alone: three nodes in
one JVM on three cores, a real (virtual) disk, frames copied in memory, and a stub sequencer. The load was 40,000 binary requests
a second of 750 records, 210 MB/s before copying. Each figure is one run of 5 s after 3 s of warm-up, on a machine that was busy
with other work, so the p99 column is rough.

| Gap | Refused | Request to submission, p50 / p99 | Batches a second, a node | Syncs a second, a node | Cores in all |
|---|---|---|---|---|---|
| 0 ms | 3.7% | 107 / 634 ms | 2,226 | 108 | 2.74 |
| 2 ms | none | 4.3 / 308 ms | 406 | 612 | 2.22 |
| 6 ms | none | 7.5 / 52 ms | 154 | 327 | 1.88 |
| 12 ms | none | 10.7 / 110 ms | 86 | 217 | 1.67 |

The cores include the load generator. A node's loop used 0.12 of a core at 6 ms.

## Decision

6 ms, rising with the cluster to 25 ms. It was chosen beforehand to give 100 to 200 batches a second, and the runs gave no
reason to move it: 2 ms saves 3 ms of median delay for 2.6 times the batches, and 12 ms saves a tenth of the CPU. Sharing syncs
is not enough by itself, as the run with no gap shows. The rise with cluster size was not measured.

A batch is durable at two syncs out of three, so one slow disk delays nothing. After 100 ms another neighbour is asked as well.

## Corrected on rereading

- A holder at first wrote every copy that it was sent. An entry node resends when a holder is slow, so this would have made a
  slow disk slower. A holder now ignores a copy that it is already writing.
- The disk reserve was at first up to 1 GiB whatever the disk, which would have refused all records on a small volume.

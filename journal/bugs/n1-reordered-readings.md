# N1: an alarm skipped a reading that was on time, and said nothing

**How it showed.** Twenty meters sent in order through the default Java producer, and 1 to 8 of 3,000 sags raised nothing, on a busy machine with no fault.

**Causes.** An alarm on measured time judges a reading at once, and skips one that is older than its key's newest. And the producer kept 64 requests in flight unless the
watermark followed the data, so it made such readings itself.

**Fix.** The producer kept one request in flight on any stream with a watermark, and now [names each request's predecessor](../ordered-pipelining.md) in place of that. From the seventh edition, a skipped reading that could have mattered gives a `lost` line, or marks
the changes of its result. `LAG`, `SESSION` and counters were never affected, since they read windows that the watermark has closed, in order of time.

A first rule told only of a reading that disagrees with its key's present state. That misses a recovery that belongs inside a sag which is already over: the key is quiet, the reading
agrees, and yet the raise that was delivered is false. So `KeyChanges` keeps the stamp of each key's last change until the watermark passes it, and an older reading is told too. A silence
alarm uses the same for the end of a silence, and for a key's first record.

| Option | Why not |
|---|---|
| Hold readings until the watermark passes them | Exact, but every raise would wait for the whole delay, often minutes. An alarm on windows does this for those who want it |
| Keep a key's readings, and judge them again | A delivered change is final, so the result would still be a mark |
| Tell of every skipped reading | Two collectors with healthy meters would give a line at every tick |
| Keep every change of a key, to spare a normal reading from just before a sag | A flapping key would take memory without bound |
| One request in flight on streams with no watermark too | Their throughput would fall as below. `withMaxInFlight(1)` gives order there |

**Cost.** One producer, three nodes and the client on three shared cores, rows of three columns, runs of 2 s. A round trip took about 25 ms.

| Rows a second | 64 in flight | One |
|---|---|---|
| `append`, batches of 8,192 rows | 12,300,000 | 313,000 |
| `append`, batches of 1 MiB | 13,800,000 | 1,480,000 |
| `send` of 10,000 rows of CSV | 4,580,000 | 400,000 |
| `send` of 100 rows | 253,000 | 4,000 |

So with one in flight, a batch now fills to 1 MiB by default.

**Tests.** `ProducerTest` and `SkippedReadingsTest`. The second also reorders random readings, and requires a run with no mark to equal the sorted one.

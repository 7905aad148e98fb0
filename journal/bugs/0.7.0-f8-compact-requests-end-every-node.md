# F8: six compact requests ended all three nodes

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** Six producers each sent 8 million rows in 1 MB to a stream with a watermark, and retried on the next node. Every node ran out of its heap of 512 MiB.

**Cause.** Each parser made two arrays of the request's stamps, 16 bytes a row, before any of it was charged. Admission counts only a body's bytes.

**Fix.**

1. `Stamps` keeps its array only if that is at most four times the encoded rows, which admission has bounded. Otherwise it decodes the column again, a block at a time, for each question.
2. Stamps that lie within a minute are summarised in one pass, with no copy.
3. Others must be sorted. That is weighed first, at 16 bytes a row and 100 for each run, since rows that each jump past `max_jump` make an object each. Each parser may take its part of the `ingest` share.
   A request that needs more waits for one parser, which may take a fifth of the heap. Past that it gets 413, and `ingest` sends smaller ones. If Java has no such room free, it gets 429.

| Also considered | Against it |
|---|---|
| Charge 16 bytes a row at admission | The share is 4% of the heap, so a request of 8 million rows would be refused on any heap under 3 GiB, though it needs no array at all |
| Never keep the array | Every acknowledgement would decode its rows again on the loop |
| Summarise a sample of a large request | The summary also says where its stray stamps are, and a sample would miss them |

**Tests.** `CompactRequestsTest`, on a heap of 160 MiB.

**Cost.** A request whose rows take under 2 bytes each is decoded up to four times. On a heap of 512 MiB, one request may have 6.7 million rows of history, and not 8.4.

# Stored results are sorted by query, and filed by retention

**Problem.** A shard holds 24 hours of results of thousands of queries. A typical subscriber wants a handful of them, and should
not read the rest. Retention is per query, a 410 must mean that a result was really deleted, and a start must not scan the disk.

**Choice.** Each save writes one chunk for each power-of-two class of retention, sorted by query into pages of 16 KB with a
directory. Chunks are appended to segment files of their class, which expire whole. When one does, the last window of each of its
queries goes into the manifest, and that decides a 410 exactly. A replica that fills a gap copies those marks too.

A page says how far it took each query, so a read can stop in the middle of a chunk and still be bounded in size.

Segments do not use `RecordLog`. It has one growing segment, while a shard appends to one for each class and to older ones when it
fills a gap, and it scans that segment when it opens. Here each pointer carries the checksum of its target, and the manifest, a
`SealedFile`, is the only commit. A file for each save would have been simpler, but is 8,640 files a day for each shard. Neither was
built or measured.

**Measured** on the archive alone: one thread of an AMD EPYC, JDK 17, a real disk with its cache warm, and no network or JSON. One
shard had 3,750 queries and 180 saves of 67,500 rows each. Figures are the last three of four passes in one run.

| Work | Result |
|---|---|
| Read all queries | 47 to 51 million rows a second |
| Read 6 queries, about one shard's part of a storm subscriber | 2.6 million rows a second |
| Read 1 query that has 10 rows in each save | 0.8 million rows a second |
| A save, with its syncs (mean of all 180) | 7.8 ms |
| Opening (once) | 3.2 ms |

**Limits.** Damage is found when something reads it, and nothing scrubs the files. It costs the whole segment, which is then copied
from another replica. Once the catalog has forgotten a dropped life of a name, a new subscription to that name cannot be told that
the life's results were deleted, and begins with the lives that remain.

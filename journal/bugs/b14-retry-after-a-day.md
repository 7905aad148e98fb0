# B14: a numbered retry after a day counted twice

**How it showed.** A gateway's request was saved, and its link failed before the reply. It came back 26 hours later and retried under the same number. The record was stored again, with `duplicate: false`.

**Cause.** `ProducerTable` forgot a producer after 25 hours of silence, to keep its size bounded. Time has nothing to do with whether a retry can come.

| Option | Verdict |
|---|---|
| Never forget | Each run of a command is a producer, so the table would fill, and then refuse new ones |
| Keep only the highest number, and answer 409 | Safe, but the gateway cannot tell whether its record was saved, and a weekly job with a fixed id is refused |
| Refuse an unknown producer's request if it says that it is old | Helps only clients that send their age, and a gateway's script does not |
| A Bloom filter of old ids | Bounded, but it ends by refusing new producers |
| Forget for room, and never by time | Chosen |

**Fix.** From level 9, a silent producer gives up its place among the 200,000 and moves to `IdleProducers`. The latest 8 MiB keep everything, which is 2,500 producers with 64 numbers or 34,000 with one. Their repeats get the first reply.
The next 500,000 keep a hash of the id and the highest number, and their repeats get 409. An idle id whose first request has other content under a remembered number has provably begun again, and is taken as new, as before.

The idle ones are stored in the list of the live ones. A new component of the snapshot would have kept 0.5.0 from reading it during an upgrade.

**What is left, and why.** A table of b bits can be in 2^b states, so after enough producers two different sets of past ids give the same state. For an id in only one of them, a first request and a retry are the same bytes against the same state.
One must then be refused wrongly, or the other counted twice. So any bounded table that never refuses a new producer has such a limit. Here it is 500,000 later producers that have fallen silent.

**Cost.** At most about 32 MB on each voter. A live producer's request does no more work, and a new one's costs two more lookups.

**Tests.** `ProducerTableTest.aRepeatGetsTheFirstReplyAfterAYearOfSilence` and the four after it.

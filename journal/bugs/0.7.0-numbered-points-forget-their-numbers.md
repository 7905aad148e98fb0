# Line protocol under a producer's number counted a late retry twice, and dropped points under a reused one

**Found by** a model testing the clients.

**How it showed.** A gateway retried an unstamped point under its `Producer-Seq` after 260,000 other bodies, and it counted again. Another counted from 0 after a restart. Its new body got 204, and a line that stood where it had stood in the old body was dropped.

**Cause.** The number only salted the lines' fingerprints, which all streams share and which are forgotten. The table of producers never saw it, and nothing compared the bodies.

| Option | Verdict |
|---|---|
| Salt with the body's digest too | It mends only the second, and a retry across an upgrade would count twice |
| Claim the number first, in a request of its own | It costs a tick, and does not say which streams took their parts |
| Give each stream's part the writer's number, under an id of its own | Built |

**Fix.** From level 10, a body that has a line with no stamp goes through the table of producers, with the digest of its whole text. A repeat leaves out its unstamped rows. Its stamped lines are judged again, so that those which the first reply named for rejection are not lost.
A new number's unstamped rows are taken whatever their fingerprints, which also keeps two users with one id apart. For an hour after the upgrade, an older stream still asks the fingerprints too.

**Cost.** Such a writer takes one producer's place for each stream. Rejected rows still go by their fingerprints, so a very late retry may list them twice.

**Tests.** `RepeatedPointsTest.aWritersNumberAloneKeepsARetryOfUnstampedPointsFromCountingTwice` and `InfluxClientTest.aNumberThatIsUsedForAnotherBodyIsRefused`.

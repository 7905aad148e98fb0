# One level

## The problem

Every release so far needed all nodes stopped. Greetings demanded equal protocol versions, a node marked its folder as it started, and a new leader began every edition at once.

## The design

The number of the newest `Edition` is now the only version, as `metadata.version` is in KRaft. A build speaks its level and the one before, but none below 7.

| Question | Answer | Why |
|---|---|---|
| When does the newest edition begin? | In a new cluster's first tick, or on `upgrade finalize` | Until then, going back is a restart |
| And older ones? | As soon as a build that no longer speaks them leads | Any release's folders still open after a full stop. Its greeting has already shut out the builds that lack them |
| When is a folder marked? | With the lowest level at start, and with the new one when the view reaches it | The loop waits for that one write, so no newer file can come first |
| How are builds known? | The node that takes the request asks every member | Reports would carry the same text many times a second for a question that is asked twice a year |
| What if an old build starts anyway? | Its folder refuses it. With an empty one, it drops every frame, since each carries the cluster's level, and logs why | A node can be restarted between answering and the commit |

We planned a `@Since(level)` for `Codec`, and dropped it. It would have passed a level through every writer and reader, and a tick's bytes would have depended on who encoded them. Messages go by name and cases by position, so a new one
beside the old needs nothing of the codec. The price is that nothing mechanical stops a careless change to an old record: only the kept folders and the rolling check show it.

## The proof

`experiments/next-level.patch` adds a message, a decision in every Raft entry, and a rule that changes the log's checksum. `python3 -m promises roll` runs it.

The first run had three secure nodes with no warm-up and only the quick compiler, 4,000 queries and 100,000 records a second. All 531,370 windows were right, only finalizing raised the level, and the older build then refused its folder.
It **failed** the bound of 1 s, with 5.3 s. The machine had three times as much work as cores, and the driver itself lagged by 4.9 s, so that says little either way.

A second run, at 2M records a second, had all of its 8.5M windows right. It failed the bound too, with 1.8 s. [planned-restarts](planned-restarts.md) has the causes.

# A paused node applied an operator's old command again

A model testing the operator's tools found it. `drain` tried a paused node first, and then succeeded on another. After `activate`, the paused node woke, read its copy, and drained the node again.

The command numbered its request, but these endpoints ignored the number. From level 8, `drain`, `activate`, `declare-lost` and `accept-loss` go to the log as `Submission.Numbered`, and the sequencer remembers them as it does statements.
The last two are told to Raft before the log, so they first ask the log about their number. `RepeatedRequestsTest` shows it.

With no leader they go ahead after 1.5 s, which they now cost. A copy that wakes while the cluster has no leader is [H14](h14-old-consent-covers-a-later-loss.md).

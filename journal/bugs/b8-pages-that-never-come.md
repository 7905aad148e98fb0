# B8: pages that never come

**Seen** with a real Alertmanager 0.25.

1. On the default route, a sag of 20 s paged nobody. Alertmanager notifies only of what fires when it looks at a group, and the tests had set `group_wait: 0s`.
2. Of 100 outages that came and went while it was down, one paged. The backlog resolved them as they arrived.
3. Six minutes after an alarm stopped, Alertmanager showed nothing, since the sink only waited and every alert lapsed.
4. After `DROP` and `CREATE` with one more key column, which was NULL, a refresh resolved a raised key for 30 s. Keys were compared by their bytes, and Alertmanager compares labels. A key that changes from `7` to `'7'` had the same fault.

**The rule.** An alert is due while its key is raised, and for `min_firing` after Alertmanager took the raise, unless the key is shelved. A refresh fires what is due, and resolves nothing whose labels are due.
The default is 6 minutes, and not just over the 30 s of `group_wait`, because an alert that joins an existing group waits for `group_interval`, which is 5 minutes.

**Where the recent raises are kept.** These were weighed, and only the last was built.

| Way | Why not |
|---|---|
| Never resolve, and let each alert lapse | It needs no state, but every long outage would end over 6 minutes late |
| Send a clear with an end in the future | Alertmanager keeps the later of two ends, so after one refresh this is the same as never resolving |
| A notice for a backlog that has a raise and its clear | It names no key, and does nothing for the first case |
| The node's memory | It is lost with the node, and a failed post passes the sink on. A restart of Alertmanager would then lose the page |
| Each held key in the log | A storm would put a million keys through Raft |
| A cursor in the log for every 15 s in which a post was taken | Built. The log already had such cursors for unanswered posts, and a refresh already read the stored results back from them |

Wherever the sink cannot tell whether a key is held, it does not resolve it. An alert's lease is now `min_firing` plus 90 s, so a raise has its time even if its sink or alarm is dropped at once.
A retry used to keep its dates for ever, so after an outage of 5 minutes its raises arrived already ended. It is now cut again once it is a minute old.

**The option** is stored after the address, in the target's `url`. That record is nested in several stored ones, so another component would have needed a new case of each.
It is refused below level 9. Seed 1000246 showed a node with a failing disk that refused it by the level of its empty view. Such a refusal now needs a fresh view.

**A stopped alarm** has no raised keys to read. `Vigil` repeats the notice every 30 s, with all that the node has fired and all that Alertmanager lists under the sink's seal. If Alertmanager restarts and the sink also changes its node, only the notice is left.
A key that had cleared but was still held at the stop goes on firing too.

**What it costs.** While raises keep coming, each refresh reads the last 7.5 minutes of the alarm's results. A cleared key is resolved about three times, and up to ten times with a short `min_firing`.

**Tests.** `HeldRaisesTest`, and `PagingTest` for the fourth case. In the simulator, half of the sinks to Alertmanager hold their raises, and `Posted` checks that none of those ends.

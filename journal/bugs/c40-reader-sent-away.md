# C40: a subscriber was sent away at the same large window for ever

**How it showed.** In simulator seed 770164 at ff47c21c, two followers of a query with about 100 slices never got past one window, though no shard was behind and `status` named no problem.
Every node that they tried ended the subscription with "this subscriber is not reading". No result was wrong or lost.

A node whose memory for subscribers is full ends those that hold over an even part, and whose oldest line has waited 500 ms. A window that is cut off begins again.

| Cause | Fix | Test in `LargeWindowsTest` |
|---|---|---|
| A large window counted as waiting while the node itself was still fetching its rows. A crowd that reads at once can meet this on any heap | Only lines that the subscriber has been handed count against it. When the share is far overdrawn, those that have left a line unread for longest go first | `subscribersThatWaitForTheirNode...` |
| With 200 kB of planned memory, the one piece that any subscription may hold fills the share. So each pause of a lone subscriber ended it | None is ended for a pause while all together hold under 64 kB | `oneThatPauses...` |

**A wrong guess.** The first cause was taken for the only one. With it fixed the seed still failed, since both its followers pause.

**Cost.** A subscriber that waits for rows keeps its memory while the share is full. It is still ended if the share is far overdrawn.

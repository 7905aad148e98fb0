# W63: a stall at a node that no producer was using is marked late

**How it showed.** On five real nodes, a follower was paused for 1.5 s just as a producer turned to it. Marks began 530 to 760 ms into the pause, where they had begun within 65 ms. Five to seven windows of 100 ms were short, and nobody was told.

**Cause.** Windows [no longer wait](../quick-failover.md#who-may-hold-a-window) for a node that no rows are known to be waiting for. We took that for a stated limit, but it broke the promise that a stall is told.

**Half fixed.** The leader remembers such silences. If one turns out to be a stall, an `EarlierDelay` takes its notice back to when the node was last heard. The windows have closed by then, so they still have no `gap`.
To mark them, every window would again have to wait for every node, which 300 machines cannot afford.

The same hole raised an alarm on a low count with no mark, in three runs of three. A later notice cannot undo that, so a cluster that has any alarm waits for every node, as it did before.

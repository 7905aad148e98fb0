# Slides of tenths and quarters of a second

A slide that was no multiple of 200 ms sent its groups to the shards with every tick. Half of the windows in `varied` have one, such as 0.25, 0.7 or 1.5 s.

| Option | Verdict |
|---|---|
| Halve the epochs of the long panes | The storm's 200 ms windows would send twice as much |
| Let windows end inside an epoch, and close them at its end | Any slide would do, but results would be up to an epoch later |
| Epochs that end wherever one of the lane's windows does | Any slide would do. But an epoch would depend on the catalog, in every stage that now works it out from a time |
| Two more lanes from the start | Sixteen more shards in every cluster, and old data has no checkpoint for them |
| **Two more lanes that open with their first query** | Chosen. Release 0.1.0 opened its heavy lanes so, and the code was still there |

By their slides, and with a tick every 25 ms, those queries of `varied` have 130,000 epochs a second between them where they had 680,000. The gain in CPU was not measured by itself.

A lane's shards read the log from the tick that opens it. A delay that was marked earlier may reach past that tick, so the tick marks it again. Holds and watermarks are not told again, and so alarms
and windows on measured time stay in the old lanes. Each new shard saves an empty checkpoint at once, since none can split without one. `OddSlidesTest` has these cases.

A slide such as 333 ms still sends with every tick.

# A stall moved points with no timestamp into other windows on measured time, untold

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** A node froze for 6 s. Windows that should each have given 200 kW gave 130, nothing, nothing and 670, and two alarms raised, all unmarked.

**Cause.** The node stamps such a point when it reads it, so the stamp includes the cluster's own delay. A hold cannot help.

**Options.** The node cannot know when a point that lay unread was sent, so it cannot give a better stamp.

**Fix.** From level 10 the log says which streams have lately had such points, for as long as a node would serve their sender. A delay of such a stream marks its measured time as it marks `accepted_at`.

**Tests.** `DelaysToldTest.aStallMarksMeasuredTimeIfTheClusterStampsTheRows`, and `LineWaitsTest`.

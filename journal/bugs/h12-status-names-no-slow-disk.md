# H12: `status` named no disk when all were slow

A model auditing the promises found it. With every sync taking 300 ms, acknowledgments were late and `status` gave no cause, since a node counts as slow only beside quicker ones.

Each node already times the syncs of its ticks. It now reports a problem of its own while the last three all took over 150 ms. That moves no duty and leaves readiness alone.
`AwkwardNodesTest.statusTellsWhenEveryDiskIsSlow` shows the line come and go.

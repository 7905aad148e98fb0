# A lane that opened after a lost end never started

The first query with a slide of 100 or 250 ms opens a lane, whose shards start from an empty checkpoint dated at that moment. That checkpoint claimed
to know of no loss. So if the log had ever lost its end, as every restored cluster's has, it counted as void. The shards never ran, and the cluster
refused all records because its windows were behind.

An empty checkpoint holds no records, so it now knows of every loss so far. No release had these lanes. The simulation with a standby found it, and
`BackupTest.aLaneThatOpensAfterTheLostEndGivesResults` shows it.

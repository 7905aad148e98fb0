# A check took a purge for a difference between replicas

`SameOnReplicas` failed in seed 9 of `StandbySimulationTest`: one replica had two windows of a query over queries, and another had none. The query had been purged 27 ms after they closed, and only one replica had yet deleted them.

The check left out what a replica had deleted, but compared the last deleted window's end with the others' places. On measured time a window ends before its place, so the last purged windows were still compared. It now compares ends too. The product was right.

# U7: an empty `--rack` made one rack untold, and a chart of one node could not grow

**Found by** a model testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Nine pods that lacked the zone's label were one rack named `''`, and the loss of a zone stopped the cluster | `--rack` took any text | An empty one is refused. The manual says which versions of Kubernetes give pods that label |
| After `nodes` was raised from 1, the new pods never became ready | A `--join` of only itself counted as none, and such a node lets no other join | With `--await-init` it counts. That flag already keeps a node that has lost its disk from founding a second cluster |

**Tests.** `InitTest.aNodeRefusesAnEmptyRack` and `othersJoinALoneNodeThatAwaitedInit`. No Kubernetes was run.

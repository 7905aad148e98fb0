# L24: all copies of a record, or most votes, were in one rack

**Found by** an independent tester of the operator's tools, on seven nodes in racks of 3, 2 and 2. `status` said `Ready` each time.

| How it showed | Cause | Fix |
|---|---|---|
| The other racks were silent for 0.5 s. Later the rack of three was lost, and 31 of 120 acknowledged records with it | A node preferred a prompt rackmate to a slow stranger, and any two syncs were enough | From three racks on, the two syncs must be in two racks, unless no other rack has a node that is up |
| Two sites were added to one. The first was lost, and all earlier records | Racks counted only when a holder had left | A batch whose holders are all in one rack has a fourth in another. Nodes audit again when a shared rack changes |
| By reading: the results of a finished fork stayed in that first site | Such forks moved only off unfit nodes | They move, and count as short of copies until they have |
| Racks of 3, 1 and 1 had five voters, so the first rack's loss ended the cluster | Five nodes always gave five voters | Three, where five cannot be spread |

**Tests.** `RackCopiesTest`, `RedundancyTest.noRackOfThreeHasMostVotes` and `PlacementControllerTest.aFinishedForksResultsLeaveTheOneRackThatHasThemAll`. Each fails without its fix.

**Not done.** Two racks still acknowledge within one. The one with most votes must go on alone, and nothing promises that its loss is survived. The other rack gets its copy afterwards.

**Cost.** With three racks an acknowledgement waits for another rack, however slow that is. Racks of 3, 1 and 1 survive one node's loss, and no longer any two. A node that joins a shared rack makes every node audit its
copies again, as a drain does. Without `--rack` nothing changes.

**Still open.** Another tester showed what three voters cost: in racks of 3, 1 and 1, a voter that restarts while another is down stops the cluster, though five nodes are promised to go on
(`RedundancyTest.andFiveNodesThereStillSurviveARestartWhileOneIsDown`). No majority can keep both promises there. If the two lone nodes are a quorum, then without them the large rack must not be one.
We kept the fix, since that wait loses nothing, while three voters in one rack could commit alone and take the records with them. `status` names the layout and its cure.

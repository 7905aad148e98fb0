# H60: a node that was down for 20 s, or drained, had queries stopped for good

**Found by** a model that checked a record of clients against the promises. Release 0.4.0 has it too.

**How it showed.** Four nodes used about 72% of their room for windows. One was killed and started 35 s later. Two alarms were stopped with "no node has room for its state", and lost their keys. A `drain` did the same.

**Cause.** Every shard of the absent node got another replica at once. Room only ranked the candidates, so all three passed 90%, and the leader stopped queries that still had two running replicas.

**Fix.** `Headroom` adds up what each node will hold once its replicas have their state, and no move may fill a room. A stand-in for a node that may come back must also leave it under 75%, so that queries keep their room to grow. `Rooms` asks the same class whether a move could relieve a full node, or it would wait for a move that never comes. `status` names the node that shards cannot leave.
A shard that has fewer than two running replicas still gets another whatever the room, since the log could not be cut otherwise.

**Test.** `MovesWithoutRoomTest`. Its first version filled all alarms evenly. Their tables then doubled at the same moment, which stopped some before any fault.

**Cost.** On a cluster that is mostly full, some shards keep two copies while a node is down, and a drain waits until there is room.

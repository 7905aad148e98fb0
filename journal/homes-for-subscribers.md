# Homes for subscribers

## The problem

On 48 real machines, in the storm, nodes sent each other 48,000 packets a second, and 29,000 of them were results' spans. A packet costs those hosts about 90 µs, so the kernel and the tunnel used more CPU than the nodes did.
A replica sends each node that has a subscriber a heartbeat every 100 ms, and a span whenever it has an alert or a window for it. So the cost goes by the number of such nodes, and each client picked 32 of its own.
With ten drivers on 300 machines that was 65,000 spans a second from 24 replicas, and a utility's 600 controllers, each a client, would reach nearly every node. On 240 nodes, heartbeats alone kept the hosts 45% busy before any load.

## Options

| Option | Verdict |
|---|---|
| All clients take the same 32 URLs, by a hash | It needs no protocol. But a fifth of those would be replicas, voters or producers' homes, and 100,000 subscribers would have no way out of them |
| The same, and a node may refuse a subscription that says so | Every refusal sends the whole list of queries again, and robbed nodes would scatter most subscribers after all |
| A tree that fans spans out | It adds a hop, and so a host that can stall, to every result |
| No heartbeat just after a span | By arithmetic it saves a fifth of the spans, and stretches the longest silence. Not built |
| A pool of 12 or 16 | Each node would then write 17,000 rows or more at a second's end, which is some 70 ms on these hosts |
| The client asks, and a node names one of 32 that have no duty | Built. It is the question that producers already ask. A node with no room names one in a pool of twice the size, so no node needs to know another's load |

A feed that leaves a silent node does not ask, since it is in a hurry. It returns to its home at its next move. The Python client does not ask. A node of 0.6.0 ignores the parameter and names a producers' home, which serves as well as any.

[The runs](the-storm-on-fleets.md) have what it gained.

# The way in, on real hosts

## The question

On [48 and 300 machines](races-on-real-hosts.md), two thirds of a result's delay was its second's slowest request, and the worst seconds had acks of 1 to 2 s that no node's trace explained. One machine does not show them.
Where do those requests wait: in the driver, on the network, or at a node? What is the least delay that these hosts allow, by a bare echo? And is 0.6.0 better or worse than 0.5.0 on the same hosts?
48 two-core machines are the smallest fleet that has shown it.

The first runs showed each of three drivers' tunnels at a full core, and the slow requests in the 200 ms after each whole second. So a second fleet asks what is left with ten drivers, which messages the nodes send, and what each race gains alone.

That fleet showed the same few robbed hosts holding each second's slowest request for minutes. A third asks what keeping producers off them gains, with the rule switched on and off in turn on the same hosts.

There, each move of the storm still had a request wait 100 to 220 ms for credit, and the load's first seconds waited on robbed hosts. A fourth asks whether a second node for each producer, and a first budget for races, end those.

The waits for credit ended. On 48 machines the better half then holds the producers and also replicas, voters and subscribers, and is over half busy. The brief's 300 have room to keep those apart, but nodes that join the pool there are cold.
So the last asks, on 300, whether avoiding robbed hosts still gains, again in turns, and where the time goes now.

There, only the load's first seconds and the storm's onset missed, and each came with changes of leader. A fleet of 100, the smallest on which most nodes are outside the first pool, asks whether a steadier lead and a first home for each producer mend them.

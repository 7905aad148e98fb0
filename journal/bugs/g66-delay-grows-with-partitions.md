# G66: the delay of `kafka in` grows with a topic's partitions

**Found by** a model testing the connectors.

**How it shows.** With 200 keyed messages a second on an overloaded machine, the median delay was 0.14 s with one partition, 1.1 s with three and 1.8 s with twelve. Release 0.4.0 grew likewise, with about half the delay. Every row came. A quiet machine has not been measured.

**Cause.** A partition is fetched only when few of its messages still wait. When one runs dry it has unfetched messages, so the merge stops there until the next round. In a model with 24 partitions, a message waits for 6 rounds.
Since 0.4.0 a round also notes each partition's last message, which takes one more request.

**No fix has been tried.** A partition that holds few messages could be fetched in every round. Each message would then need its own time of fetching, on which the order of keys and the watermark depend.

**Test.** `MergeDelayTest.soDoThoseOfMany` is marked.

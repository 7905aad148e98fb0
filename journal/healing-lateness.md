# Falling behind makes no more work

With ordered producers, `bench storm --mix assets --rate 1e6` on three nodes that share 8 cores was 12 s late after a cold start, and still 11 s late in the storm.
We counted, for each second, what the client and the nodes did.

| What lateness caused | How much | Change |
|---|---|---|
| A connection for each request in flight | Up to 7,000, against 1,000 producers | A producer's requests follow each other on one connection |
| Less credit, since a copy that waited for busy cores was taken for a full link | 62 KiB, or about 90 requests | A copy must take four times as long as a fold for that. Credit starts at 4 MiB on four cores |
| 429s, each of which bounced the requests behind it and halved its producer's turns | 1,200 to 1,900 a second, for 4 s. Only a third of the load was sent meanwhile | A producer that would retry asks to wait in line |
| Hedged copies | The whole budget of 5%, even in a healthy calm | None while the node serves anything. The budget is deleted |

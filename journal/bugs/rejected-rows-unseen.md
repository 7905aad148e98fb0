# Rejected rows showed nowhere, and two alert rules never fired

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A collector added a `host` tag. Every point got 204, and neither `status` nor the metrics changed | Only the reply's header told, and collectors ignore it | A counter, a problem in `status` for 10 minutes, and each stream's total | `InfluxClientTest.rejectedPointsShowInStatusAndInTheMetrics` |
| `closed=1i` was rejected for a BOOLEAN | Only InfluxDB's words were read | 0 and 1 are read in each spelling | `LineProtocolTest.oneAndZeroAreBooleans` |
| A body that stalled got 400, and clients dropped it | It was classed as the request's fault | 503 on every endpoint, also for a body that is cut off. InfluxDB's Java client drops on 408 too | `ConnectionTest` |
| A body with a comment and bare CRs got 204, and stored nothing | The comment ran to the end of the body | It ends at a CR, so the rest is rejected | `LineProtocolTest` |
| With 32% of results late, no alert fired at one scrape a minute | A rate over one minute had one sample | Ranges and waits of 3 minutes | `deploy/alerts.test.yml` |

Rows are counted where they enter a stream of rejected rows, so Kafka's count too. The sum of those streams' offsets would need no counter, but it jumps when a node starts or a stream is dropped, and Prometheus would take that for new rows.

The alert test that passed before had samples every 15 s. With exactly 60 s they can fall on both ends of the range, so the new one has 61 s.

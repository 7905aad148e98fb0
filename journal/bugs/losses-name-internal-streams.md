# Losses named internal streams

**Who found it.** A model testing accepted losses.

**How it showed.** `status` said that "every copy of 0 records of stream #results-... is gone". A `lost` notice of a query over other queries could name such a stream too.

**Cause.** The rows that a reader takes from its inputs lie in a stream of the cluster's own, and these lines gave its name. Some of its batches have only progress, and no row.

**Fix.** `status` names the queries whose results were read. A notice names the stream of records under the query, as other notices already did.

**Tests.** Two cases of `LostInputTest`. The fix cost nothing.

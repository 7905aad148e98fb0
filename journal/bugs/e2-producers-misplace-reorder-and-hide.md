# E2: producers put values in the wrong columns, reordered a replay, and hid failures

It was on the first list of known bugs.

## How it showed

- A running `ingest` pipe stored 2.5 kW as volts after its stream was created again with two columns swapped. After `ADD COLUMN` on a stream that ignores unknown fields, it dropped the new field.
- A default Java `Producer` replayed 300 hours in order, and over half the rows were late.
- `close()` returned normally after a refused `send`.

## Cause

- Binary bodies go by place, and named nothing about the columns that they were encoded for.
- 64 requests were in flight by default, and they overtake each other.
- Only the failures of appended batches were kept for `flush`.

## Fix

- A binary body may begin with a `ColumnClaim`, a hash of its columns' names and types. The entry node checks it against the schema that it parses with, and the sequencer
  already refuses a batch whose stream was replaced since. The claim is stripped before the body is stored or digested, so a repeat of a request from an older client is still a repeat.
  Producers, `ingest` and `kafka in` send it. A pipe that is refused, or meets a record that only the new columns can take, reads its last part again by the new columns, and goes on.
- A producer keeps one request in flight until it has learnt that the stream is neither a table nor has a watermark that follows the data. While a request is out, `append` goes on filling its batch.
- `flush` and `close` throw the first failure of any request.

## Tried and left

- **The stream's creation time in the URL.** It would refuse a stream that was created again with the same columns, which works today. And a check at the HTTP layer races with the node that the request is routed to.
- **Asking for the schema at every producer's first request.** That read used up the client's small allowance of hedged requests, and two tests of silent nodes failed. Now it is asked for only when it matters: for a binary body, or when a second request would have to wait.

## Tests

`ResumingTest.aPipeFollowsItsStreamsColumnsByName` and `aProducersValuesNeverLandInOtherColumns`; `ProducerOrderTest`, and `ProducerTest.closingReportsARefusedSend`.

## Cost

A new error code, `columns_changed`, and a copy of each binary body in the client. Each producer asks for its stream's schema once. On a stream whose watermark follows the data, `send` takes one round trip for each
request, about 20 to 50 ms. A client of 0.3.0 needs nodes of 0.3.0.

# E14: `--from-start` failed for any query that had outlived its retention

## How it showed
An independent tester of the clients found that `tail --from-start` and `kafka out --from-start` got 410 and gave nothing, though both promise what is kept.

## Cause
They asked for `after` = 0, which is rightly refused once a result has been deleted, and no request said where the kept ones begin.

## Fix
`GET /v1/queries/{query}/kept` says so, and both commands ask it for each query that has no cursor yet. Letting 0 mean "what is kept" would have hidden a loss from a follower that had stored 0.
The tests are `ResumingTest.tailFromTheStartBeginsWithWhatIsKept` and `KafkaOutTest.anExportFromTheStartBeginsWithWhatIsKept`.

## Cost
One request for each such query, 32 at a time. The oldest results can still expire before they are read, which gets 410.

## A watermark that follows the data
A second tester found that `/kept` can give such a query a cursor that gets 410. `KeptResults.goneThrough` takes it from `WatermarkTrail`, whose old marks are thinned and err low. Rounding up would skip
kept windows. So the node now tries the cursor, and moves it past whatever the replicas say that they have deleted. `SELECT` with no bound begins there too.
`ReadsAcrossLivesTest.whatIsSaidToBeKeptOnADataWatermarkCanBeRead` fails without that. It costs a read at each of the query's shards, once results have begun to expire.

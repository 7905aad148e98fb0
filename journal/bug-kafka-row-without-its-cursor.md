# `kafka out` finds a committed row that its cursors do not count (open)

## How it showed
`python3 -m promises local --kafka --seed 8213` on f50e4ecc, which kills the connector every few seconds. It came to exit with 1 at every start:
"has a row at offset 2228 that the cursors do not count". Nothing was repeated, but the export could not go on, which breaks P63. Seed 8113 passed.

## Cause
Not found. The message was true: the broker's log has a committed transaction with that row, and nothing of it in the cursors' topic.
So `ResultEnds` did its job, and the question is how the row was committed alone. The connector, Kafka's client and the broker are all still suspects.

## Fix and test
None has been tried. The next step is to compare that row's producer epoch with those of the markers around it, in both topics.

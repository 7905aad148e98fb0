# E15: each part of a file or pipe judged its decimal mark alone

## How it showed
An independent tester of the clients sent `1,5` and later `1.500` through a pipe. The second was stored as 1.5, though both together are refused. `2,125` after `1,5` was refused as doubtful.

## Cause and fix
`DecimalCommas` began anew with each part. Each part now gathers its marks, and `RecordFile` judges them in order, against the earlier parts'. The test is
`ResumingTest.aDecimalMarkHoldsForAllOfAFilesParts`. Parts that were accepted before the first comma showed stay as they were read.

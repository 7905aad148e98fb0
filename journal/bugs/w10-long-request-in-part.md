# W10: a long request was refused after most of it had been applied

It was on the first list of known bugs.

## How it showed

A request got 409 with 7,897 of its 8,000 queries created. A numbered retry of a long `CASCADE` got another reply than the first copy.

## Cause

A long request is checked once and applied in instalments, and any `DROP QUERY` could pass between them. Dropping a query that the request names turned a skipped
`CREATE ... IF NOT EXISTS` into a real one, which could be refused. A cascade's retry stopped counting as long once under 500 queries were left, and overtook it.

## Fix

While a request is under way, these wait too: a drop of a query that it names, any cascade if it has a guard on a query, a drop of a stream that it drops, and
anything with its number. Other drops still pass. Fixing the guards' verdicts at the check would have left a repeated `CREATE` open to the same.

## Test

`LongRequestsTest`.

## Cost

Those drops wait for the rest of the request, a few seconds at most.

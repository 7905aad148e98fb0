# C5: tables and definitions took the windows' memory

It was on the first list of known bugs.

## How it showed

With `catalog` and `tables` filled to their refusals, every query that got a record was stopped. A table load alone stopped an alarm that was within its limit.
One accepted request of 82,000 queries split off over 100 bystanders.

## Cause

Windows had a claim only on what they already used, and the two other shares add up to more than all the state. A query's own limit was an eighth of whatever was left.
A long request stayed reserved in full while its instalments were charged too.

## Fix

- Windows have a floor of 10% of the heap. The other shares also stop growing while windows still have half as much again as they use.
- A query's limit is a twentieth of the heap, whatever else is stored.
- A reservation shrinks as its definitions arrive.

## Tried and left

Applying the windows' headroom to what is already stored made tables count as full when windows merely grew. It now bounds only growth.

## Tests

`MemoryAccountTest`, and `CatalogMemoryTest.aLongRequestIsNotChargedTwiceAndCanBeAppliedAgain`.

## Cost

Tables and definitions have 30% of the heap together, where they had 40%. More than that still opens, but cannot grow.

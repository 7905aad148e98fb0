# L7: on measured time, `lost` lines told only of the start of a loss

It was on the first list of known bugs.

## How it showed

After a lost end of 80 s was accepted, 20 of 81 windows on `ts` had neither a mark nor a `lost` line, so they looked like a time with no records.

## The cause

The lines went to `max_ahead` past the **start** of the loss, while the marks went as far past its end. The short reach was deliberate: a watermark that
follows the clock gave a line for each window, and a backup may be weeks old.

## The fix

From the third edition the lines reach `max_ahead` past the end of the loss. The windows that the watermark passes during the lost stretch are told as one
line. So are any that were waiting to be told of an earlier lost batch, on `accepted_at` too, which had kept their line each.

## The test

`LostEndTest` loses 40 s, and asks that a query and its reader cover every second of it in under 12 lines.

## The cost

None.

# W7: a reader joined a table as it was when the results arrived

It was on the first list of known bugs.

## How it showed

With the writer's node paused, 6 of 24 like readers billed a window at a price that was set 375 ms after its end. Nothing was marked.

## Cause

Rows are joined as of their batch's `accepted_at`. For a derived stream, that is whenever the writer got round to it.

## Fix

Each row of a joined derived stream carries the time at which its window closed, and is joined as of that (`engine.table.JoinTimes`). On the log's clock that is the window's
end plus the delay. On a watermark that follows the data it is the tick that passed the end. Tables that readers join keep 45 s more of their history.

The writer marks a window with `gap` if it cannot be sure of that time's table, and the table has changed since: when it is over 20 s behind, or has missed the tick.

## Test

`TablesOverResultsTest` holds results up for 2, 15 and 50 s while a price changes.

## Considered and dropped

- Only marking. A table that changes every second would have marked every window.
- A new column for the time. A stream's name says what it holds, so readers from 0.2.0 could no longer have been replaced. The time travels in the row's number.
- One time for each batch. A backlog of alerts would then pass at one window a tick.

## Cost

Up to 6 more bytes for each row of a joined derived stream, and 45 s of replaced rows in its tables.

# Windows: suffixes of shared panes

## Problem

Queries that differ only in window or HAVING should share state, although each has its own size, slide and `starts_at`. A slide
must cost O(1) a group, for MIN and MAX too. A partial must mean the same on nodes that have seen different queries come and go.

## Sliding

The first design subtracted sums and kept two stacks for MIN and MAX. That is two mechanisms, with running state for each query and
group. It was not built.

A window is only read at the instant it ends, so it is always a suffix of the group's panes. `History` reads suffixes with path
compression. That needs only a merge, serves any number of sizes from one copy, and keeps nothing for a query. With one size it does
the work of two stacks, and would have their pause when the stacks flip, so panes are joined in runs of 64 as they come. A long
window beside a short slide would keep every short pane, so panes at which no open window starts are thinned out.

## Naming a fold

A fingerprint of the fold's content costs 16 bytes an entry, about as much as the entry's data. It also needs a second device for
queries that start inside an epoch. Instead an entry carries the id of the fold's newest live query. That is 1 to 3 bytes, and the
query's `starts_at` says who may see the rows. The price is that a graph must know of ends, and not only starts, up to a batch's
time. A shard that meets an unknown id stops, rather than lose rows in silence.

## Limits

A query stops when one window has over 4,000,000 groups, or 16,000,000 pairs of a group and a slide. Both are counted from that
query's own records, so sharing and restores cannot change where it stops. Each new pane adds at most one to a count, so the
counts are only taken when enough panes have been made to pass a limit.

## What is weak

Each group is two heap objects, which are seldom in the cache. Taking 64 groups through each step of a merge together cut the
storm's merging from 23 to 16 ns a record at 10M records/s. With a million groups it is still about 250 ns an entry, and closing
such a window takes 330 to 410 ms in one call. Flat arrays for each fold are the next thing to try.

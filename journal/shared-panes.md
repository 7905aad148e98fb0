# Windows: suffixes of shared panes

The layout and the way of sliding have since been [replaced](packed-panes.md), and so have [the limits](bounded-window-steps.md).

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

## Layout in memory

The first version had two heap objects for each group. That looked tolerable with one partial an epoch, which was the wrong test.
On a real node each replica merges several partials an epoch with cold caches. There, merging took 0.8 of a core at 2M records/s
against 0.2 for folding, and the objects made young collections last 20 to 45 ms.

Now a group is a number. Its key and newest pane are one record in its fold's array, and the older panes of all the fold's groups
share another. Entries and keys are looked up in runs, so that their cache misses overlap.

| `EngineBenchmark`, on a busy machine | Objects | Flat |
|---|---|---|
| Storm at 2M/s with `-Dpartials=6`, merging, side by side | 311 ns a record | 170 |
| A million groups, merging, separate runs | 247 ns a record | 109 |
| A million groups, longest `advanceTo`, separate runs | 330 to 410 ms | 150 |

A window is still closed in one call, however large it is.

# Folding by aggregate

## Problem

A template was a whole select list. The `varied` mix has about 27,000 lists, so each vector had one or two rows, and a record took 19 to 21 µs to fold. The
profile was nearly all dispatch: finding a template's table, and entering it.

A record of that mix has 30 matches and about 105 states to add to. At 5 ns a state and 6 a match, the fold would take about 0.7 µs after matching.
**It takes about 4 µs with matching.**

## Options

| Design | Verdict |
|---|---|
| A template for each set of kinds of state, with the arguments as data | About 750 templates for `varied`, and more with every kind. Not built |
| Sort rows by leaf, and add each fold's rows in registers | A storm has about 0.3 such runs for a row, and a calm nearly 1. On paper it gains a quarter on skew, and loses without. Not built |
| Add rows once for each combination of key columns, and deal the totals out at the end | On paper 10 ns of the storm's 75, for a second engine. Not built |
| **One array of cells for a partial, and one pass for each form of state** | Chosen |

A rare list joins a *mixed* template, which has only its lane and keys in common. Its matches find their cells, and become a word for each state. A counting sort
gathers the words by form: the kind of state, and the argument without its constants. The first 16 templates, ladders, and lists that 128 folds have keep templates
of their own, which spares them that sort. Both ways end in `StateForm`.

## Measured

Folding and finishing alone, in ns a record, on seed 7 with a node's JVM flags. The old and new engines ran in one JVM and took turns every 200 ms of stream time, on a busy VM.
Separate runs of one build differed by up to two times there, so only such pairs mean much. The figures include [the flat index](flat-index.md).

| Mix | Before | After | Mix | Before | After |
|---|---|---|---|---|---|
| storm | 110 | 83 | `latency` | 445 | 341 |
| `topics` | 864 | 770 | `payments` | 897 | 766 |
| `web` | 952 | 623 | `assets` | 151 | 156 |
| `fleet` | 534 | 518 | `ticks` | 517 | 343 |
| `process` | 890 | 529 | `drawn` | 1,113 | 573 |
| `usage` | 341 | 225 | `varied`, in separate runs | 21,400 | 3,800 |

The aim was a third of the old cost for each mix, and 40 ns for the storm. **Only `varied` meets it.** On three nodes at 12M records a second, folding took 1.15 cores, or 96 ns a record, before the last change below.

| Change | What it gained |
|---|---|
| Mixed templates, with the first flat index | `varied` from 21,400 to 5,200, in separate runs |
| Alerts in one buffer, and bodies written in place | `assets` from 140 to 110 in separate runs. The pair above shows no gain, so that may have been noise |
| Ranges of cells for a few texts; a larger pool of texts; NULLs spread by stretches | Not measured alone |
| A table in place of a ladder's search, a lookup without a clamp, and comparisons without branches | The storm from 83 and 81 to 76 and 73, in pairs. Nothing on `process` |

## The wrong guess

A pass over a list of words was taken to cost 0.3 to 1 ns a word, as it does in a loop by itself. In the engine it costs 1.5 to 2, probably since the lists leave the first cache and the VM's cores are shared.
A state goes through six such passes, so `varied` costs several times the estimate, and no method is over 8% of its profile.

## What is left

| Mix | Share of the fold | Next step |
|---|---|---|
| storm | Exact sums 24% | Split each value into fixed point once, and add longs. That needs another place for values outside the scale |
| storm | Dense lookups 13%, ranges of cells 13%, decoding 8% | |
| `varied` | Making, sorting and unpacking words 21% | Queue a fold's run of rows, and not each match |
| `varied` | Evaluating arguments about 11% | Test a band's bounds directly in mixed templates |

## Runs

Matches of mixed templates are now gathered by fold, and not by state. A state whose argument is a column takes the fold's whole run in registers, and only the others are gathered by form.
The estimate was half the cost. `varied` went from 3,526 to 3,141 ns on one shared core, and from 4,000 to between 3,190 and 3,320 side by side.

The estimate forgot who pays. The fifth of the rows that come from quiet regions cost 5,150 ns each, before and after, since their runs have one or two rows. In a cluster they cost 9,000 to 11,000, where a job has fewer
rows and finds nothing in the cache. No method is over 7% of that profile.

# Rules as code

## The problem

A team with 40,000 rules in files had to work out for itself what to create, replace and drop. One reader kept a query from being replaced, and `CASCADE` then took other people's alarms.

## Where the comparison runs

| Design | Verdict |
|---|---|
| In the command, from `export` | It needs the planner and the rules of replacement in the client, and serves neither HTTP nor PostgreSQL's protocol |
| In the sequencer | Every voter's loop would lex 8 MB, and the log would hold it, to change one rule |
| **On the receiving node, off its loop** | It sends an ordinary request of the changed statements, so limits, rights, instalments and retries are those of any request |

Only the last was built. Unchanged rules are lexed and never parsed. The example of 40,000 takes 1.8 s with the command's own start, against a limit of 10 s.

A dry run goes through the log, is judged as any request is, and is then refused. That costs what a real one does, but no second copy of the checks can drift from the first.

## Changes at the same time

One version number for the whole catalog would starve an `APPLY` wherever queries come and go several times a second. So the plan names only the queries that it changes, each with its text's checksum, start and owner. Any other change may as well have followed it.
That alone lets two `APPLY`s each keep half of the other's files. So a plan is also refused if another, or any instalment, has changed anything since it read the catalog.

## Owners

They were known only to the voters. Listings and pruning need them on every node, so they are now in the view. Older ticks must replay unchanged, so the voters announce all owners in the tick that begins the seventh edition.
Teams hold users and not tokens, so that a token can be rotated without leaving its team. A user has one team, because a new query needs one owner, and a choice would get round the team's limit.

## Replacing under readers

A subscription already goes on through a replacement, and a derived stream's writer is a subscriber. So readers only had to take an input's heirs for the input. Their plans rest on its columns, its windows and its clock, so those must stay.

Two first tries were wrong:

- `Spread` remembered what reaches each derived stream. A reader that had itself been replaced had fewer inputs than its heir, and a stall went untold. Three of the first 13 new seeds found it.
- An heir was known by starting later than the input. One with a backfill starts earlier, and its windows were passed over unseen. Heirs are now found by following the name's lives.

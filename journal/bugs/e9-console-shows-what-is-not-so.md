# E9: the console showed what was not so, and some keys could not be found or handled

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A delay of 600 ms was shown as 0 | The page took the cluster's time from an overview that the leader keeps for 900 ms | The reply has the leader's `now` beside it, and the page adds half the round trip |
| A shelved key that cleared and raised again looked unshelved | A reading tells only of raised keys' shelves, and a change of none | Shelves outlast a reading, and a new raise leads to another reading within 5 s, or 30 s where that is costly |
| Buttons did nothing for a large DOUBLE key | It was written as an integer literal | It gets an exponent |
| A report named `"95"` was taken for a key | JavaScript puts numeric names first | The parser keeps the names' order |
| A time could not be found as it is shown | The number was indexed | The shown text is searched too |
| With `PER id, "ID"`, Clear did nothing | The page folded both names, and so did the planner: a result's columns had lost their quotes, so **a reader of `"ID"` could not name it either** | `ResultSchema` keeps apart names that differ only in case |
| Alarms `Hot` and `"Hot"` stopped the whole feed | Both are listed as `Hot`, and the subscription named it twice | See below |
| A failed action's error was out of sight, and named nothing | It was at the top of the page | It floats, has the whole statement, and goes with the page |
| NULL looked like `'NULL'`, a search said "of 10,000" for 30,000, and the list of queries kept dropped ones | | Each is mended where it is drawn |

The tests are in `console/src/test/actions.test.js`, and `ResumingTest.aReaderTellsApartColumnsThatDifferOnlyInCase`.

## Names that differ only by quotes

Replies spell a name as its `CREATE` did, less the quotes, and a URL or a subscription seeks that text as it is first. So of `Pair` and `"Pair"` only the second could be opened, and two such alarms
could not be told apart. Nor could the Java client tell them apart: `tail pair Pair` printed one query's window under the other's name, dropped the other's as a repeat, and never ended.

- Listings, the overview and the reply to `CREATE` give such a plain name in lower case, which finds it.
- A subscription with names that differ only in case spells them as it asked for them. No other subscription's lines change.

A field that says whether a name is quoted was the first plan. It would have changed the binary frames and every client, where this changes none.
The tests are in `names.test.js`, and `ResumingTest.queriesWhoseNamesDifferOnlyByQuotesAreToldApart`.

## Still open

The old definition's results are hidden while a replacement waits.

## Cost

A page that sees new raises reads what is raised again, at most every 5 s.

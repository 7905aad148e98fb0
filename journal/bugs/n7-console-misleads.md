# N7: the console drew swings that were not in the data, and its searches hid live keys

**Who found it.** A model using the console in Chromium, as an operator would.

| How it showed | Cause | Fix |
|---|---|---|
| Two steady phases of a feeder were one line that swung by 20 kW | A line was drawn for each value of one column | A line is for one whole group. Points are never joined if a series has several in a window |
| `meter_id= 731` found no raised key | Spaces were removed only if they were on both sides of `=` | On either side |
| `site=North Yard` found none either | A search was split at every space | A value may take several words, and quotes |
| A `DISTINCT ON` query was called stale for ever | The page subscribed to a query that gives no results | It says how to read it |
| "Only this key" showed a live key as dead, for `17 ` or `feeder_id=17` | What was typed had to be the bare value | It may have spaces, or the column's name. An empty view names the choice |
| "Only this key" did not filter "Raised now" | The card did not know the choice | It does |
| A confirmed Clear showed no sign that it was waiting | Only its failure was shown | It says so after a second, and shows the notice of an order that met no key |
| On a phone, a key and its buttons were not in view together | The table scrolled sideways | Its rows wrap |
| A key that was cleared by hand on windows came off the count twice | A reading lacks it at once, and its row follows at the window's end | A clear of a key that is not raised is skipped |
| In a large outage, an alarm's page listed none of two chosen keys | Only a lone choice was kept among the 10,000 rows | All are |

The address can now give any `range`, and keeps the search of alarms. Spaces in a value, and an empty text, are shown.

Such a key also stayed listed until its window ended, which is [N32](n32-a-read-misses-an-order.md).

**Tests.** Five cases of `choices.test.js` and `searches.test.js`, and one of `tokens.test.js` that also tries orders under each role on a secure node. They run in a real browser.

**Cost.** A chart's six lines are now six groups, so it may show fewer values of its first key.

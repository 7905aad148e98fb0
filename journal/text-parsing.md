# Text is parsed by libraries, straight into columns, and never guessed at

**Problem.** 3M NDJSON or 5M CSV records a second on 8 shared cores leaves about 500 and 250 ns a record for parsing.

**Choice.** Jackson's streaming parser and FastCSV's callback hand over characters in their own buffers. Shared code turns those
into values for the `RowsWriter`, so no string is made for a number, and both formats read numbers and times alike.

**Measured.** Nanoseconds for a storm record, encoding included. One thread, AMD EPYC, JDK 17, best of 8 rounds of a throwaway
loop, on a machine with other load. The same code differed by up to 30% between runs.

| Rows in a body | NDJSON | CSV |
|---|---|---|
| 10,000 | 269 | 110 |
| 1,000 | 253 | 120 |
| 20 | 280 | 149 |
| 1 | 616 | 712 |

Both are at about half their budgets, so no parser was written by hand.

**A wrong guess.** The first NDJSON parser remembered which field came at each place, and had Jackson match that name in place.
Run side by side, it took 273 ns a record with that on and 217 ns with it off (1,000 rows). It was removed.

**CSV's style comes from the schema.** The header is the line, and the separator the character, that yields the most column
names. The danger is taking a record for the header and dropping the lines above it. The first rule let a line be a title if it
had fewer non-empty fields than the header. A test showed that this lost data: the header `,note,c2` was dropped in favour of a
record whose texts happened to be column names. Now only trailing empty fields are discounted, so a line as wide as the records
is never a title.

**Two rulings that could have gone the other way.** A time with no offset is UTC, since refusing it would refuse most exported
files. A row of bare separators is blank, as spreadsheets save it, and not a record of NULLs.

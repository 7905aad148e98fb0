# Files and values that were misread

Other tools' bug reports and utilities' exports, re-created with our own rows, showed inputs that gave a wrong value with exit 0.

## Gzip

`GZIPInputStream` treats a later member whose header is damaged or cut as the end of the file: 100 of 200 records, and no error. It has
no strict mode. Netty's decoder takes a cut stream for a whole one. Walking the members by hand around `Inflater` would be a parser of our
own. Commons Compress is strict in one call, at the price of four jars in the server and the command, and none in the client.

A member's checksum comes last, so a strict reader alone would still let `ingest` send damaged values before it failed. A regular file is
therefore unpacked twice.

## Epoch units

Refusing all that is not recent, as a file's reader does, would break every test rig that stamps its rows 0, 1000, 2000, and a request
has no option to state a unit. So only a number that is a time from 1980 to 2100 in another unit is refused. Converting it was rejected:
a producer that is wrong about its unit should hear of it. The cost is six weeks of early 1970 that only text can reach.

Line protocol, Kafka and `Producer.append` all pack many senders' rows into one binary body. Checking only that body would let one bad
time refuse its neighbours for ever, so each checks the row first. Line protocol checks the stamp as written, since seconds read as
nanoseconds are 1,780 ms, which looks like a test rig's.

## The repeated hour

`infer` took the second copy to begin where a time fell. Hourly files and files with both copies side by side never fall, so both went
into the first hour. Taking any repeat for the second copy would misread several meters at one instant. The number of rows at the time
before the hour tells the two apart, but only if it is one: with two meters, A A B B and A B A B look alike. The rest is refused. A guess
shows only when the hour ends, so a part that ends inside it is held back. The CSV parser's cache of the last time hid repeats, and is
off for `infer`.

## Smaller ones

| Fault | Cause | Now |
|---|---|---|
| Day 20 was called ambiguous | The trial of each date order stopped at an unclear number | The trial reads only times |
| `1.780308000123e+12` was refused | Exponents were refused, for a spreadsheet's `1.23457E+11` | In CSV they pass if every digit is written. In JSON and line protocol they pass up to 2^53, as programs drop only zeros: the stricter rule would refuse one stamp in ten |
| A tag `D:\\` swallowed the next | A backslash could not be escaped | Pairs count before a delimiter only, since clients that never double them send `\\host\share` |
| A log's open windows were not `partial` | They were compared with the log's clock, months after their stamps | With their own watermark |

## Three more layouts

A file with no header, a footer, and a stamp in the hour that the clocks skipped were each refused whole. None can be told from damage, so each got
an option, which the refusal names. `--header` takes the line itself, which also settles the separator. `--skip-lines` goes by how a line starts and not by
a count from the end, so it works on a pipe and on subtotals, and cannot drop a record when the footer is missing.

A sample was then written again in 100 ways, as spreadsheets and people save files. None was misread. Those that were refused, such as `(0.125)` or a
JSON array, got a message with the line and the cause.

`SampleFilesTest` runs the public recordings as they were published, if `MILLRACE_SAMPLES` names their folder.

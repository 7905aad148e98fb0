# Text is parsed straight into columns, and never guessed at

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

Both are at about half their budgets, so at first no parser was written by hand.

**A wrong guess.** The first NDJSON parser remembered which field came at each place, and had Jackson match that name in place.
Run side by side, it took 273 ns a record with that on and 217 ns with it off (1,000 rows). It was removed.

**CSV's style comes from the schema.** The header is the line, and the separator the character, that yields the most column
names. The danger is taking a record for the header and dropping the lines above it. The first rule let a line be a title if it
had fewer non-empty fields than the header. A test showed that this lost data: the header `,note,c2` was dropped in favour of a
record whose texts happened to be column names. Now only trailing empty fields are discounted, so a line as wide as the records
is never a title.

**Two rulings that could have gone the other way.** A time with no offset is UTC, since refusing it would refuse most exported
files. A row of bare separators is blank, as spreadsheets save it, and not a record of NULLs.

## Scanners in front of the libraries

**Problem.** The targets rose to 10M CSV and 6M NDJSON records a second on the same 8 cores. At the costs below, parsing alone would take
1.6 and 2 cores, and far more for rows with text.

| Option | Why not, or why |
|---|---|
| Tune the calls to the libraries | Not tried again. They decode to `char`s and hand over a field at a time, and the wrong guess above had gained nothing |
| A SIMD library | Those for Java need the incubating Vector API and a JDK newer than 17. Not measured |
| Replace the libraries | Every message, and all the leniency for spreadsheets, would have to be written again |
| **Scan regular bodies, and give up on the rest** | Chosen. A scanner has no errors of its own, so its whole contract is to agree with the full parser, which a test checks byte for byte on 120,000 seeded bodies |

Numbers are read eight digits at a step. In NDJSON the bytes between two values are compared with those that came there in the last record,
so any field order costs the same. Texts go from the body into the chunk's dictionary with no `String` between.

`ParsingBenchmark`, ns a record and bytes allocated, before and after. Single runs side by side, on a machine with other load.

| Records | Rows in a body | NDJSON | CSV | Bytes, CSV |
|---|---|---|---|---|
| storm | 20,000 | 336, 125 | 156, 90 | 27, 25 |
| storm | 100 | 347, 144 | 241, 117 | 272, 147 |
| `topics` | 4,000 | 314, 207 | 233, 129 | 493, 204 |
| `web` | 4,000 | 533, 262 | 394, 227 | 627, 296 |
| `payments` | 4,000 | 1,706, 860 | 910, 688 | 646, 312 |

Checking a binary body took 0.3 to 16 ns before, and 0.3 to 15 after.

**A wrong guess.** The estimate was 30 to 40 ns for the storm's CSV. What is left has no peak in a profile. The largest items are growing the
column and output buffers (about a sixth), so sizing those from the body's length is the next thing to try.

**Still slow.** Files with a stated dialect, padded CSV, decimal commas and nested JSON in ignored fields go to the full parser, after a
scan that may have reached the body's end.

**On a cluster, the targets were missed.** Three nodes shared an 8-core VM, with the driver on another. At 10M CSV and 6M NDJSON records a second,
results were 8 s late while the nodes used 4.5 cores. Offered 7M and 4M, intake levelled off near 3.3M and 1.5M, which is 100 to 150 MB/s
in both formats. Binary at 10M fell behind there too. The link between the VMs is the suspect, but it was not measured, so these runs
say little about parsing. The next run should have the driver on the same machine.

## Why a cluster took so little text

Later runs, with the driver on the same machine, still held only 1M CSV and 0.5M NDJSON records a second. The parser was not the cause: `topics` as NDJSON
at 1M/s spent 0.22 of a core in it. Text adds a step that waits for a busy core, which put a request over [credit's target](credit.md#the-target-was-too-short), so nodes
refused with cores to spare. The driver also took as long to write a record as a node to read it.

| Change | ns a storm record, before and after, on a machine with other load |
|---|---|
| A number that ends within one word is read in one step. Values are packed four at a time | CSV 122, 95. NDJSON 132, 100 |
| Whole numbers and decimals have a path each | CSV 91, 76. NDJSON 111, 100 |
| The driver writes bytes, not strings | CSV 125, 70. NDJSON 157, 109 |

In the same runs `topics` took about 135 as CSV and 180 as NDJSON, `web` 300, and `payments` 620 and 840. Seven tenths of what is left for the storm is the
scan itself, in which each field waits for the end of the one before. Keeping decimals as digits, to spare two divisions, would save a twentieth, and was not built.

Once [lateness made no more work](healing-lateness.md), the same parsers took far more. Text bodies of up to 8 KiB are now read on the loop. On three nodes that shared 8 cores, the storm's worst 5 s were
219 ms at 4M NDJSON records a second, 331 at 6M, and 303 at 8M of CSV. Each is one run, and each missed 300 ms in its cold start.

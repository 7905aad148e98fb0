# Every column is a run of bit-packed integers

**Problem.** The goal is 30M storm records a second with three copies. At 8 bytes a value that is 4.3 GB/s to disk, and the
test disk synced 650 to 1,400 MiB/s. So a record had to shrink from 48 bytes to about 8, at a cost far below the 270 ns of CPU
that 8 cores have for it. Requests of 1 to 20 rows are common too, so headers had to stay small.

**Choice.** A column of a chunk is a base, a width, and bit-packed distances from the base. Text becomes dictionary codes. A
double becomes its decimal digits if dividing them by a power of ten restores every value of the chunk bit for bit, and its raw
bits otherwise. So there is one packer and one unpacker. Checking is nearly free: base and width prove an INT's range, and
digits over a power of ten cannot be NaN, infinite or -0.0.

Arrow's format (uncompressed, and it needs `--add-opens`) and LZ4 over plain columns (every byte must be decoded to be checked)
were set aside on paper, and not measured.

**Measured.** One thread, AMD EPYC, JDK 17, best of 8 rounds of a throwaway loop. Rows are shaped like one region's storm
readings, with six columns. Figures are for one record.

| Rows in a request | Bytes | Encode, ns | Decode, ns | Check, ns |
|---|---|---|---|---|
| 10,000 | 6.8 | 32 | 5.5 | under 0.1 |
| 1,000 | 6.8 | 24 | 5.2 | 0.1 |
| 100 | 6.8 | 23 | 6.3 | 0.5 |
| 20 | 7.8 | 24 | 11 | 2.4 |
| 1 | 27 | 82 | 96 | 67 |

Decoding met its aim of 1 ns a value. Encoding, at 4 to 5 ns a value with the loop's own work, missed its aim of 2 to 3. It was
left, since it runs in the client, or behind a text parser that costs several times as much.

**Small bodies that claim a lot.** With zero-width runs, six bytes could claim 2,048 rows, and one body billions. So a run of two
or more values takes at least a bit for each, which costs the storm one bit a record for its region. A dictionary has the same
flaw, one long text used by every row, so the checker also sums the text with its repeats. The other way round, a sparse text body
can grow when encoded. For that reason NULL rows take a mask bit and no value.

**Known weakness.** One outlier widens its whole chunk, and one 17-digit double makes its chunk raw. A list of exceptions would
fix both, and has not been tried.

# Checking every answer of the storm

**Problem.** Every result must be compared with a serial run, at rates where a run has billions of records, and for runs of
30 minutes with tens of millions of windows. The check must not slow the driver, whose pauses count as delay.

**Choice.** Store nothing that can be made again. A request is a pure function of (seed, producer, number), so the driver
keeps 40 bytes for each ack and each window's digest, in files by region and 10 s of time. After the load, each region is
replayed by itself. The reference keeps running totals and takes a window as the difference of two, which is not how the
engine works, so the two are unlikely to share a mistake.

Options set aside without being built:

| Option | Why not |
|---|---|
| Check while the load runs | It takes the driver's cores just when they are being timed |
| Keep digests in memory | A 30-minute run has 46 million windows |
| BigDecimal sums | Too slow for billions of records. The tests use it, in a naive rival that scans all rows for each window |
| Sum whole thousandths of a kw | 0.001 is not a double, so that is not the sum of the doubles that were sent |

Each value's range is narrow enough that it is a whole number of 2^-56 (kw) or 2^-45 (voltage) in one long. Sums take it in
two 32-bit limbs. The total is cut into two parts that doubles hold exactly, so one IEEE addition is the only rounding.

**Measured**, on 4 cores of a shared AMD EPYC machine with JDK 17. The checker was given made-up acks and no results, so it
computed every window and read no digests. Single runs, or the range of two.

| What | Figure |
|---|---|
| Making a record | 4.2 to 4.6 ns |
| Making and encoding one: binary, CSV, NDJSON | 44 to 56, 94 to 107, 130 to 144 ns |
| Checking 1.02 billion records (30 s at 34M/s, 40,000 queries) | 7.5 to 9.4 s |
| Checking 3.6 billion records and 46 million windows (30 minutes at 2M/s), 400 MB heap | 52 s |

**What went wrong.**

- The first 30-minute check failed in a 400 MB heap. It kept a three-digit histogram for each second in each thread. With
  two digits it passed.
- Copying the per-meter totals at every pane edge and query start made the checker's tests take 17.6 s. Copying them only
  where a per-meter window starts made it 5.9 s.
- The driver first bounded requests in flight for each producer, at 64. The client library opened a connection for each, so
  against a slow mock server 1,000 producers used up 20,000 file descriptors. The bound is now 6,000 for all together.
- The client library left out a repeated window in silence, which would have hidden that fault from the check. It now tells
  its listener.
- The live view showed the age of `progress`, sampled on whole seconds. That is just before a pane closes, so it was about
  200 ms at best. It now shows each second's slowest result.

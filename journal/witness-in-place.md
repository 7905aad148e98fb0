# Lengthening the witness in place

**The problem.** A data folder's [witness](bugs/g12-folders-put-back-lose-records.md) grows with each sync of the Raft log, so that no tool can skip it when it puts a copy back. Its time must stay the one in its name.
To change both at once, each sync listed the folder, made a file, dated it and renamed it, before anything was acknowledged. That cost three times the sync.

| Option | Verdict |
|---|---|
| Lengthen it in place, and put its time back | A crash between the two calls leaves the wrong time, so the folder counts as a copy and its voter must catch up first |
| Mark that moment in the file's mode or length | A copy that was made in that moment would then never show |
| Put the count in its name | One call, but a copy of a running node could miss the file |
| Swap two files by links | Still two changes to the folder at each sync |
| **Lengthen it and then a twin, both in place** | Chosen |

A witness with the wrong time is excused only if its twin has the time in its name, and is exactly one step shorter. A tool that puts back an earlier state finds both changed, and gives both new times. One that missed the twin leaves it no shorter.
The twin has the name of the old draft, which release 0.5.0 passes over. If that release starts on a folder whose node crashed in the gap, it takes it for a copy, which is the safe mistake.

These are for an append of 300 bytes and its sync on ext4, in three alternating runs of 3,000 on a busy VM.

| | CPU, µs | Time, µs |
|---|---|---|
| A new file each time | 215; 185; 161 | 511; 657; 409 |
| In place, with a twin | 87; 77; 71 | 363; 263; 235 |
| No witness | 46; 48; 48 | 257; 223; 226 |

At a hundred syncs a second on each of three voters, that is about 0.03 cores. `FileDiskTest` leaves the folder as a crash at each step would, and checks both it and a copy of it.

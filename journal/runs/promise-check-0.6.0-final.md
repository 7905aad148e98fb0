# The last promise check of 0.6.0

A model that wrote none of the product recorded what clients sent and got back while nodes failed under load, and judged the record against [the promises](../../promises/PROMISES.md).
That list now has this release's as P123 to P137. No earlier check of this release had more than seven nodes, real power cuts or an hour's run.

It had two rounds. The second began on e1a07958, and part of it was repeated on 308470bc, which adds [one fix](../bugs/a-hole-just-after-a-stall.md). The final code, 1a714caa, mends that fix. Only the outside check and the promise checker ran on it, on one machine. **VMs** are separate virtual machines in three racks, joined by tunnels, with two cores each unless the row says otherwise. A power cut there drops every write that was not synced.
**Local** runs of the first round shared 18 cores with three to eight times as much work, so they say nothing of delay.

The questions for the VMs were these. Does the new routing keep every record and window where it races and relays by its own thresholds, through power cuts and faults that last? Does a cluster that is half 0.5.0? How late are results in a roll?

## The ten promises

No run lost or repeated an acknowledged record. No value was shown to be wrong, but F and I rest partly on inference.

| Promise | Verdict | Evidence |
|---|---|---|
| Saved | Kept | Fourteen power cuts of all 24 or 12 machines, seven of them in the second round, and lost, old and damaged disks |
| Final | Kept | Every run, and windows of up to an hour. See F and I |
| Seen | Kept | Every run of the outside check and of the promise checker |
| Refused, not dropped | Kept | Thousands of 429s in recoveries, and the drill of an overload |
| Prompt | **Broken** in some runs | 24 VMs passed the storm with a p99 of 188 ms, once. With the warm-up cut to 15 s, their calm had 356 ms. `demo` failed twice on busy cores. Overload's delay was not checked |
| Never silently stale | Kept in the second round and on VMs. **Broken** on starved cores | Silences of 2.0 to 3.0 s, in seeds 690002, 690006 and 690021 |
| No amnesia | Kept | Empty, old and damaged disks, on up to 24 machines |
| Contained | **Broken** | In the soak a bystander was late twice, by up to 2.3 s. No node stopped, and `DROP` always worked |
| Not our delay | Kept by the contract's words, with one failed check **open** | See K |
| Told | Kept, with [W61](../bugs/w61-last-notice-after-the-end.md) | Every row counted or was in a notice. Some `lost` lines were needless: see D and J |

**The outside check passed five new seeds of five on 1a714caa,** and four of five on each of the two commits before. Nothing that changed since concerns those two failures, so they stay open. **No roll kept results within 1 s**, though every answer was right.
P123, P125, P127, P128 and P137 were kept on VMs, as far as the rows below go.

## The second round

Each local run had at least six cores, with some other work on them.

| Check | Commit, and seed | Nodes and faults | Result |
|---|---|---|---|
| The outside check | 1a714caa, 690301 to 690305 | 3 or 5 local. Three to five faults each | All kept |
| `promises local`, and with `--secure`, for 60 s | 1a714caa, 690307 and 690306 | 5 and 3 local. Five and four faults | Kept |
| The outside check | 308470bc, 690201 to 690205 | 3 or 5 local. Four to seven faults each | Four kept. **690204 failed P25**: see J |
| The same | e1a07958, 690101 to 690105 | The same | Four kept. **690105 failed P25**: see J |
| `promises local`, and with `--secure` | 308470bc, 690207 and 690206 | 5 and 3 local. Six faults each | Kept |
| The same | e1a07958, 690107 and 690106 | The same | The first was kept. **With TLS, 15 windows had no mark**: see K |
| The outside load and judge | 308470bc, 690211 | 24 VMs. Two power cuts of all on slow disks, 16 s apart, and one with a lost disk | 1.9 million rows. Kept |
| The same, beside the Python client, a sink of many alarms and `ingest --replace` | e1a07958, 690111 | 24 VMs. Four power cuts of all, one with a lost disk | 3.1 million rows. **P19 failed** once: see C. The three others were kept |
| The outside load and judge | e1a07958, 690112 | 24 VMs. A leader paused and a rack cut off for 25 s each, stolen time on lossy links with a killed leader, and a rack's power | 3.9 million rows. **P19 failed** six times: see C |
| The storm, a million records a second and 20,000 queries | e1a07958, 690113 | 24 VMs, with the default warm-up and no fault | Passed. 1,207,122 windows, with a p99 of 188 ms |
| `promises roll`, 200,000 records a second | e1a07958 | 3 local, with the default warm-up and then with none | 3,231,104 windows right. **`no_long_stall` failed** in both, at 1.8 and 2.2 s. Not traced |
| The contract's check against SQLite | e1a07958, 690108 | 5 local. Five kinds of fault | Kept |
| The soak, for 150 s | e1a07958, 690109 | 3 local | **`the_bystander_is_prompt` failed** twice. All else was kept |
| The drills `probes` and `demo` | e1a07958, 690110 | Local | The first was kept. **`demo` failed**: its answers were right, but a stall marked them. Not traced |

## The first round

| Check | Commit, and seed | Nodes and faults | Result |
|---|---|---|---|
| The outside check's load and judge | 042224fe, 690011 | 24 VMs. Four power cuts of all, one of them in the recovery from another and one with a lost disk. One of a rack | 2.5 million rows, and every window right. **P37, P26 and P85 failed**: see A and B |
| The same | 042224fe, 690012 | 24 VMs. A leader paused for 25 s, a rack cut off for 26 s, a one-way cut, lossy links with a killed leader, and a power cut of a rack in a three-way partition | 4.4 million rows. Kept |
| The storm, a million records a second | 042224fe, 690013 | 24 VMs. A paused leader, a rack cut off, a rack paused, and a power cut of all | 123 million records and 1,657,470 windows, all right. Results were 20 s late after the cut. The calm before any fault had a p99 of **356 ms** |
| The outside load and judge, in a roll from 0.5.0 | 085a1cd3, 690014 | 12 VMs. A partition and a power cut of all while half were on each release, then the rest and `finalize` | 2.6 million rows. **P19 failed**: see C |
| The outside load and judge | 085a1cd3, 690015 | 12 VMs. Stolen time beside a killed leader and beside two deaf nodes, an old disk, and a power cut on slow disks | 2.3 million rows. **P25 failed**: see D |
| The Python client, a sink of many alarms and `ingest --replace`, beside 690012 and 690015 | The same | The same, and the command was killed 19 times | 361,383 rows once and in order. The webhook had all 57,644 changes of 68 alarms once. No mixture in 11,000 ticks |
| The storm, in a roll forward, back and forward | 085a1cd3, 690016 | 3 VMs of four cores, with the default warm-up. 200,000 records a second | 1,745,902 windows right. **Results were up to 13.4 s late**: see E |
| `promises roll`, at that rate | 042224fe, 589788 | 3 local, on quiet cores, with no warm-up | 1,081,624 windows right. **`no_long_stall` failed**, at 18 s: see E. A first try, seed 172311, ended when a starved 0.5.0 node did not give its level |
| The mix `utility` for 61 minutes, with 4,000 queries | 042224fe, 690001 | 3 local. 24 kills | 183 million records and 2,688,835 windows. **Two were called wrong and two missing**: see F. It failed on delay too |
| The outside check, meant for an hour | 042224fe, 690002 | 5 local. 25 faults, of which 11 lost, rolled back or damaged a disk | It ended after 17 minutes. **P37, P21 and P28 failed**: see G |
| The outside check for an hour, with windows of up to an hour | 042224fe, 690006 | 5 local. 156 kills, pauses and cuts | 7.8 million rows. All windows of aggregates, alerts and alarms were right. **P18, P21, P25, P26 and P85 failed**: see I. **P28 failed** 12 times, with silences of up to 3.0 s |
| The outside check | 4ec3dcfc, 690003 | 12 local. Stolen time, a cut-off and kills | **P26 and P85 failed**, by the known [W61](../bugs/w61-last-notice-after-the-end.md). A first try at 042224fe ended for want of `nft` |
| The same | 4ec3dcfc, 690021 and 690022 | 3 and 5 local. Kills and pauses | **Both failed P26 and P85** by W61, and **P36** with stalls of 5.0 to 6.2 s. The first also **failed P28**, with a silence of 2.5 s. The load average was about 125 |
| `promises local --secure` | 042224fe, 690004 | 3 local, with TLS and tokens | Kept |
| The drills | 042224fe and 4ec3dcfc, 690005 | Local | Kept, except that **`demo` failed** on delay and **`probes` failed once**: see H. Kafka's was not exercised |

## The failures, traced

| | What failed | Trace |
|---|---|---|
| A | Not ready 150 s after a fault | The plan cut the power again every 45 to 70 s, and a node of two cores warms up for 60 s. It was ready 68 s after the last cut. The plan was wrong |
| B | A new reader's first `late` notice had rows that the judge did not expect | Its input was 10 s behind, so it gave those windows and was told of the rows that they lack, as the manual says. The judge allowed 5 s. It now begins such a reader at the first window that it gave, and then the notice is exact |
| C | Two `SELECT`s had a window too many | Each equals the subscribers' window. They ended 4 and 7 ms after the reply by the client's clock, which was at least 18 ms behind the nodes'. The judge takes all to have one clock. In the second round, the six that were looked at ended 1 to 15 ms after it |
| D | 11 `lost` lines of an alarm on measured time had no late row | The five that were looked at came while a node that served the stream was deaf to its peers. Its two producers got through elsewhere within 1.2 s, yet marks went on for about 10 s. They warn needlessly. **It is open** |
| E | Results were late in a roll | On the VMs, the first pass had at worst 1.3 s. Four later restarts had 7 to 13 s, each for as long as one node was warming up, while acks queued with no 429. One of those was with two 0.5.0 nodes serving. Two such nodes may not carry 20,000 requests a second, but **that is not proven**. The local run was 7 s late on cold 0.5.0 nodes before any restart, and had 5.1 s in a later restart |
| F | Two alarms changed in a later window than the reference's | Both raise on a `MAX` and clear on an `AVG`, and both windows overlap a stop of the ticks for 1.5 s. A clear needs the raising condition to be surely false, so the alarm holds back. The log names one of the two as holding back, and one node that is paused does the same and gives a `lost` line. The mixes' reference does not know that rule. The lines themselves had expired, so they were not read |
| G | A node with an empty disk was not ready in 150 s | It was fetching about 250 batches a second, and had 5,892 to go. On quiet cores, with a log of like size, that took 22 s. The check then skipped its reading of the log, and so called windows wrong that held unanswered requests. With the log read from the kept folders, every window is right. Three failures remain: that recovery, two silences of 2.0 and 2.1 s, and one ack after the data had jumped by 100 s, which the judge wrongly wants believed at once |
| H | `status` named a killed node and still said `ready` | The drill takes any problem that names the node for its death, and the node had just been cut off for 4 s. It did not print the problem, so **that is not proven**. It does now, and the same seed passed at 4ec3dcfc |
| I | 347 windows of meter arithmetic differed, with their notices, and a hold seemed to last 34 minutes | That stream had over 256 holds, and its list gave the older ones as one, where the manual says that it has the last 256. The judge works out the watermark from that list, so it had the wrong one. For `INCREASE`, each window that differs lies in that stretch and is marked or absent, and all 1,461 after it are right. The 90 acks of that stream that failed lie there too. `LAG` and sessions were not gone through. Five more acks failed on the stream whose watermark follows the data, and look like G's |
| J | 85 and 100 `lost` lines had no late row | In both, marks began 20 s after the first of several holds that were under 3 s apart, and lasted until the last had ended. So the bound of 20 s seems to count across them, where the judge wants one listed hold of that length. They warn and hide nothing. The judge was left as it is, and **both seeds are open** |
| K | 15 windows lacked late rows and had no mark | In the case that was read, the producer had got through elsewhere 0.3 s after a node was paused, and then sent the rows to that node. By promise 9 it no longer served the stream, and the rows were in `late` notices. The checker takes a node to be left only if it refuses connections. But the manual has a producer that takes nodes in turn stay away for longer first, and that was not worked out here. **The seed is open** |

A leader that woke from a pause of 25 s also logged that the voters' clocks had jumped. They had not, and no stamp was off.

## Not checked

On the final code: power cuts, more than five nodes, an hour's run, a roll, the soak and the drills. On any: TLS beyond three local nodes. More than 24 nodes, and delay at 2 million records a second or in an overload. Kafka, MQTT, patterns, `apply` and the console. Alertmanager, and P124, P126 and P129 to P136.
The Python client's cursor file, `UnsentRowsError`, and a sink's alarms that are dropped or stopped.

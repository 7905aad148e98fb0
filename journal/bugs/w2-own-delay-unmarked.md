# W2: the cluster's own delay shortened windows and blinded alarms, unmarked

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A reading waited 30 s in a paused node. Its window gave no line, and its alarm no raise | A mark rode only on a line that had rows | A spell past the bound is now a loss too. Alarms on records give a `lost` line for each such second, and mark what is raised |
| A node was paused for 45 s, and 9 of 20 windows were short | Only an absence's start and end were marked | The view keeps whose rows are `Stranded`, and each second marks their streams |
| A paused entry node, or 429s, raised `COUNT(*) < 1` | Signs of delay reached only timers and measured time | `RowsDelayed` marks that stream's windows on `accepted_at`, their alarms and their readers |
| So did a stall of 0.8 s, and a window that began 6 ms before an outage's end was unmarked | A gap needed 1 s, and ended at a rounded tick | A stall counts from 0.4 s between ticks, or 0.45 s of a node's silence or a request's wait. Its mark lasts until retries have landed |
| Two pauses of 0.65 s made on-time rows late | Each patience began afresh | A node times its own timers, and dates a request from when they last ran on time |

## Choices

- **Delays mark, and hold no alarm back.** One greedy producer could otherwise blind a low-count alarm for as long as it liked.
- **A hold alone marks nothing.** A stream with a short delay is held after 0.15 s, which a healthy cluster can reach. So a stall is a sign of its own, and a body gets 1 ms for each 8 KiB.
- **No `lost` lines on `accepted_at`.** The rows count, in later windows that are marked.
- **A node that does not answer marks every stream for 5 minutes.** Marking only the streams that it had served misses a producer that tries it for the first time.
- **Line protocol names its streams in the body,** which a refusal has not read. Such a 429 marks the streams that the node's line protocol has written to.

## Failed attempts

- Joining empty windows into one `lost` line a second does not work. A window with rows splits the line, and its first half would then belong at a place that has been delivered. Only windows that close at one moment are
  joined. A long stall is therefore always held, so that a weekend's shutdown is one line.
- Reports every 150 ms would tell a stall from a hiccup, but they cost slow links too much: a test of a flood failed. The leader goes by any frame from the node instead.
- A delay reaches 3 s ahead, and a reader that was created inside one had no mark. Seeds 2, 9 and 13 found that.
- A killed node that had been given up on took connections for 2 s as it started again, and rows that waited there were late and unmarked. The outside checker found that. An open port now begins a new wait.
- Just after all nodes were paused, the leader's time seemed ahead of the voters' old readings. That had always marked measured windows, and would now have told of losses. A lead marks nothing while the watermark is held.

## A stall's first half second

Results are final within 300 ms, and a silent node was noticed after 450 ms. So a window on `accepted_at` that closed in between was short, with no mark. Nothing
can tell a stall from a hiccup that soon, so the window now waits for the answer.

Each node sends the leader a `Vouch` every 50 ms, up the tree and outside the log. It says how long its oldest request is overdue.
While one is missing, each tick has `Unsealed`, and shards with windows close none past that time. A later `RowsDelayed` reaches back to it. A node that is silent for 0.35 s, or
refuses connections, has stalled. Most alerts do not wait, so a derived stream's watermark does: seed 14 found their readers unmarked. A new leader doubts every node until it hears from it.

| Option | Why not |
|---|---|
| Call 100 ms a stall | A pause of the collector would mark a healthy run |
| Hold the ticks back | Every other node's rows would be accepted late too, and a hiccup would leave that unmarked |
| Leave the verdict to the reports | Tried first. A killed node's window came after 451 ms and a paused one's after 252, where `RerunsTest` allows 250. With a verdict after 0.4 s it was 253 |

The cost: 20 small messages a second from each node. When one pauses, windows of all streams wait for as long, up to 0.35 s, where a rerun used to hide that.
They also wait by as much as a request takes over 0.2 s. A shard's lag leaves that wait out. At first it did not, so credit shrank, requests waited longer, and a cold cluster refused 64 to 100 requests in 4,000 where it had refused up to 5.
It has not been measured on a large cluster. `StallOnsetTest` holds it.

At first only nodes with rows in their last 5 minutes vouched, and alarms on records never waited. So an idle node's first rows, and a timer on `accepted_at`, were covered only from 0.5 s into a
stall. Now every node vouches. A shard of alerts that has had an alarm with such timers waits for the seal, and from the fifth edition a `RowsDelayed` marks them.
The cost: an idle node's pause delays windows too, and the alerts that share a shard with such an alarm wait as long. To wait only when a timer is due would gain little, since a silence over many keys always has one.

## What is left

A window can still lack, unmarked, a stalled node's rows of its last 70 ms, or 0.2 s if only requests stand still. That is as long as a healthy node may take.

## Tests

`HeldUpRowsTest`, `MeasuredAlarmTest` and `MeasuredAlarmSimulationTest`. Every seed now has `NotOurDelay`, which goes by what producers saw, and `SameOnReplicas`. The promise checker records its own outages, wants them
marked to the very end, and has a fault of under 1 s. `GapTest` allowed no mark 1.5 s after an outage. It now demands one for 2.5 s, and allows none 1.5 s after that.

The outside checker's judge took every alarm to be on `accepted_at`, where a `lost` line is wrong. Its copy allows them for the one alarm on measured time, and now demands them:

```diff
--- a/judge.py
+++ b/judge.py
@@ -301,7 +301,7 @@
                 q = s.life[name][0][0]; size = q.get("size", 3000)
                 # The line is final before any late row arrives, so a hold that ran to its bound is cause enough.
                 bound = any(h["until"] - h["from"] >= 20000 and h["from"] < z + s.o["delay"] for x in s.n["holds"] if x["stream"] == q["stream"] for h in x["reply"].get("holds", []))
-                s.check("P25", q["clock"] != "accepted_at" and (bound or any(stream == q["stream"] and a - size <= ts < z for stream, ts, *_ in s.on_time_late)), "a lost line has no late row", name, a, z)
+                s.check("P25", (q["clock"] != "accepted_at" or q["shape"] == "held-alarm") and (bound or any(stream == q["stream"] and a - size <= ts < z for stream, ts, *_ in s.on_time_late)), "a lost line has no late row", name, a, z)
                 s.check("P10", not any(a < e <= z and a <= json.loads(line)["window_start"] for e, line in s.results[name].items()), "a lost line covers a window", name, a, z)
                 for k, sub in s.subs.items():
                     if name in sub["cursors"] and name not in sub["failed"] and sub["from"][name] < z <= max(sub["cursors"][name], sub["progress"]): s.check("P26", (name, a, z) in sub.get("lost", ()), "a subscriber missed a lost line", k, name, a, z)
@@ -313,6 +313,10 @@
                 if line and b'"gap":true' not in line or not line and name in ("m_total", "increase") and not overlaps(s.lost[name], ts, ts + 1): bare.append(name + " (no line)" * (not line))
             s.check("P22", not bare, "rows sent on time were late, and their windows " + ("have no mark" if any("(" not in x for x in bare) else "gave nothing") + " (producer with one URL)" * (q.get("style") == "pinned"),
                     stream, rows, "rows at", ts, s.doing(ts), bare, "accepted", q["reply"]["accepted_at"] - ts, "ms later; tries", [[t[0] - ts, t[1] - ts, t[2], t[3]] for t in q["tries"][:3] + q["tries"][3:][-2:]])
+        # The alarm on records in measured time never sees a late reading. Its lines are in the log's time.
+        told = s.lost["a_held"] | {(e - 1, e) for e, line in s.results["a_held"].items() if b'"gap":true' in line}
+        for stream, ts, rows, q in s.on_time_late:
+            if stream == "g": s.check("P23", overlaps(told, ts, q["reply"]["accepted_at"] + 1001), "an alarm missed a reading that was sent on time, and did not say so", ts, s.doing(ts))
         s.v.facts["rows sent on time that were late"] = late
         for name in ("a_silent", "a_quiet", "a_r_silent", "a_r_quiet"):
             for e, line in s.results[name].items():
```

It also asked for the holds over a connection that had been idle since its start, got no answer, and so found no cause for any `lost` line:

```diff
--- a/check.py
+++ b/check.py
@@ -76 +76 @@
-        for x in "rg": c.note("holds", stream=x, reply=(lambda a: json.loads(a[1]) if a[0] == 200 else {})(http.ask(0, "GET", f"/v1/streams/{x}/holds")))
+        for x in "rg": c.note("holds", stream=x, reply=(lambda a: json.loads(a[1]) if a[0] == 200 else {})(Http(o["port"], c.n).ask(0, "GET", f"/v1/streams/{x}/holds")))
```

## Cost

Reports name the producers of all streams. A node that dies or restarts marks windows on `accepted_at` until it is back or no longer waited for. While it is away past the
bound, alarms on the marked streams' measured windows hold back, and each empty window is a line.

# The narrowed promises that concern answers

A model read each exception in the [list of promises](../promises/PROMISES.md) that concerns answers, and asked whether it still allows a wrong one with no warning. The verdicts come from reading, except where a test is named.

## Those that did, and were fixed

| Promise | Exception | Fix |
|---|---|---|
| P90 | Queries from before 0.4.0 keep their rules | Those of 0.3.0 now [mark dips, jumps and resets](bugs/a25-old-increase-marks-no-reset.md) |
| P120 | A late row or a gap may change later matches | A mark in the results that are searched had no `onward` notice ([M3](bugs/m3-marked-window-hides-a-match.md)), and nor had [`run`](bugs/a21-notes-of-run-reach-too-little.md). Marks on all later matches would never end, so the notice is the warning |
| P104 | An alarm on `RAISED` stops after an accepted loss | That is an error line. But after a restore it went on, and was [wrong past its notice](bugs/a20-raised-count-is-wrong-after-its-notice.md) |

## Those that are told, or refused

| Promise | Exception | Why it is not silent |
|---|---|---|
| P5 | Offsets are given out again after a loss or a restore | Subscribers get a `lost` notice. What the lost end had used cannot be known |
| P7, P29 | A request that was passed on gets 503. A reader that is behind ends in `error` | Each is an error |
| P16 | A read of all alarms may be old | That alarm has `gap` |
| P21 | Steps and sessions go by 200 ms | That decides which rows are late. Each is in a notice, which is `onward` |
| P22, P78, P89 | The watermark waits only for some producers, and only so long | Any row that then misses its window is in a `late` notice |
| P31 | A long request's `starts_at` differ | Each reply has its own, and each query is exact from it |
| P75 | 100 far stamps move a watermark | They look like data after a hole. The rows that this makes late are in notices |
| P85 | First and last notices count whole seconds, and some rows may be told again | It errs only towards telling more. One needless repeat [was fixed](bugs/a24-second-backfill-tells-rows-again.md). A cursor with only `after` has no position among notices, so it must get some again or miss some |
| P87 | A cursor with no `life` may be told though it missed nothing | Two queries can have given that same cursor, so the other choice is silence. [W12](bugs/w12-false-410.md) is alike |
| P101 | Results that expire give a `lost` notice | That is the warning |
| P115 | A query over results cannot be backfilled | The statement is refused |

## Those that no fix can close

| Promise | Exception | Why |
|---|---|---|
| P23 | An outage's first 0.16 s may have no mark | Windows close before a stall can be told from the usual time between ticks. To wait longer would delay every result, and would only move that edge. Each row still counts once, at its `accepted_at` |
| P23 | A slow backlog lands unmarked | It looks like a real burst ([W21](bugs/w21-marks-end-before-backlogs.md)) |
| P24 | All nodes adopt a wrong clock that they start with | They have no other source of time |
| P60, P109 | `tail` into a pipe, and a restored sink, may repeat lines | Neither can ask its receiver what it has. A repeat has the same `window_end` |
| P90 | An `INCREASE` of release 0.2.0 marks no reset | Its stored plan is a plain sum over `LAG`, like a user's own. `upgrade status` names it |
| P105 | A request that was given up may enter after later ones | The cluster cannot know that it was given up. Results equal the serial run of the log |

## Those that are a definition

| Promise | Exception | Verdict |
|---|---|---|
| P119 | A skip that the standard calls an error goes on | The standard has no answer there to differ from. Each match fits the pattern, and the rule is in the manual and in the reference search. To stop would blind every other key for one key's rows |
| P90 | An older query counts a step that ends on a window's edge in the next window | Its readers and stored results were made by that rule. To change it in a running query would count one step twice or never. `upgrade status` names the query |

# Marks of two strengths

A mark is a whole window's, and says nothing of keys. In 0.5.0 every mark in a derived stream was a gap to the alarms above it. So one new meter in each window, which a large fleet always has, kept an alarm
on `INCREASE(wh) < 1` from raising a stuck meter in 17 windows out of 17 ([B5](bugs/b5-one-odd-key-blinds-every-key.md)). Busy new sessions did the same ([M4](bugs/m4-alarm-holds-back-for-new-sessions.md)).

The options were weighed on what they get wrong. None was benchmarked.

| Option | Why not |
|---|---|
| A mark for each key | An aggregate, a join or a new key in any layer loses it, and every row would pay for it |
| Each operator says how strong each of its marks is | That is some twenty places in steps, sessions, patterns and alarms. And one silent key whose step crosses last week's stall would still blind all the others |
| Call every mark in a piece weak, and leave strong ones to the ticks, which already pass stalls on | Ticks do not pass on accepted losses, missed rows or handovers. The node that writes the piece could look them up, but results can reach it before their tick |
| **A mark is strong if the log has a stall or a loss in the result's own time** | Chosen. It is decided in one place, `Results.noteOf`, whichever operator made the mark |

## The way of a weak mark

The note in front of a stored window had a byte for the mark, and it is now 2 for a weak one. A piece brings weak marks beside its others, in `Condition.WeaklyMarked`. The sequencer pauses the watermark at each, as it does
for a strong one, and makes `WindowsDoubted`. The shard keeps them in `WeakMarks`, which marks results but is no part of what `WindowAlarm` calls a gap. Subscribers see no difference.

No tick passes a weak mark to the layer above, since ticks know nothing of the windows that it will touch. So each reader gives a `lost` line for such a window if it has no rows, as it already did above any operator with marks of its own.

The first idea was to treat weak marks as the cluster's delays are treated, which hold nothing back but stand a hold still. That is wrong for a mark that is in every window: no hold would ever break, and
a condition that is met every other second would raise `FOR 2 SECONDS`. `WeakMarksTest.norDoTheyMakeAHoldStandStill` has that case.

Replicas first disagreed on the strength of a `lost` line of an alarm on records. Its shard does not wait for the verdict on a stall, so one replica had heard of a delay that reached back and another had not.
Delays now count only for windows, whose shards do wait.

## What it costs

A low sum can now raise because a new meter's first step is missing from it, or because a session lost rows in a stall and ended after it. That change is marked. In 0.5.0 it was held back, with every other key's.

A delay of the cluster's own is still strong in the layers above, though it holds back no alarm on the stream itself.

# `kafka out`: notices go to the topic of losses, once

Consumers of results expect only rows, so notices go where `lost` lines do.

A late notice has a position, which the cursor stores. A `delayed` or `lost` notice has none: after a restart the cluster tells it again while any window to come overlaps it, and joins what it had told in pieces.

| To write those once | Verdict |
|---|---|
| Compare each message with the last ones | The joined stretch equals none of them |
| Keep the highest `to` | A later loss can reach further back, and would be dropped in silence |
| **Keep the stretches that were told, and write only what is new** | Built, as `Told`. It has its own key among the cursors, so a window's entry stays small |

Notices that were committed without their cursors are found where `lost` lines are, and simply move the cursor on. A quiet query's cursor is stored every 30 s, or its `notices_after` would age past retention and give a needless `lost` notice.

A stopped query used to leave only a line in the connector's log. Its stop is now a message, and once it is replaced, so is the stretch that it left out. The first attempt ended that stretch at the progress that named the successor,
but a slower query can hold that back. It now ends before the successor's first window, or at its `starts_at` if that is earlier. The cursor stays before the stop until then, so a kill loses nothing.

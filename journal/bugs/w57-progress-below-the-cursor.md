# W57: `progress` below the cursor made a subscriber repeat windows

**Found by** the last promise check. In the drill `slow_node`, on starved cores, a follower heard 13 lines for 11 windows. It resumes from the last `progress`, as the contract says.
That it had met a node which trailed is inferred. The checker showed apart that a cursor 2 s ahead of a node gets a lower `progress`, in older builds too. The Java client takes the highest, and was safe.

**Cause.** A subscription's progress began at the node's own time if that was before its cursors.

**Fix.** It begins at the earliest cursor, if that is at most 10 s ahead. With several queries a window can come before a lower `progress`, so the manual now says to take the higher. The drill is unchanged.

**Test.** `CursorAheadTest` fails without the fix.

**Cost.** Progress stands still until the node has reached the cursor. A cursor that is over 10 s ahead still gets a lower one.

package dev.millrace.engine.window;

import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.GroupScratch;
import java.util.stream.IntStream;

/** Working memory that holds nothing from one window to the next. A shard has a {@link Shard} for each stream on measured time, and they all share it. */
public final class ShardScratch {
    final GroupScratch groups;
    final BodyMerger merger = new BodyMerger();
    final GroupColumns columns = new GroupColumns();
    final GroupBlock block = new GroupBlock();
    final int[] everyRow = IntStream.range(0, GroupRows.CAPACITY).toArray();
    final int[] passed = new int[GroupRows.CAPACITY];

    ShardScratch(Room room) {
        groups = new GroupScratch(room::mostScratchBytes);
    }
}

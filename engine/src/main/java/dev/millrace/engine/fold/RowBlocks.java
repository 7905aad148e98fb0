package dev.millrace.engine.fold;

import dev.millrace.engine.table.JoinScratch;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.TextPools;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;

/** A graph's blocks, for the schemas that it has read most lately. One for each of 10,000 streams would take a gigabyte. */
final class RowBlocks {
    private static final int MOST_COLUMNS = 512;

    final JoinScratch joined = new JoinScratch();

    private final RuleChange rules;
    private final Object2ObjectLinkedOpenHashMap<Schema, RowBlock> oldestFirst = new Object2ObjectLinkedOpenHashMap<>();
    final TextPools texts = new TextPools();
    private int columns;
    private long mostBytes = Long.MAX_VALUE;

    RowBlocks(RuleChange rules) {
        this.rules = rules;
    }

    /** The block in use is kept whatever it takes. */
    void limitTo(long bytes) {
        mostBytes = bytes;
        texts.limitTo(bytes / 2);
    }

    /** Valid until the next call. */
    RowBlock of(Schema schema) {
        RowBlock block = oldestFirst.getAndMoveToLast(schema);
        if (block == null) {
            columns += schema.types().size();
            while (!oldestFirst.isEmpty() && (columns > MOST_COLUMNS || bytes() > mostBytes)) {
                columns -= oldestFirst.firstKey().types().size();
                oldestFirst.removeFirst();
            }
            block = new RowBlock(schema, rules, texts);
            oldestFirst.put(schema, block);
        }
        return block;
    }

    void clear() {
        oldestFirst.clear();
        joined.clear();
        columns = 0;
    }

    long bytes() {
        return (long) columns * ColumnBatch.MAX_ROWS * Long.BYTES + texts.retainedBytes() + joined.retainedBytes();
    }
}

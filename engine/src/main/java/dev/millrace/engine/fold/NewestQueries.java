package dev.millrace.engine.fold;

import dev.millrace.engine.RegisteredQuery;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * For each fold of a template, a copy of what names its newest query, unless that has been ended. Every partial asks
 * this of every fold that matched, and reaching the query itself costs three cache misses.
 */
final class NewestQueries {
    private static final int STARTS_AT = 0;
    private static final int ID = 1;
    private static final int PARTITION = 2;
    private static final int FIELDS = 3;

    private long[] fields = LongArrays.EMPTY_ARRAY;

    void set(int slot, @Nullable RegisteredQuery query) {
        fields = LongArrays.grow(fields, (slot + 1) * FIELDS);
        fields[slot * FIELDS + STARTS_AT] = query == null ? Long.MAX_VALUE : query.startsAt();
        if (query != null) {
            fields[slot * FIELDS + ID] = query.id();
            fields[slot * FIELDS + PARTITION] = query.partition();
        }
    }

    void copy(NewestQueries from, int fromSlot, int slot) {
        fields = LongArrays.grow(fields, (slot + 1) * FIELDS);
        System.arraycopy(from.fields, fromSlot * FIELDS, fields, slot * FIELDS, FIELDS);
    }

    boolean isLiveAt(int slot, long time) {
        return fields[slot * FIELDS + STARTS_AT] <= time;
    }

    /** Reads both ends of the slot's fields, and returns something of them. */
    long touch(int slot) {
        return fields[slot * FIELDS] + fields[slot * FIELDS + FIELDS - 1];
    }

    long id(int slot) {
        return fields[slot * FIELDS + ID];
    }

    int partition(int slot) {
        return (int) fields[slot * FIELDS + PARTITION];
    }
}

package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Until when an alarm's keys are shelved, whether or not they are raised. It never changes. */
record Shelves(Map<Bytes, Long> untilByKey, NavigableSet<Long> ends, boolean areGone) {
    /** Those of an alarm that was dropped or has stopped. */
    static final Shelves GONE = new Shelves(Map.of(), Collections.emptyNavigableSet(), true);

    private static final int BYTES_PER_KEY = 120;

    /** From the answer to a {@link dev.millrace.engine.Lookup.Shelved}. */
    static Shelves of(ResultLine answer, long life) {
        if (!(answer instanceof ResultLine.Raised shelved)
                || shelved.query().isDropped()
                || shelved.query().startsAt() != life) {
            return GONE;
        }
        Map<Bytes, Long> untilByKey = new HashMap<>();
        Rows rows = new Rows(
                1 + AlarmRow.keyCountOf(shelved.query()), shelved.keys().rows(), 0);
        for (Bytes row = rows.next(); row != null; row = rows.next()) {
            ByteReader in = new ByteReader(row);
            Long until = (Long) Objects.requireNonNull(ResultValues.read(in));
            untilByKey.put(in.getRaw(in.remaining()), until);
        }
        return new Shelves(untilByKey, new TreeSet<>(untilByKey.values()), false);
    }

    /** It is in the past, or 0, for a key that is not shelved. */
    long until(Bytes key) {
        return untilByKey.getOrDefault(key, 0L);
    }

    boolean anyEndsIn(long after, long through) {
        Long first = ends.higher(after);
        return first != null && first <= through;
    }

    long heldBytes() {
        return (long) BYTES_PER_KEY * untilByKey.size();
    }
}

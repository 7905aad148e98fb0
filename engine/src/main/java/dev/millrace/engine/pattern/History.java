package dev.millrace.engine.pattern;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowPattern.Lag;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** What PREV needs of each key's last rows, whether or not they were in a match. A key has a run of <em>cells</em> in a few flat arrays. */
final class History {
    private static final int BYTES_FOR_A_SHORT_KEY = 24;
    private static final int BYTES_BESIDE_AN_OBJECT = 52;
    private static final long LOOKUP_WORK = 30;
    private static final long CELL_WORK = 4;

    /**
     * One column's last values, the newest first.
     *
     * @param first its first cell among a key's
     * @param targets for each value, the column of the pattern row that it goes to, or -1
     */
    private record Trail(int column, int first, List<Integer> targets) {}

    final int cellsOfAKey;
    private final List<Trail> trails = new ArrayList<>();
    private final int timeColumn;
    private final boolean hasTexts;
    private final LongConsumer onGrowth;

    /** Each key's first cell. Most keys fit in a long. */
    private final Long2IntOpenHashMap shortKeys = new Long2IntOpenHashMap(0);

    private final Object2IntOpenHashMap<Bytes> longKeys = new Object2IntOpenHashMap<>(0);

    private boolean[] hasValue = BooleanArrays.EMPTY_ARRAY;
    private long[] numbers = LongArrays.EMPTY_ARRAY;
    private @Nullable String[] texts = {};
    private int cellCount;
    private long bytes;

    History(QueryPlan.Matches plan, LongConsumer onGrowth) {
        this.onGrowth = onGrowth;
        timeColumn = plan.keyCount();
        List<ColumnType> types = plan.recordTypes();
        List<Lag> lags = plan.pattern().lags();
        Map<Integer, Integer> depths = new TreeMap<>();
        for (Lag lag : lags) {
            depths.merge(lag.column(), lag.distance(), Math::max);
            depths.merge(timeColumn, lag.distance(), Math::max);
        }
        int cells = 0;
        for (Map.Entry<Integer, Integer> depth : depths.entrySet()) {
            List<Integer> targets = new ArrayList<>();
            for (int distance = 1; distance <= depth.getValue(); distance++) {
                int lag = lags.indexOf(new Lag(depth.getKey(), distance));
                targets.add(lag < 0 ? -1 : types.size() + lag);
            }
            trails.add(new Trail(depth.getKey(), cells, List.copyOf(targets)));
            cells += targets.size();
        }
        cellsOfAKey = cells;
        hasTexts = depths.keySet().stream().map(types::get).anyMatch(ColumnType.VARCHAR::equals);
    }

    void release() {
        grow(-bytes);
    }

    /** Sets the lags of the rows in hand, which are in order, and keeps what later ones will need of them. Returns the work. */
    long fill(StepRows rows) {
        int[] starts = firstCellsOf(rows);
        for (Trail trail : trails) {
            ColumnVector values = rows.batch.column(trail.column);
            for (int row = 0; row < starts.length; row++) {
                int newest = starts[row] + trail.first;
                giveLags(trail, newest, rows, row);
                shift(newest, newest + trail.targets.size() - 1);
                if (values.isNull(row)) {
                    hasValue[newest] = false;
                } else if (values.type == ColumnType.VARCHAR) {
                    putText(newest, values.texts[row]);
                } else {
                    putNumber(newest, OrderedLongs.of(values, row));
                }
            }
        }
        return starts.length * (LOOKUP_WORK + CELL_WORK * cellsOfAKey);
    }

    /** Shows each key, which may have zeros after it and lasts only until the next, and its first cell. */
    void forEachKey(ObjIntConsumer<Bytes> action) {
        ByteWriter key = new ByteWriter();
        Long2IntMaps.fastForEach(shortKeys, entry -> {
            key.truncate(0);
            action.accept(key.putLong(Long.reverseBytes(entry.getLongKey())).view(), entry.getIntValue());
        });
        longKeys.object2IntEntrySet().fastForEach(entry -> action.accept(entry.getKey(), entry.getIntValue()));
    }

    /** How many short and long keys there are. Then for each key and each of its cells: 0 for no value, or 1 and a number, or 2 and a text. */
    void write(ByteWriter out) {
        out.putUnsigned(shortKeys.size()).putUnsigned(longKeys.size());
        forEachKey((key, first) -> {
            out.putBytes(key.length() > Long.BYTES ? key : GroupKeys.withoutLastZeros(key));
            for (int cell = first; cell < first + cellsOfAKey; cell++) {
                String text = hasTexts ? texts[cell] : null;
                if (text != null) {
                    out.putByte(2).putText(text);
                } else if (hasValue[cell]) {
                    out.putByte(1).putLong(numbers[cell]);
                } else {
                    out.putByte(0);
                }
            }
        });
    }

    void read(ByteReader in, KeyRange keys) {
        // Keys come in the order of their hashes, which would crowd a table that had yet to grow.
        shortKeys.ensureCapacity(in.getCount());
        longKeys.ensureCapacity(in.getCount());
        while (in.remaining() > 0) {
            Bytes key = in.getBytes();
            int first = keys.contains(key) ? firstCellOf(key) : -1;
            for (int cell = 0; cell < cellsOfAKey; cell++) {
                int kind = in.getByte();
                long number = kind == 1 ? in.getLong() : 0;
                String text = kind == 2 ? in.getText() : null;
                if (first >= 0 && text != null) {
                    putText(first + cell, text);
                } else if (first >= 0 && kind == 1) {
                    putNumber(first + cell, number);
                }
            }
        }
        shortKeys.trim();
        longKeys.trim();
    }

    private void giveLags(Trail trail, int newest, StepRows rows, int row) {
        for (int back = 0; back < trail.targets.size(); back++) {
            int cell = newest + back;
            if (trail.column == timeColumn && hasValue[cell]) {
                rows.reaches[row] = numbers[cell];
            }
            int target = trail.targets.get(back);
            if (target < 0) {
                continue;
            }
            ColumnVector lag = rows.batch.column(target);
            if (!hasValue[cell]) {
                lag.setNull(row);
            } else if (lag.type == ColumnType.VARCHAR) {
                lag.texts[row] = Objects.requireNonNull(texts[cell]);
            } else {
                OrderedLongs.set(lag, row, numbers[cell]);
            }
        }
    }

    /** Moves each value of a trail one cell back, and forgets the oldest. */
    private void shift(int newest, int oldest) {
        for (int cell = oldest; cell > newest; cell--) {
            hasValue[cell] = hasValue[cell - 1];
            numbers[cell] = numbers[cell - 1];
        }
        if (hasTexts) {
            String forgotten = texts[oldest];
            grow(forgotten == null ? 0 : -BYTES_BESIDE_AN_OBJECT - forgotten.length());
            System.arraycopy(texts, newest, texts, newest + 1, oldest - newest);
            texts[newest] = null;
        }
    }

    private void putNumber(int cell, long number) {
        hasValue[cell] = true;
        numbers[cell] = number;
    }

    private void putText(int cell, String text) {
        hasValue[cell] = true;
        texts[cell] = text;
        grow(BYTES_BESIDE_AN_OBJECT + (long) text.length());
    }

    /** Short keys are looked up in a loop of their own, so that the cache misses overlap. No long key begins as a short one does. */
    private int[] firstCellsOf(StepRows rows) {
        long[] prefixes = new long[rows.batch.rowCount()];
        int[] starts = new int[prefixes.length];
        for (int row = 0; row < starts.length && !shortKeys.isEmpty(); row++) {
            prefixes[row] = GroupKeys.prefixOf(rows.key(row));
        }
        for (int row = 0; row < starts.length; row++) {
            starts[row] = shortKeys.getOrDefault(prefixes[row], -1);
        }
        for (int row = 0; row < starts.length; row++) {
            starts[row] = starts[row] < 0 ? firstCellOf(rows.key(row)) : starts[row];
        }
        return starts;
    }

    private int firstCellOf(Bytes key) {
        boolean isShort = key.length() <= Long.BYTES;
        int first = isShort
                ? shortKeys.getOrDefault(GroupKeys.prefixOf(key), cellCount)
                : longKeys.getOrDefault(key, cellCount);
        if (first < cellCount) {
            return first;
        }
        if (isShort) {
            shortKeys.put(GroupKeys.prefixOf(key), first);
        } else {
            longKeys.put(Bytes.of(key.toArray()), first);
        }
        grow(isShort ? BYTES_FOR_A_SHORT_KEY : BYTES_BESIDE_AN_OBJECT + key.length());
        cellCount += cellsOfAKey;
        if (cellCount > numbers.length) {
            int capacity = cellCount + cellCount / 4;
            grow((capacity - numbers.length) * (1L + Long.BYTES + (hasTexts ? Integer.BYTES : 0)));
            numbers = Arrays.copyOf(numbers, capacity);
            hasValue = Arrays.copyOf(hasValue, capacity);
            texts = Arrays.copyOf(texts, hasTexts ? capacity : 0);
        }
        return first;
    }

    private void grow(long change) {
        bytes += change;
        onGrowth.accept(change);
    }
}

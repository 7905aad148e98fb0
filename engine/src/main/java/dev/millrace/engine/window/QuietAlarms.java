package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.match.Operands;
import dev.millrace.engine.match.Residual;
import dev.millrace.engine.match.Residuals;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A short way for the records that change nothing in their alarms, which is nearly all of them. An alarm gets a row or two in a tick, and
 * waking it costs far more than judging them. So its entries are held until the tick's last, and all their rows are tested in vectors with
 * the alarms' constants as columns. A fold goes the long way only if some row raises or faults, or may clear a key or break its hold.
 */
final class QuietAlarms {
    private static final int CAPACITY = 512;
    private static final int MOST_ALARMS_OF_A_FOLD = 64;

    /** In bytes, times the alarms that read them. */
    private static final int LONGEST_HELD = 2048;

    /** A costlier condition goes the long way, where its work counts against its own alarm. */
    private static final long MOST_WORK_FOR_A_ROW = 256;

    /** The alarms of one fold, if they differ only in constants. */
    private static final class Watch {
        final FoldState fold;
        final Screen screen;

        /** For each alarm, the residual and constants of its raising condition, and then those of its clearing one. */
        final long[] uses;

        /** Its alarms have had no row since the two below were noted. */
        boolean isQuiet;

        /** As {@link Alarm#keyBits} and {@link Alarm#isSteady}, for all its alarms. */
        long keyBits;

        boolean isSteady;

        /** The tick in which all its entries must go the long way. */
        long stirredAt = Long.MIN_VALUE;

        Watch(FoldState fold, Screen screen, long[] uses) {
            this.fold = fold;
            this.screen = screen;
            this.uses = uses;
        }
    }

    /** The entries that are held for one shape of condition on one shape of row. */
    private static final class Screen {
        final Shape shape;
        final List<PartialEntry> entries = new ArrayList<>();
        final List<Watch> watches = new ArrayList<>();
        int folds;

        Screen(Shape shape) {
            this.shape = shape;
        }
    }

    private record Shape(Readings readings, Residual raises, Residual clears) {}

    /** Rows that wait for one condition, each with an alarm's constants and its watch. */
    private static final class Trials {
        final int[] rows = new int[CAPACITY];
        final int[] uses = new int[CAPACITY];

        /** Positions in the screen. */
        final int[] owners = new int[CAPACITY];

        int count;

        void add(int row, long use, int owner) {
            rows[count] = row;
            uses[count] = (int) use;
            owners[count++] = owner;
        }
    }

    private final Long2ObjectOpenHashMap<Watch> byQuery = new Long2ObjectOpenHashMap<>();
    private final Residuals conditions = new Residuals();
    private final Map<Shape, Screen> screens = new HashMap<>();
    private final List<Watch> stirred = new ArrayList<>();
    private final List<Screen> holding = new ArrayList<>();
    private final Map<List<ColumnType>, ColumnBatch> batches = new HashMap<>();
    private final Effort effort = new Effort();
    private final Evaluator evaluator = new Evaluator(effort);
    private final Operands operands = new Operands(CAPACITY);
    private final int[] everyRow = IntStream.range(0, CAPACITY).toArray();
    private final Trials raising = new Trials();
    private final Trials clearing = new Trials();
    private final int[] passed = new int[CAPACITY];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private long tick = Long.MIN_VALUE;

    /** The tick in which a fold changed, so that no more is held. */
    private long interruptedAt = Long.MIN_VALUE;

    /** Starts to take the fold's entries, if it can. It is not watched yet. */
    void watch(FoldState fold) {
        Readings readings = null;
        List<Expr> triggers = new ArrayList<>();
        for (StandingQuery query : fold.queries) {
            if (query.alarm == null
                    || query.alarm.onlyWakesOn == null
                    || fold.queries.size() > MOST_ALARMS_OF_A_FOLD
                    || (readings != null && !readings.equals(query.alarm.readings))) {
                return;
            }
            readings = query.alarm.readings;
            triggers.add(query.alarm.onlyWakesOn.raise().condition());
            triggers.add(query.alarm.onlyWakesOn.clear().condition());
        }
        long[] acquired = triggers.stream().mapToLong(conditions::acquire).toArray();
        for (int i = 0; i < acquired.length; i++) {
            if (Residuals.idOf(acquired[i]) != Residuals.idOf(acquired[i % 2])) {
                release(acquired);
                return;
            }
        }
        if (readings != null) {
            Shape shape = new Shape(
                    readings, conditions.get(Residuals.idOf(acquired[0])), conditions.get(Residuals.idOf(acquired[1])));
            Watch watch = new Watch(fold, screens.computeIfAbsent(shape, Screen::new), acquired);
            watch.screen.folds++;
            fold.queries.forEach(query -> byQuery.put(query.id, watch));
        }
    }

    /** Comes before a fold's queries change. What is held of the tick goes the long way. */
    void unwatch(FoldState fold, Consumer<PartialEntry> longWay) {
        interrupt(tick, longWay);
        Watch watch = fold.queries.isEmpty() ? null : byQuery.get(fold.queries.get(0).id);
        if (watch != null) {
            fold.queries.forEach(query -> byQuery.remove(query.id));
            release(watch.uses);
            if (--watch.screen.folds == 0) {
                screens.remove(watch.screen.shape);
                batches.remove(watch.screen.shape.readings.types());
            }
        }
    }

    /** All of this tick's entries go the long way, with those that are held. */
    void interrupt(long ofTick, Consumer<PartialEntry> longWay) {
        interruptedAt = ofTick;
        endTick(longWay);
    }

    /** Moves the entries that it does not take to the front, and returns their number. {@link #endTick} comes between those of two ticks. */
    int hold(PartialEntry[] entries, int count, long ofTick) {
        tick = ofTick;
        // They are all looked up first, so that their cache misses overlap.
        Watch[] watches = new Watch[count];
        for (int i = 0; i < count; i++) {
            watches[i] = byQuery.get(entries[i].queryId());
        }
        for (Watch watch : watches) {
            warmed += watch == null ? 0 : watch.uses.length;
        }
        int others = 0;
        for (int i = 0; i < count; i++) {
            if (watches[i] == null || !hold(entries[i], watches[i])) {
                entries[others++] = entries[i];
            }
        }
        return others;
    }

    private boolean hold(PartialEntry entry, Watch watch) {
        // A longer entry is a vector of its own, and its cost is counted.
        boolean fits = (long) entry.body().length() * watch.uses.length <= LONGEST_HELD;
        if (!watch.isQuiet || !fits || entry.faults() > 0 || interruptedAt == tick) {
            stir(watch);
            return false;
        }
        if (watch.screen.entries.isEmpty()) {
            holding.add(watch.screen);
        }
        watch.screen.entries.add(entry);
        watch.screen.watches.add(watch);
        return true;
    }

    boolean isHolding() {
        return !holding.isEmpty();
    }

    /** Hands on the held entries that may matter, and drops the others. */
    void endTick(Consumer<PartialEntry> longWay) {
        if (holding.isEmpty()) {
            return;
        }
        List<PartialEntry> stirring = new ArrayList<>();
        for (Screen screen : holding) {
            judge(screen);
            for (int i = 0; i < screen.entries.size(); i++) {
                if (screen.watches.get(i).stirredAt == tick || interruptedAt == tick) {
                    stir(screen.watches.get(i));
                    stirring.add(screen.entries.get(i));
                }
            }
            screen.entries.clear();
            screen.watches.clear();
        }
        holding.clear();
        stirring.forEach(longWay);
    }

    private void judge(Screen screen) {
        Readings readings = screen.shape.readings;
        ColumnBatch batch = batches.computeIfAbsent(readings.types(), types -> new ColumnBatch(types, CAPACITY));
        int row = 0;
        for (int i = 0; i < screen.entries.size(); i++) {
            Watch watch = screen.watches.get(i);
            for (ByteReader in = new ByteReader(screen.entries.get(i).body());
                    in.remaining() > 0 && watch.isQuiet;
                    row++) {
                if (raising.count + watch.uses.length > CAPACITY) {
                    test(screen, batch);
                    row = 0;
                }
                // Its offset and its length.
                in.getUnsigned();
                in.getUnsigned();
                for (int column = 0; column < batch.columnCount(); column++) {
                    ResultValues.read(in, batch.column(column), row);
                }
                list(
                        watch,
                        i,
                        row,
                        watch.keyBits == -1
                                || (watch.keyBits != 0 && (watch.keyBits & readings.bitOf(batch, row)) != 0));
            }
        }
        test(screen, batch);
    }

    private void list(Watch watch, int position, int row, boolean mayBeKept) {
        if (mayBeKept && !watch.isSteady) {
            stir(watch);
        }
        for (int at = 0; at < watch.uses.length; at += 2) {
            raising.add(row, watch.uses[at], position);
            if (mayBeKept) {
                clearing.add(row, watch.uses[at + 1], position);
            }
        }
    }

    private void test(Screen screen, ColumnBatch batch) {
        int rowLimit = raising.count;
        test(screen.shape.raises, raising, screen, batch);
        test(screen.shape.clears, clearing, screen, batch);
        batch.releaseTexts(rowLimit);
        batch.clear();
    }

    private void test(Residual condition, Trials trials, Screen screen, ColumnBatch batch) {
        int count = trials.count;
        trials.count = 0;
        ColumnBatch gathered = condition.gather(batch, trials.rows, trials.uses, count, operands);
        effort.allow(MOST_WORK_FOR_A_ROW * count, TextBlocks.BYTES, () -> false);
        int passedCount = evaluator.filter(condition.shape.condition(), gathered, everyRow, count, passed);
        for (int i = 0; i < passedCount; i++) {
            stir(screen.watches.get(trials.owners[passed[i]]));
        }
        for (int i = 0; (effort.isSpent() || evaluator.hasFaults()) && i < count; i++) {
            if (effort.isSpent() || evaluator.faultsAt(i) > 0) {
                stir(screen.watches.get(trials.owners[i]));
            }
        }
        evaluator.takeFaults();
    }

    /** Follows the close of a tick, while the alarms that took its rows are still in the cache. */
    void reviewStirred() {
        stirred.forEach(QuietAlarms::review);
        stirred.clear();
    }

    private void stir(Watch watch) {
        if (watch.stirredAt != tick) {
            stirred.add(watch);
        }
        watch.stirredAt = tick;
        watch.isQuiet = false;
    }

    private void release(long[] acquired) {
        for (long use : acquired) {
            conditions.release(use);
        }
    }

    private static void review(Watch watch) {
        // Its rows may still wait.
        watch.isQuiet = watch.fold.scheduledCount == 0;
        watch.keyBits = 0;
        watch.isSteady = true;
        for (StandingQuery query : watch.fold.queries) {
            if (query.alarm == null) {
                watch.isQuiet = false;
            } else {
                watch.keyBits |= query.alarm.keys.keyBits();
                watch.isSteady &= query.alarm.keys.isSteady();
            }
        }
    }
}

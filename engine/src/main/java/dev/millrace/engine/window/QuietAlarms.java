package dev.millrace.engine.window;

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
 * A short way for the records of alarms that keep no key, which at any moment is nearly all alarms. Such an alarm gets a row or two in a
 * tick, and waking it costs far more than judging them. So its entries are held until the tick's last, all their rows are tested in
 * vectors with the alarms' constants as columns, and only the folds in which some row raises or faults go the long way.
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

        /** For each alarm, its residual and its constants there. */
        final long[] uses;

        boolean isQuiet;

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

    private record Shape(List<ColumnType> types, Residual condition) {}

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
    private final int[] rows = new int[CAPACITY];
    private final int[] uses = new int[CAPACITY];
    private final int[] passed = new int[CAPACITY];
    private final Watch[] owners = new Watch[CAPACITY];
    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private long tick = Long.MIN_VALUE;

    /** The tick in which a fold changed, so that no more is held. */
    private long interruptedAt = Long.MIN_VALUE;

    /** Starts to take the fold's entries, if it can. It is not watched yet. */
    void watch(FoldState fold) {
        List<ColumnType> types = List.of();
        List<Expr> raises = new ArrayList<>();
        for (StandingQuery query : fold.queries) {
            if (query.alarm == null || query.alarm.onlyWakesOn == null || fold.queries.size() > MOST_ALARMS_OF_A_FOLD) {
                return;
            }
            types = query.alarm.readings.types();
            raises.add(query.alarm.onlyWakesOn);
        }
        long[] acquired = raises.stream().mapToLong(conditions::acquire).toArray();
        for (long use : acquired) {
            if (Residuals.idOf(use) != Residuals.idOf(acquired[0])) {
                release(acquired);
                return;
            }
        }
        if (acquired.length > 0) {
            Shape shape = new Shape(types, conditions.get(Residuals.idOf(acquired[0])));
            Watch watch = new Watch(fold, screens.computeIfAbsent(shape, Screen::new), acquired);
            watch.screen.folds++;
            fold.queries.forEach(query -> byQuery.put(query.id, watch));
        }
    }

    /** Comes before a fold's queries change. What is held of the tick goes the long way. */
    void unwatch(FoldState fold, Consumer<PartialEntry> longWay) {
        interruptedAt = tick;
        endTick(longWay);
        Watch watch = fold.queries.isEmpty() ? null : byQuery.get(fold.queries.get(0).id);
        if (watch != null) {
            fold.queries.forEach(query -> byQuery.remove(query.id));
            release(watch.uses);
            if (--watch.screen.folds == 0) {
                screens.remove(watch.screen.shape);
                batches.remove(watch.screen.shape.types);
            }
        }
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
        ColumnBatch batch = batches.computeIfAbsent(screen.shape.types, types -> new ColumnBatch(types, CAPACITY));
        int rowCount = 0;
        int count = 0;
        for (int i = 0; i < screen.entries.size(); i++) {
            Watch watch = screen.watches.get(i);
            for (ByteReader in = new ByteReader(screen.entries.get(i).body()); in.remaining() > 0; rowCount++) {
                if (count + watch.uses.length > CAPACITY) {
                    test(screen.shape.condition, batch, count);
                    rowCount = count = 0;
                }
                // Its offset and its length.
                in.getUnsigned();
                in.getUnsigned();
                for (int column = 0; column < batch.columnCount(); column++) {
                    ResultValues.read(in, batch.column(column), rowCount);
                }
                for (long use : watch.uses) {
                    rows[count] = rowCount;
                    uses[count] = (int) use;
                    owners[count++] = watch;
                }
            }
        }
        test(screen.shape.condition, batch, count);
    }

    private void test(Residual raises, ColumnBatch batch, int count) {
        ColumnBatch gathered = raises.gather(batch, rows, uses, count, operands);
        effort.allow(MOST_WORK_FOR_A_ROW * count, TextBlocks.BYTES, () -> false);
        int passedCount = evaluator.filter(raises.shape.condition(), gathered, everyRow, count, passed);
        for (int i = 0; i < passedCount; i++) {
            stir(owners[passed[i]]);
        }
        for (int i = 0; (effort.isSpent() || evaluator.hasFaults()) && i < count; i++) {
            if (effort.isSpent() || evaluator.faultsAt(i) > 0) {
                stir(owners[i]);
            }
        }
        evaluator.takeFaults();
        batch.releaseTexts(count);
        batch.clear();
    }

    /** Follows the close of a tick, while the alarms that took its rows are still in the cache. */
    void reviewStirred() {
        stirred.forEach(watch -> watch.isQuiet = keepsNoKey(watch.fold));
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

    private static boolean keepsNoKey(FoldState fold) {
        for (StandingQuery query : fold.queries) {
            if (query.alarm == null || query.alarm.keys.keyCount() > 0) {
                return false;
            }
        }
        // One whose rows still wait may be about to.
        return fold.scheduledCount == 0;
    }
}

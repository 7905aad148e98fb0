package dev.millrace.engine.fold;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Lane;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.match.MatchWorkspace;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.RowEvaluator;
import dev.millrace.engine.match.Runs;
import dev.millrace.engine.match.WordList;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.RowScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scratch space of one graph, which its templates share. */
final class FoldWorkspace {
    private static final long READING_WORK = 10;

    final RowEvaluator evaluator = new RowEvaluator();
    final Effort effort = evaluator.effort;
    final Overwork overwork = new Overwork(effort);

    final Blame workBlame = overwork.blame;

    final SpareTables spares = new SpareTables();
    final Sweeps sweeps;
    FoldLimits limits = FoldLimits.NONE;

    /** The last that were used. */
    final Map<RowScope, Subtotals> subtotals = new EnumMap<>(RowScope.class);

    /** Of the batch in hand. */
    long rowsRead;

    MatchWorkspace matching = new MatchWorkspace(evaluator);

    /** Some of the rows in hand, each with its entry, group or cell. */
    final Pairs known = new Pairs();

    /** The matches in hand, as a {@link LateSieve} has parted them. */
    final Pairs counted = new Pairs();

    final Pairs leftOut = new Pairs();

    /** The matches of a {@link StateQueue}, and some of them as rows and cells. */
    final Runs runs = new Runs();

    final Pairs queued = new Pairs();

    /** The states of those runs that have an expression: a form as the key, a run's start and length as the detail, and the state's number as the row. */
    final WordList unevaluated = new WordList();

    final Runs runsByForm = new Runs();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final Map<Lane, StateQueue> queues = new EnumMap<>(Lane.class);

    final int[] cells = new int[Pairs.CAPACITY];
    final int[] steps = new int[Pairs.CAPACITY];
    final int[] everyRow = IntStream.range(0, Pairs.CAPACITY).toArray();
    final int[] positions = new int[Pairs.CAPACITY];
    final long[] links = new long[Pairs.CAPACITY];
    final ColumnVector noValues = new ColumnVector(ColumnType.BOOLEAN, 0);
    final IntArrayList sources = new IntArrayList();
    final IntArrayList targets = new IntArrayList();
    final int[] strayPositions = new int[Pairs.CAPACITY];
    final IntArrayList groups = new IntArrayList();
    final Merges merges = new Merges();
    final long[] longs = new long[Pairs.CAPACITY];
    /** For an entry whose rows no query sees. */
    ByteWriter unseen = new ByteWriter();

    private PanedKeys.@Nullable Scratch paned;

    FoldWorkspace(SweepRules rules) {
        sweeps = new Sweeps(rules, this);
    }

    PanedKeys.Scratch paned() {
        if (paned == null) {
            paned = new PanedKeys.Scratch();
        }
        return paned;
    }

    StateQueue queueOf(Lane lane) {
        return queues.computeIfAbsent(lane, absent -> new StateQueue(this));
    }

    /** Call before each block's rows are matched. */
    void onBlock(int rowCount) {
        rowsRead += rowCount;
        effort.add(rowCount * READING_WORK);
        effort.takeUncharged();
        overwork.onBlock(rowCount);
    }

    long bufferBytes() {
        return unseen.view().array().length
                + subtotals.values().stream()
                        .mapToLong(Subtotals::retainedBytes)
                        .sum();
    }

    /** Matching keeps the text of the last rows that it saw. */
    void forgetText() {
        matching = new MatchWorkspace(evaluator);
    }

    /** Lets go of buffers that one fold has made huge. */
    void shrink() {
        unseen = new ByteWriter();
        subtotals.clear();
    }
}

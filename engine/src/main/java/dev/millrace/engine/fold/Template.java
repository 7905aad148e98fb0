package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.Cutoff;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.time.Panes;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Folds of one stream and lane that have the same keys or outputs. They also have the same states but for their constants, unless it
 * {@link #isMixed}.
 */
final class Template {
    /** The key of a mixed template. */
    record AnyStates(List<Expr> columns) {}

    /** The key of one of the {@link SweepTemplates}. */
    record Swept(Lane lane, List<ColumnType> keyTypes) {}

    record Stamping(Expr.Input stamp, Panes panes) {
        /** Null unless the plan has groups on measured time. */
        static @Nullable Stamping of(QueryPlan plan, FoldShape shape) {
            Watermark rule = Timing.of(plan).watermark();
            return rule == null || !(plan instanceof QueryPlan.Windowed) || shape.packsRows()
                    ? null
                    : new Stamping(
                            new Expr.Input(rule.column(), ColumnType.TIMESTAMP),
                            WindowGrid.of(plan).panes());
        }
    }

    static final int STATE_WORK = 8;
    private static final int MATCH_WORK = 8;
    private static final int COLUMN_WORK = 3;

    final int id;
    final Object key;

    /** Null unless its folds are on measured time. */
    final @Nullable Cutoff cutoff;

    /** Null unless its first key is the end of a pane, and {@link PanedKeys} find that from the stamp. */
    final @Nullable Stamping stamping;

    /** That of its first fold, without the states if it is mixed. */
    final FoldShape shape;

    final CellLayout layout;
    final StateForms forms;

    /** Whether each fold has states of its own, which are among the {@link #programs}. */
    final boolean isMixed;

    final boolean isSwept;

    final Programs programs;
    int[] programOfSlot = IntArrays.EMPTY_ARRAY;
    CellLayout[] layoutOfSlot = {};

    /** If it is swept, the size of each layout, which would cost a cache miss. */
    int[] wordsOfSlot = IntArrays.EMPTY_ARRAY;

    /** The most keys and arguments of text that any of its folds has had. */
    int mostTextColumns;

    /** Only then can one fold's rows be copied to another, down a ladder of filters. */
    final boolean isExact;

    final Slots<SharedFold> folds = new Slots<>();
    final NewestQueries newestQueries = new NewestQueries();
    final Lane lane;

    /** Those of {@link SpareTables} that are for this template. */
    final List<FoldTable> spares = new ArrayList<>(0);

    /** What a match costs, apart from its expressions. */
    final long workOfMatch;

    /** For each slot on a ladder, the next looser one's, or none for the loosest. */
    private final Int2IntOpenHashMap rungs = new Int2IntOpenHashMap(0);

    private int ladderVersion;
    private @Nullable LateSieve sieve;

    /** By the slot of a fold that takes rows. */
    private final Int2ObjectOpenHashMap<BandPlan> plans = new Int2ObjectOpenHashMap<>(0);

    Template(
            int id,
            Lane lane,
            Object key,
            @Nullable Cutoff cutoff,
            @Nullable Stamping stamping,
            FoldShape first,
            Programs programs) {
        this.stamping = stamping;
        isSwept = key instanceof Swept;
        isMixed = isSwept || key instanceof AnyStates;
        shape = isMixed ? new FoldShape(first.columns(), List.of()) : first;
        layout = shape.newLayout();
        this.programs = programs;
        this.cutoff = cutoff;
        this.key = key;
        isExact = key instanceof FoldShape;
        forms = new StateForms(shape);
        this.id = id;
        this.lane = lane;

        workOfMatch = MATCH_WORK
                + (long) COLUMN_WORK * shape.columns().size()
                + (long) STATE_WORK * (forms.evaluated.size() + forms.gauges.size());
    }

    /** What its table is given for each key or output. */
    Expr sourceOf(int column) {
        return column == 0 && stamping != null
                ? stamping.stamp
                : shape.columns().get(column);
    }

    void addStates(int slot, FoldShape own) {
        int textColumns = 0;
        for (Expr expr : own.expressions()) {
            textColumns += expr.type() == ColumnType.VARCHAR ? 1 : 0;
        }
        mostTextColumns = Math.max(mostTextColumns, textColumns);
        if (isMixed) {
            programOfSlot = IntArrays.grow(programOfSlot, slot + 1);
            layoutOfSlot = ObjectArrays.grow(layoutOfSlot, slot + 1);
            layoutOfSlot[slot] = programs.share(own.newLayout());
            programOfSlot[slot] = programs.add(id, slot, own.states(), layoutOfSlot[slot]);
        } else {
            forms.add(slot, own);
        }
    }

    /** For one of the {@link SweepTemplates}. Returns the slot. */
    int addSwept(SweepPlan plan) {
        int slot = folds.add(plan.fold);
        layoutOfSlot = ObjectArrays.grow(layoutOfSlot, slot + 1);
        layoutOfSlot[slot] = plan.layout;
        wordsOfSlot = IntArrays.grow(wordsOfSlot, slot + 1);
        wordsOfSlot[slot] = plan.layout.wordCount();
        mostTextColumns = Math.max(mostTextColumns, plan.fold.template.mostTextColumns);
        newestQueries.copy(plan.fold.template.newestQueries, plan.fold.slot, slot);
        return slot;
    }

    void removeStates(int slot) {
        if (isMixed) {
            programs.remove(programOfSlot[slot], layoutOfSlot[slot]);
        } else {
            forms.remove(slot);
            forgetPlan(slot);
        }
    }

    /** For the fold, and then the others of its family. */
    BandPlan planOf(int slot) {
        return plans.computeIfAbsent(slot, absent -> {
            Family family = folds.get(slot).family;
            return new BandPlan(
                    forms,
                    layout,
                    family == null
                            ? new int[] {slot}
                            : family.members.stream()
                                    .mapToInt(fold -> fold.slot)
                                    .toArray());
        });
    }

    /** Most templates never meet a late row. */
    LateSieve sieve() {
        if (sieve == null) {
            sieve = new LateSieve(Objects.requireNonNull(cutoff));
        }
        return sieve;
    }

    void forgetPlan(int slot) {
        plans.remove(slot);
    }

    boolean isOnLadder(int slot) {
        return rungs.containsKey(slot);
    }

    int looserThan(int slot) {
        return rungs.getOrDefault(slot, MatchSink.NO_SLOT);
    }

    /** Changes whenever any ladder does. */
    int ladderVersion() {
        return ladderVersion;
    }

    void putOnLadder(int slot, int looserSlot) {
        rungs.put(slot, looserSlot);
        ladderVersion++;
    }

    void takeOffLadder(int slot) {
        if (isOnLadder(slot)) {
            rungs.remove(slot);
            ladderVersion++;
        }
    }

    FoldTable newTable(KeyRange keys) {
        if (shape.packsRows()) {
            return new RowTable(this, keys);
        }
        return lane.hasWindows() ? new GroupTable(this, keys) : new AlertTable(this, keys);
    }
}

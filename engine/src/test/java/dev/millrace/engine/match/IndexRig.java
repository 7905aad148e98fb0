package dev.millrace.engine.match;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Invariants;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.encoding.TextPools;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An index, whose every answer can be checked against evaluating each filter by itself. */
final class IndexRig implements MatchSink {
    private static final class Fold {
        final String text;
        final Expr filter;
        final Term term;
        final BitSet rows = new BitSet();
        long faults;
        int looser = NO_SLOT;

        Fold(String text, Expr filter, Term term) {
            this.text = text;
            this.filter = filter;
            this.term = term;
        }
    }

    final ColumnBatch batch;

    private final TestSchema schema;
    private final PredicateIndex index = new PredicateIndex();
    private final RowEvaluator evaluator = new RowEvaluator();
    private final MatchWorkspace work = new MatchWorkspace(evaluator);
    private final TextPools pool = new TextPools();
    private final Slots<Fold> folds = new Slots<>();

    IndexRig(String columns) {
        schema = new TestSchema(columns);
        batch = schema.newBatch();
    }

    long unsureCount() {
        return index.tree.booklets().unsureCount;
    }

    int add(String text, int template) {
        Expr filter = schema.compile(text);
        return folds.add(
                new Fold(text, filter, index.add(filter, template, folds.next(), PredicateIndex.Shortcut.BY_LADDER)));
    }

    Term termOf(int slot) {
        return folds.get(slot).term;
    }

    int depth() {
        return index.tree.depth();
    }

    int largestLeaf() {
        return index.tree
                .nodesFrom(index.tree.linkAt(Tree.ROOTS, Tree.USUAL))
                .intStream()
                .filter(node -> !Tree.isInner(node))
                .map(index.tree::size)
                .max()
                .orElse(0);
    }

    void remove(int slot) {
        index.remove(folds.get(slot).term);
        folds.remove(slot);
    }

    /** Takes the batch's first rows through their encoding, so that its texts have tags, from a pool that is too small for them. */
    void tagTexts(int count) {
        RowsWriter writer = new RowsWriter(types());
        batch.setRowCount(count);
        writer.write(batch);
        read(writer.finish().bytes());
    }

    /** Fills the batch with encoded rows. */
    void read(Bytes rows) {
        pool.limitTo(50_000);
        RowsReader reader = new RowsReader(types(), pool);
        reader.reset(rows);
        boolean[] wanted = new boolean[batch.columnCount()];
        Arrays.fill(wanted, true);
        reader.next(batch, wanted);
    }

    /** Returns the work of the residuals and dimensions. */
    long match(int[] rows) {
        forEachFold(fold -> {
            fold.rows.clear();
            fold.faults = 0;
        });
        long before = evaluator.effort.work();
        index.match(batch, rows, rows.length, work, this);
        return evaluator.effort.work() - before;
    }

    void matchAndCheck(int[] rows) {
        match(rows);
        Evaluator naive = new Evaluator(new Effort());
        Filters filters = new Filters();
        int[] passed = new int[rows.length];
        forEachFold(fold -> {
            BitSet expected = new BitSet();
            Arrays.stream(passed, 0, naive.filter(fold.filter, batch, rows, rows.length, passed))
                    .forEach(expected::set);
            naive.takeFaults();
            naive.filter(filters.normalise(fold.filter), batch, rows, rows.length, passed);
            long faults = naive.takeFaults();
            if (!fold.rows.equals(expected) || fold.faults != faults) {
                expected.xor(fold.rows);
                assertThat(expected.stream().limit(3).mapToObj(this::describe))
                        .as("rows wrong for %s", fold.text)
                        .isEmpty();
                assertThat(fold.faults).as("faults of %s", fold.text).isEqualTo(faults);
            }
        });
    }

    @Override
    public void matched(int template, int[] rows, int[] slots, int count) {
        for (int i = 0; i < count; i++) {
            for (int slot = slots[i]; slot != NO_SLOT; slot = folds.get(slot).looser) {
                Fold fold = folds.get(slot);
                Invariants.check(fold.term.template == template && !fold.rows.get(rows[i]), "a match is told once");
                fold.rows.set(rows[i]);
            }
        }
    }

    @Override
    public void putOnLadder(int template, int slot, int looserSlot) {
        folds.get(slot).looser = looserSlot;
    }

    @Override
    public void takeOffLadder(int template, int slot) {
        folds.get(slot).looser = NO_SLOT;
    }

    @Override
    public void faulted(int template, int slot, long faults) {
        folds.get(slot).faults += faults;
    }

    private List<ColumnType> types() {
        return IntStream.range(0, batch.columnCount())
                .mapToObj(column -> batch.column(column).type)
                .toList();
    }

    private void forEachFold(Consumer<Fold> action) {
        IntStream.range(0, folds.limit())
                .mapToObj(folds::find)
                .filter(Objects::nonNull)
                .forEach(action);
    }

    private String describe(int row) {
        return IntStream.range(0, batch.columnCount())
                .mapToObj(batch::column)
                .map(column -> column.isNull(row)
                        ? "NULL"
                        : column.type.heldAsLong()
                                ? Long.toString(column.longs[row])
                                : column.type == ColumnType.DOUBLE
                                        ? Double.toString(column.doubles[row])
                                        : column.texts[row])
                .collect(Collectors.joining(", "));
    }
}

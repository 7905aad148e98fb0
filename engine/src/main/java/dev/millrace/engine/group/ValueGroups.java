package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.ValueCounts;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a fold that keeps values, for percentiles or distinct aggregates. A partial has a group for each value. Here there is one for
 * each of the queries' own keys, and the values lie beside the groups in sorted arrays, in panes of the same times.
 *
 * <pre>saved  the {@link SavedGroups} behind their length; the newest pane's time; each argument's texts, panes and loose values</pre>
 */
public final class ValueGroups extends SlidingGroups {
    /** A pass through so many sorted values costs as much as reading a group. */
    private static final int VALUES_LIKE_A_GROUP = 8;

    /** So many values may always wait to be sorted. */
    private static final int FEW_LOOSE = 512;

    /**
     * How to read a partial's groups.
     *
     * @param keyCount how many of their keys come before the arguments
     * @param countState the state that counts records, or -1 if only distinct values matter
     */
    public record Shape(int keyCount, List<ColumnType> arguments, int countState) {}

    private final Shape shape;
    private final KeptArgument[] arguments;

    /** Of the arguments' newest pane. It stays when the groups' own has been retired. */
    private long valuesTime = NEVER;

    private long valuesTidiedAt = NEVER;

    public ValueGroups(CellLayout layout, Sliding sliding, Shape shape) {
        super(layout, sliding);
        this.shape = shape;
        arguments = shape.arguments.stream().map(KeptArgument::new).toArray(KeptArgument[]::new);
    }

    @Override
    public long retainedBytes() {
        long bytes = super.retainedBytes();
        for (KeptArgument argument : arguments) {
            bytes += argument.retainedBytes();
        }
        return bytes;
    }

    @Override
    public int weight() {
        long values = 0;
        for (KeptArgument argument : arguments) {
            values += argument.panes.passSize();
        }
        return (int) Math.min(Integer.MAX_VALUE, size() + values / VALUES_LIKE_A_GROUP);
    }

    /** Merges a body from just after its layout, as {@link #moveTo} and a {@link BodyMerger} do for other groups. */
    public void merge(ByteReader body, Grids.Edges edges, long queryStart, GroupScratch scratch) {
        moveTo(edges, queryStart, scratch);
        if (valuesTime != paneTime) {
            sortLoose();
            for (KeptArgument argument : arguments) {
                argument.panes.retire(valuesTime, edges.neededFrom());
                argument.forgetTexts();
            }
            valuesTime = paneTime;
        }
        FineRun run = scratch.fineRun;
        int[] groups = new int[CellLayout.RUN];
        Bytes allKeys = body.getBytes();
        for (ByteReader keys = new ByteReader(allKeys); keys.remaining() > 0; ) {
            run.readKeys(keys, allKeys.array());
            run.findNext(shape.keyCount, this);
            run.mergeCells(body, shape.countState, this);
            System.arraycopy(run.found, 0, groups, 0, run.size);
            for (KeptArgument argument : arguments) {
                argument.take(run, groups);
            }
        }
        run.release();
        for (KeptArgument argument : arguments) {
            // Sorting takes a pass through the groups and the sorted values, so it waits for enough to pay for that.
            if (argument.loose.size() > FEW_LOOSE + size() + argument.panes.passSize() / 4) {
                argument.panes.add(argument.loose.drain(this, sort()));
                argument.panes.settle();
                argument.loose.release();
            }
        }
    }

    @Override
    public void beginClosing(long end, boolean thins, GroupScratch scratch) {
        super.beginClosing(end, thins, scratch);
        sortLoose();
        if (valuesTidiedAt != end) {
            valuesTidiedAt = end;
            Grids grids = sliding.grids();
            for (KeptArgument argument : arguments) {
                argument.panes.tidy(
                        grids.at(end).closingFrom(),
                        time -> Math.max(grids.openStartBy(time, end), sliding.queryStartBy(time)));
            }
        }
    }

    /**
     * Each argument's values in a window, by the place of each group among those that have rows. They last until the next end's windows
     * close, or more rows come.
     *
     * @param window what {@link #since} has just given for this start
     * @param order what {@link #sort} gave before that
     */
    public List<ValueCounts> valuesSince(long start, long end, WindowGroups window, int @Nullable [] order) {
        List<ValueCounts> values = new ArrayList<>(arguments.length);
        for (KeptArgument argument : arguments) {
            ValueTable table = valuesTime < start ? new ValueTable() : argument.panes.since(start, end);
            values.add(table.countsOf(argument.type, window, order));
        }
        return values;
    }

    /** It leaves the values as they are, since no limit would judge their growth here. */
    public void write(ByteWriter out, GroupScratch scratch) {
        Sections.write(out, section -> SavedGroups.write(this, section, scratch));
        out.putSigned(valuesTime);
        for (KeptArgument argument : arguments) {
            argument.write(this, out);
        }
    }

    /** Takes up those of the saved groups that are in the range. There are none before. */
    public void read(Bytes saved, KeyRange range, GroupScratch scratch) {
        ByteReader in = new ByteReader(saved);
        SavedGroups.read(in.getBytes(), range, this, scratch);
        valuesTime = in.getSigned();
        for (KeptArgument argument : arguments) {
            argument.read(in, range, this);
        }
    }

    /** A loose value names its group by number. */
    @Override
    boolean mayRenumber() {
        for (KeptArgument argument : arguments) {
            if (argument.loose.size() > 0) {
                return false;
            }
        }
        return super.mayRenumber();
    }

    private void sortLoose() {
        for (KeptArgument argument : arguments) {
            if (argument.loose.size() > 0) {
                argument.panes.add(argument.loose.drain(this, sort()));
            }
        }
    }
}

package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one argument of a fold's percentiles and distinct aggregates. A text is only ever counted, so a number stands for it. */
final class KeptArgument {
    private static final CellLayout NO_STATES = new CellLayout(List.of());

    /** Fewer bytes of texts are not worth going through. */
    private static final int FEW_TEXT_BYTES = 4096;

    final ColumnType type;
    final LooseValues loose = new LooseValues();
    final ValuePanes panes = new ValuePanes();

    /** By number. Null unless the values are text. */
    private final @Nullable GroupRecords texts;

    private long forgetsAtBytes = FEW_TEXT_BYTES;

    KeptArgument(ColumnType type) {
        this.type = type;
        texts = type == ColumnType.VARCHAR ? new GroupRecords(NO_STATES) : null;
    }

    long retainedBytes() {
        return loose.retainedBytes() + panes.retainedBytes() + (texts == null ? 0 : texts.retainedBytes());
    }

    /** Takes the next value of each of the run's keys, which are of these groups. */
    void take(FineRun run, int[] groups) {
        if (texts != null) {
            run.findNext(1, texts);
        }
        for (int i = 0; i < run.size; i++) {
            // NULL is a byte of zero, and so is its code.
            boolean isNull = texts == null ? run.isNextNull(i) : texts.codeOf(run.found[i]) == 0;
            long value = texts == null ? run.takeNumber(i) : run.found[i];
            if (!isNull) {
                loose.add(groups[i], value, run.counts.longs[i]);
            }
        }
    }

    /** Forgets the texts that no pane has, each time that they have doubled. None is loose. */
    void forgetTexts() {
        if (texts == null || texts.retainedBytes() < forgetsAtBytes) {
            return;
        }
        BitSet used = new BitSet(texts.size());
        panes.forEachValue(number -> used.set((int) number));
        if (used.cardinality() < texts.size() - texts.size() / 4) {
            IntArrayList kept = new IntArrayList(used.cardinality());
            int[] numbers = new int[texts.size()];
            for (int old = used.nextSetBit(0); old >= 0; old = used.nextSetBit(old + 1)) {
                numbers[old] = kept.size();
                kept.add(old);
            }
            texts.rearrange(kept.elements(), kept.size());
            panes.replaceValues(old -> numbers[(int) old]);
        }
        forgetsAtBytes = Math.max(FEW_TEXT_BYTES, 2 * texts.retainedBytes());
    }

    void write(Groups groups, ByteWriter out) {
        byte[] scratch = new byte[Long.BYTES];
        out.putUnsigned(texts == null ? 0 : texts.size());
        for (int number = 0; texts != null && number < texts.size(); number++) {
            out.putBytes(texts.key(number, scratch));
        }
        panes.write(out);
        ValueTable ofLoose = loose.size() == 0 ? new ValueTable() : loose.copy().drain(groups, groups.sort());
        out.putBytes(Bytes.of(ofLoose.pack()));
    }

    void read(ByteReader in, KeyRange range, Groups groups) {
        for (int left = in.getCount(); texts != null && left > 0; left--) {
            texts.find(in.getBytes());
        }
        panes.read(in, range);
        ValueTable.unpack(in.getBytes().toArray(), 1, range).addTo(loose, groups);
    }
}

package dev.millrace.engine.derived;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Derivation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the first input's rows in order, and for each its partners in the next input, in theirs. No joined row is kept. */
final class JoinWalk implements Walk {
    private final Derivation plan;
    private final Block[] blocks;

    /** For each input after the first: the first row in each bucket of its keys' hashes, and each row's next in the bucket. */
    private final int[][] firstInBucket;

    private final int[][] nextInBucket;

    /** The row in hand of each input up to {@code depth}. */
    private final int[] rows;

    private int depth;
    private long pairsLeft;

    JoinWalk(Derivation plan, List<Block> given) {
        this.plan = plan;
        blocks = new Block[plan.inputs().size()];
        Arrays.setAll(blocks, input -> new Block(new InputWindow(input, 0, 0, 0, Bytes.EMPTY), 0));
        given.forEach(block -> blocks[block.window.input()] = block);
        firstInBucket = new int[blocks.length][];
        nextInBucket = new int[blocks.length][];
        for (int input = 1; input < blocks.length; input++) {
            index(input);
        }
        rows = new int[blocks.length];
        rows[0] = Block.NO_ROW;
        pairsLeft = (long) Limits.JOINED_ROWS * plan.joins().size();
    }

    @Override
    public boolean next() {
        for (boolean found = advance(); found || depth > 0; ) {
            if (!found) {
                depth--;
                found = advance();
            } else if (depth == blocks.length - 1) {
                return true;
            } else {
                depth++;
                found = begin();
            }
        }
        return false;
    }

    @Override
    public int write(List<ColumnType> types, RowsWriter out) {
        int bytes = 0;
        for (int input = 0, column = Derivation.FIRST_BLOCK; input < blocks.length; input++) {
            bytes += rows[input] == Block.NO_ROW ? 0 : blocks[input].write(rows[input], types, column, out);
            column += 1 + plan.inputs().get(input).columnCount();
        }
        return bytes;
    }

    private void index(int input) {
        int rowCount = blocks[input].window.rowCount();
        int[] first = new int[HashCommon.nextPowerOfTwo(rowCount + 1)];
        Arrays.fill(first, Block.NO_ROW);
        nextInBucket[input] = new int[rowCount];
        for (int row = rowCount - 1; row >= 0; row--) {
            int hash = 0;
            for (Derivation.Key key : keysOf(input)) {
                hash = mix(hash, blocks[input].value(row, key.value()));
            }
            nextInBucket[input][row] = first[hash & (first.length - 1)];
            first[hash & (first.length - 1)] = row;
        }
        firstInBucket[input] = first;
    }

    private boolean begin() {
        int hash = 0;
        boolean hasNull = false;
        for (Derivation.Key key : keysOf(depth)) {
            Bytes wanted = wanted(key);
            hasNull |= wanted == null;
            hash = mix(hash, wanted);
        }
        int[] first = firstInBucket[depth];
        return seekPartner(hasNull ? Block.NO_ROW : first[hash & (first.length - 1)])
                || plan.joins().get(depth - 1).isOuter();
    }

    private boolean advance() {
        return depth == 0
                ? ++rows[0] < blocks[0].window.rowCount()
                : rows[depth] != Block.NO_ROW && seekPartner(nextInBucket[depth][rows[depth]]);
    }

    private boolean seekPartner(int from) {
        int row = from;
        while (row != Block.NO_ROW && !isPartner(row)) {
            row = nextInBucket[depth][row];
        }
        rows[depth] = row;
        if (row != Block.NO_ROW && --pairsLeft < 0) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a join makes over " + Limits.JOINED_ROWS + " rows of one window; join on more columns");
        }
        return row != Block.NO_ROW;
    }

    private boolean isPartner(int row) {
        for (Derivation.Key key : keysOf(depth)) {
            if (!Objects.equals(wanted(key), blocks[depth].value(row, key.value()))) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Bytes wanted(Derivation.Key key) {
        int row = rows[key.earlierInput()];
        return row == Block.NO_ROW ? null : blocks[key.earlierInput()].value(row, key.earlierValue());
    }

    private List<Derivation.Key> keysOf(int input) {
        return plan.joins().get(input - 1).keys();
    }

    private static int mix(int hash, @Nullable Bytes value) {
        return HashCommon.murmurHash3(hash + Objects.hashCode(value));
    }
}

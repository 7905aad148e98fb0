package dev.millrace.engine.derived;

import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.sql.plan.Derivation;
import java.util.List;

final class UnionWalk implements Walk {
    private final List<Block> blocks;
    private int block;
    private int row = Block.NO_ROW;

    UnionWalk(List<Block> blocks) {
        this.blocks = blocks;
    }

    @Override
    public boolean next() {
        for (row++; block < blocks.size() && row == blocks.get(block).window.rowCount(); block++) {
            row = 0;
        }
        return block < blocks.size();
    }

    @Override
    public int write(List<ColumnType> types, RowsWriter out) {
        return blocks.get(block).write(row, types, Derivation.FIRST_BLOCK, out);
    }
}

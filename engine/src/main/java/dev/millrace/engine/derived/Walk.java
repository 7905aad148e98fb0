package dev.millrace.engine.derived;

import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsWriter;
import java.util.List;

/** Goes through the rows that the windows of one end make. */
sealed interface Walk permits UnionWalk, JoinWalk {
    /** Moves to the next row, if there is one. */
    boolean next();

    /** Puts the row's blocks, and returns about how many bytes they have. */
    int write(List<ColumnType> types, RowsWriter out);
}

package dev.millrace.cli.client;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import java.util.function.BinaryOperator;

/** Cuts parts into requests. A node has room to sort only so much history at once, so each that is refused halves them. */
final class Pieces {
    private final boolean mayBeHistory;
    private int requestRows = Integer.MAX_VALUE;
    private boolean isInMidPart;

    Pieces(Schema schema) {
        mayBeHistory = schema.watermark() != null;
    }

    /** @param sendFirst takes a request's rows and all that are left, which begin with those, and gives what is left afterwards */
    void send(EncodedRows part, BinaryOperator<EncodedRows> sendFirst) {
        for (EncodedRows rest = part; rest.rowCount() > 0; ) {
            EncodedRows first = RowsReader.firstChunks(rest.bytes(), requestRows);
            try {
                rest = sendFirst.apply(first, rest);
                isInMidPart = rest.rowCount() > 0 && rest.rowCount() < part.rowCount();
            } catch (MillraceException error) {
                if (!mayBeHistory
                        || error.code() != ErrorCode.LIMIT_EXCEEDED
                        || first.rowCount() <= 2 * ColumnBatch.MAX_ROWS) {
                    throw error;
                }
                requestRows = first.rowCount() / 2;
            }
        }
    }

    /** Whether some rows of the last part were taken, but not all. */
    boolean isInMidPart() {
        return isInMidPart;
    }
}

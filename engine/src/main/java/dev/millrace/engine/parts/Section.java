package dev.millrace.engine.parts;

import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.Part;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A few chunks of a batch, and how far their rows have been read. One with no turn in a span is not decoded for it. */
final class Section {
    /** Its batch's place in the run. */
    final int batch;

    final int rowCount;
    final long firstOffset;

    private final int firstByte;
    private final int byteCount;
    private final int[] skipped;
    private long firstTurn = Long.MAX_VALUE;
    private long lastTurn = Part.FIRST_TURN;

    private Section(int batch, int firstByte, EncodedRows rows, long firstOffset, int[] skipped) {
        this.batch = batch;
        this.firstByte = firstByte;
        this.firstOffset = firstOffset;
        this.skipped = skipped;
        byteCount = rows.bytes().length();
        rowCount = rows.rowCount();
    }

    /** Cuts up the batch at this place, and adds its rows to the sample. Unless they go by stamp, all have the first turn. */
    static List<Section> allOf(int batch, LoggedRows logged, boolean goesByStamp, TurnSample sample) {
        Watermark rule = goesByStamp ? Objects.requireNonNull(logged.schema().watermark()) : null;
        boolean[] wanted = new boolean[logged.schema().columns().size()];
        if (rule != null) {
            wanted[rule.column()] = true;
        }
        RowsReader reader = new RowsReader(logged.schema().types());
        ColumnBatch block = new ColumnBatch(
                logged.schema().types(), Math.min(RowsReader.countRows(logged.rows()), ColumnBatch.MAX_ROWS));
        List<Section> sections = new ArrayList<>();
        long offset = logged.firstOffset();
        for (int at = 0, row = 0; at < logged.rows().length(); ) {
            EncodedRows rows =
                    RowsReader.firstChunks(logged.rows().slice(at, logged.rows().length() - at), ColumnBatch.MAX_ROWS);
            Section section = new Section(batch, at, rows, offset, within(logged.skipped(), row, rows.rowCount()));
            for (reader.reset(rows.bytes()); reader.next(block, wanted); ) {
                for (int inBlock = 0; inBlock < block.rowCount(); inBlock++) {
                    long turn = Part.turnOf(rule, block, inBlock, logged.acceptedAt());
                    section.firstTurn = Math.min(section.firstTurn, turn);
                    section.lastTurn = Math.max(section.lastTurn, turn);
                    sample.offer(turn, HashCommon.mix(logged.firstOffset() + ++row));
                }
            }
            sections.add(section);
            at += section.byteCount;
            offset += section.countedRows();
        }
        return sections;
    }

    /** Every row with an earlier turn has been read. */
    long firstUnreadTurn() {
        return firstTurn;
    }

    boolean isRead() {
        return firstTurn > lastTurn;
    }

    void onReadUntil(long turn) {
        firstTurn = turn;
    }

    /** Those of its unread rows in this range that come before the turn. */
    LoggedRows unreadIn(LoggedRows logged, int fromRow, int untilRow, long untilTurn) {
        return new LoggedRows(
                logged.streamId(),
                logged.schema(),
                logged.acceptedAt(),
                firstOffset,
                logged.rows().slice(firstByte, byteCount),
                skipped,
                logged.watermark(),
                new Part(fromRow, untilRow, firstTurn, lastTurn == Part.FIRST_TURN ? Long.MAX_VALUE : untilTurn));
    }

    private int countedRows() {
        int rows = rowCount;
        for (int pair = 0; pair < skipped.length; pair += 2) {
            rows -= skipped[pair + 1] - skipped[pair];
        }
        return rows;
    }

    /** The skipped rows among so many, counted from the first of those. */
    private static int[] within(int[] skipped, int firstRow, int rowCount) {
        IntArrayList own = new IntArrayList(0);
        for (int pair = 0; pair < skipped.length && skipped[pair] < firstRow + rowCount; pair += 2) {
            if (skipped[pair + 1] > firstRow) {
                own.add(Math.max(0, skipped[pair] - firstRow));
                own.add(Math.min(rowCount, skipped[pair + 1] - firstRow));
            }
        }
        return own.toIntArray();
    }
}

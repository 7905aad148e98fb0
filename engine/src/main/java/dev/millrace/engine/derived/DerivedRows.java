package dev.millrace.engine.derived;

import dev.millrace.engine.table.JoinTimes;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.sql.plan.Derivation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes a derived stream's rows, a piece at a time. One thread uses it at a time. */
public final class DerivedRows {
    private static final int BYTES_BESIDE_A_ROW = 4;

    /** A stream takes a piece in each tick. With so much of its time in each, a heavy reader cannot make the others fall behind. */
    private static final long SHORTEST_SPAN_MS = 1000;

    /**
     * The rows of one request.
     *
     * @param to where the stream is after these rows
     * @param spent the windows that it has finished with
     */
    public record Piece(EncodedRows rows, Place to, List<InputWindow> spent) {}

    private final Derivation plan;
    private final List<ColumnType> types;
    private final ArrayDeque<InputWindow> unread = new ArrayDeque<>();

    /** By their ends, when the windows closed whose rows must say so. */
    private final NavigableMap<Long, Long> closeTimes = new TreeMap<>();

    private List<InputWindow> inHand = List.of();
    private @Nullable Walk walk;
    private boolean hasRow;
    private Place place;
    private RowWeight weight = RowWeight.NONE;
    private long mostWeight;

    /** It must be given every window that ends after {@code from.through()}. */
    public DerivedRows(Derivation plan, List<ColumnType> types, Place from) {
        this.plan = plan;
        this.types = types;
        place = from;
    }

    /** For windows that it has yet to be given. See {@link JoinTimes}. */
    public void noteClosed(Map<Long, Long> timesByEnd) {
        closeTimes.putAll(timesByEnd);
    }

    /** From now on a backlog is cut between two windows, once its piece weighs more than this. */
    public void limitWeight(RowWeight ofARow, long most) {
        weight = ofARow;
        mostWeight = most;
    }

    /**
     * Gives the next rows, up to about so many bytes and at most so many rows. A piece that has the last row of an end goes past that end.
     *
     * @param ready the next windows, as {@link Alignment} gives them
     * @param through it has now been given every window that ends by this
     * @throws MillraceException if a join makes too many rows
     */
    public Piece cut(List<InputWindow> ready, long through, int mostBytes, int mostRows) {
        unread.addAll(ready);
        RowsWriter out = new RowsWriter(types);
        List<InputWindow> spent = new ArrayList<>();
        for (long bytes = 0, count = 0; bytes < mostBytes && count < mostRows; ) {
            if (walk == null && unread.isEmpty()) {
                place = through > place.through() ? new Place(through, 0) : place;
                break;
            }
            if (walk == null
                    && weight.total(count, bytes) > mostWeight
                    && unread.element().end() - spent.get(0).end() >= SHORTEST_SPAN_MS) {
                break;
            }
            Walk rows = walk != null ? walk : openNext();
            int row = place.rows();
            closeTimes.headMap(place.through(), true).clear();
            Long closedAt = closeTimes.get(place.through() + 1);
            for (; bytes < mostBytes && count < mostRows && walk != null; row++) {
                if (hasRow) {
                    out.putLong(Derivation.STAMP, place.through());
                    out.putLong(Derivation.ROW_NUMBER, closedAt == null ? row : JoinTimes.numberOf(row, closedAt));
                    bytes += BYTES_BESIDE_A_ROW + rows.write(types, out);
                    out.endRow();
                    count++;
                    hasRow = rows.next();
                }
                if (!hasRow) {
                    walk = null;
                    spent.addAll(inHand);
                    inHand = List.of();
                }
            }
            place = walk == null ? new Place(place.through() + 1, 0) : new Place(place.through(), row);
        }
        return new Piece(out.finish(), place, spent);
    }

    private Walk openNext() {
        long end = unread.element().end();
        inHand = new ArrayList<>();
        while (!unread.isEmpty() && unread.element().end() == end) {
            inHand.add(unread.remove());
        }
        List<Block> blocks = inHand.stream()
                .map(window ->
                        new Block(window, plan.inputs().get(window.input()).columnCount()))
                .toList();
        Walk rows = plan.joins().isEmpty() ? new UnionWalk(blocks) : new JoinWalk(plan, blocks);
        for (int written = 0; written < place.rows(); written++) {
            if (place.through() != end - 1 || !rows.next()) {
                throw new MillraceException(
                        ErrorCode.DATA_LOST, "a window that it had begun to read has since lost rows");
            }
        }
        place = new Place(end - 1, place.rows());
        walk = rows;
        hasRow = rows.next();
        return rows;
    }
}

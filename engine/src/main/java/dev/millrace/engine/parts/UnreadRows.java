package dev.millrace.engine.parts;

import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.RowPlace;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one stream that a shard has yet to take in, and the order in which it does. They stay in the log, in <em>runs</em> of
 * batches, and the caller fetches the run that is {@linkplain #next asked for}. It is used on the shard's thread.
 *
 * @param <R> names a run
 */
public final class UnreadRows<R> {
    private static final long LEAST_SPAN_ROWS = 2 * TurnSample.ROWS_FOR_A_TURN;
    private static final long BYTES_OF_A_SECTION = 80;
    /** In place of a span's end. */
    private static final long NO_SPAN = Long.MIN_VALUE;

    /** A batch, with the tables that it sees. */
    public record Batch(LoggedRows rows, Tables tables) {}

    private final Map<R, List<Section>> runs = new LinkedHashMap<>();
    private final TurnSample sample = new TurnSample();

    /** Rows before this turn may be late, and must be counted in their own epoch. */
    private long owedUntil;

    private boolean goesByStamp = true;
    private long spanBytes;
    private long spanFrom;
    private long spanRows = LEAST_SPAN_ROWS;
    private long spanUntil = NO_SPAN;
    /** Where the span ends if it proves too costly, and what the shard held as it began. */
    private long shortUntil;

    private long bytesBefore;

    /** About what a span may add to the shard before the watermark follows it. */
    public void limitSpansTo(long bytes) {
        spanBytes = bytes;
    }

    /**
     * Comes before an epoch's runs are added. The shard has advanced past every earlier epoch with records.
     *
     * @param byStamp if not, the rows are read in the order of their offsets, and none may be left unread
     */
    public void beginEpoch(WindowShard shard, long epochEnd, boolean byStamp) {
        goesByStamp = byStamp;
        shard.merge(epochEnd, Bytes.EMPTY);
        sample.forgetBelow(firstTurn());
        owedUntil = 0;
    }

    public void add(R run, List<Batch> batches) {
        List<Section> sections = new ArrayList<>();
        for (int place = 0; place < batches.size(); place++) {
            LoggedRows rows = batches.get(place).rows();
            sections.addAll(Section.allOf(place, rows, goesByStamp, sample));
            owedUntil = Math.max(owedUntil, rows.watermark());
        }
        if (!sections.isEmpty()) {
            runs.put(run, sections);
        }
    }

    /**
     * Closes what can be closed on the way to this time, and says which run must be read to get further.
     *
     * @param mayLeave whether rows that the watermark does not reach may stay unread
     * @return null once the shard may advance to that time
     */
    public @Nullable R next(WindowShard shard, long time, boolean mayLeave) {
        R run = firstRunInSpan();
        if (run != null) {
            return run;
        }
        if (spanUntil != NO_SPAN) {
            endSpan(shard.retainedBytes() - bytesBefore);
        }
        long first = firstTurn();
        if (runs.isEmpty() || (shard.closeBelow(time, first) && mayLeave && first >= owedUntil)) {
            return null;
        }
        judgeWhatIsRead(shard, time);
        spanFrom = first;
        spanUntil = sample.turnAfter(first, spanRows);
        shortUntil = sample.turnAfter(first, LEAST_SPAN_ROWS);
        bytesBefore = shard.retainedBytes();
        return firstRunInSpan();
    }

    /** Reads the run that was asked for into the shard, as far as the span goes. */
    public void read(R run, List<Batch> batches, PartFolder folder, WindowShard shard, long time) {
        List<Section> sections = runs.getOrDefault(run, List.of());
        for (Section section : sections) {
            if (section.firstUnreadTurn() < spanUntil) {
                folder.fold(section, batches.get(section.batch), spanUntil, shard, time);
                section.onReadUntil(spanUntil);
                if (shard.retainedBytes() - bytesBefore > spanBytes) {
                    spanUntil = shortUntil;
                    if (spanUntil == spanFrom + 1) {
                        judgeWhatIsRead(shard, time);
                    }
                }
            }
        }
        sections.removeIf(Section::isRead);
        if (sections.isEmpty()) {
            runs.remove(run);
        }
    }

    /** Rows that share a turn may be too many for any span, so they are judged as far as their offsets have been read. */
    private void judgeWhatIsRead(WindowShard shard, long time) {
        runs.values().stream()
                .flatMap(List::stream)
                .filter(section -> !section.isRead())
                .min(Comparator.comparingLong(Section::firstUnreadTurn)
                        .thenComparingLong(section -> section.firstOffset))
                .ifPresent(next ->
                        shard.judgeBefore(time, new RowPlace(goesByStamp, next.firstUnreadTurn(), next.firstOffset)));
    }

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    public long retainedBytes() {
        return sample.retainedBytes()
                + BYTES_OF_A_SECTION
                        * runs.values().stream().mapToLong(List::size).sum();
    }

    /** Rows in no order are all decoded for each span, so spans are as long as their cost allows. */
    private void endSpan(long addedBytes) {
        if (addedBytes > spanBytes) {
            spanRows = Math.max(LEAST_SPAN_ROWS, spanRows / 2);
        } else if (addedBytes < spanBytes / 2 && spanUntil != Long.MAX_VALUE) {
            spanRows = Math.min(Integer.MAX_VALUE, 2 * spanRows);
        }
        spanUntil = NO_SPAN;
    }

    private @Nullable R firstRunInSpan() {
        return runs.entrySet().stream()
                .filter(run -> firstTurnOf(run.getValue()) < spanUntil)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private long firstTurn() {
        return runs.values().stream().mapToLong(UnreadRows::firstTurnOf).reduce(Long.MAX_VALUE, Math::min);
    }

    private static long firstTurnOf(List<Section> sections) {
        return sections.stream().mapToLong(Section::firstUnreadTurn).reduce(Long.MAX_VALUE, Math::min);
    }
}

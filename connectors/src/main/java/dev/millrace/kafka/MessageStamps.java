package dev.millrace.kafka;

import dev.millrace.connector.Fields;
import dev.millrace.connector.MessageRows;
import dev.millrace.connector.Reading;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Gives the times by which a topic's messages are merged: their stamps if the watermark follows the data, and otherwise Kafka's timestamps. */
final class MessageStamps {
    /** Of a message that cannot move the watermark, and so may be written at any time. */
    static final long NONE = Long.MIN_VALUE;

    /** How many of the following messages are searched for proof that a jump was one wrong clock. */
    private static final int LOOKAHEAD = 100;

    private static final int MESSAGES_A_TASK = 8192;

    private MessageStamps() {}

    /**
     * @param before the highest stamp of the partition's earlier messages, or {@link #NONE}
     * @param watermark the stream's. No waiting saves a row that is behind it
     */
    static long[] of(List<Message> messages, Schema stream, Fields fields, long before, long watermark, long now) {
        Watermark rule = stream.watermark();
        long[] stamps = asWritten(messages, stream, fields);
        if (rule == null || areKafkas(stream)) {
            return withoutFastClocks(stamps, now);
        }
        Arrays.setAll(stamps, at -> rule.isLate(stamps[at], now, watermark) ? NONE : Math.min(stamps[at], now));
        long highest = Math.max(watermark, before);
        for (int at = 0; at < stamps.length; at++) {
            if (stamps[at] > highest + usualJumpMs(rule) && comesBack(stamps, at, highest, rule)) {
                stamps[at] = NONE;
            }
            highest = Math.max(highest, stamps[at]);
        }
        return stamps;
    }

    static boolean areKafkas(Schema stream) {
        return stream.watermark() == null || !stream.watermark().followsData();
    }

    /** Each message's own time, whatever those around it have. */
    static long[] asWritten(List<Message> messages, Schema stream, Fields fields) {
        Watermark rule = stream.watermark();
        if (rule == null || areKafkas(stream)) {
            return messages.stream().mapToLong(Message::timestamp).toArray();
        }
        long[] stamps = new long[messages.size()];
        Arrays.fill(stamps, NONE);
        IntStream.rangeClosed(0, stamps.length / MESSAGES_A_TASK)
                .parallel()
                .forEach(task -> read(messages, task * MESSAGES_A_TASK, stream, rule.column(), fields, stamps));
        return stamps;
    }

    /** The place of the last stamp, if it is a jump that no later message has yet shown to be right or wrong. Otherwise -1. */
    static int unsettledJump(long[] stamps, Schema stream, long before, long watermark) {
        Watermark rule = stream.watermark();
        int last = lastIn(stamps);
        if (rule == null || !rule.followsData() || last < 0 || stamps.length - last > LOOKAHEAD) {
            return -1;
        }
        long highest = Arrays.stream(stamps, 0, last).reduce(Math.max(watermark, before), Math::max);
        return highest > 0 && stamps[last] > highest + rule.maxJumpMs() ? last : -1;
    }

    /** The place of the last stamp, or -1. */
    static int lastIn(long[] stamps) {
        int last = stamps.length - 1;
        while (last >= 0 && stamps[last] == NONE) {
            last--;
        }
        return last;
    }

    /**
     * A message from a fast clock would hold back all those behind it. So the longest rising sequence of past timestamps is taken to be
     * right, and each other message is no later than the next of those.
     */
    private static long[] withoutFastClocks(long[] stamps, long now) {
        int[] before = new int[stamps.length];
        int[] endOfLength = new int[stamps.length + 1];
        endOfLength[0] = -1;
        int longest = 0;
        for (int at = 0; at < stamps.length; at++) {
            if (stamps[at] > now) {
                continue;
            }
            int extended = longest;
            for (int least = 0; least < extended && stamps[endOfLength[extended]] > stamps[at]; ) {
                int middle = (least + extended + 1) >>> 1;
                if (stamps[endOfLength[middle]] > stamps[at]) {
                    extended = middle - 1;
                } else {
                    least = middle;
                }
            }
            before[at] = endOfLength[extended];
            endOfLength[extended + 1] = at;
            longest = Math.max(longest, extended + 1);
        }
        for (int right = endOfLength[longest]; right >= 0; right = before[right]) {
            for (int at = before[right] + 1; at < right; at++) {
                stamps[at] = Math.min(stamps[at], stamps[right]);
            }
        }
        return stamps;
    }

    private static long usualJumpMs(Watermark rule) {
        return Math.min(rule.maxJumpMs(), rule.delayMs() + DataProgress.AHEAD_MS);
    }

    /** The stream would not believe such a stamp. Waiting for it would make the rows behind it late. */
    private static boolean comesBack(long[] stamps, int jump, long highest, Watermark rule) {
        return Arrays.stream(stamps, jump + 1, Math.min(stamps.length, jump + 1 + LOOKAHEAD))
                .anyMatch(later -> later > rule.behind(highest) && later < stamps[jump] - usualJumpMs(rule));
    }

    private static void read(
            List<Message> messages, int from, Schema stream, int stampColumn, Fields fields, long[] stamps) {
        MessageRows rows = new MessageRows(stream, fields, Reading.of(stream, true));
        int[] messageOfRow = new int[Math.min(MESSAGES_A_TASK, stamps.length - from)];
        int rowCount = 0;
        for (int at = from; at < from + messageOfRow.length; at++) {
            if (add(messages.get(at), rows)) {
                messageOfRow[rowCount++] = at;
            }
        }
        RowsReader reader = new RowsReader(stream.types());
        reader.reset(rows.finishBare().bytes());
        ColumnBatch batch = new ColumnBatch(stream.types());
        ColumnVector column = batch.column(stampColumn);
        boolean[] wanted = new boolean[stream.columns().size()];
        wanted[stampColumn] = true;
        for (int first = 0; reader.next(batch, wanted); first += batch.rowCount()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                stamps[messageOfRow[first + row]] = column.isNull(row) ? NONE : column.longs[row];
            }
        }
    }

    /** One that gives no row is rejected when its turn comes. */
    private static boolean add(Message message, MessageRows rows) {
        Bytes value = message.value();
        return value != null && message.fault() == null && rows.add(value) == null;
    }
}

package dev.millrace.kafka;

import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Fields;
import dev.millrace.connector.MessageRows;
import dev.millrace.connector.Reading;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Messages of any partitions, few enough for one request, sorted into good rows and rejected ones.
 *
 * <p>The rejected rows are written first, under positions of their own. If the process dies in between, such a position
 * is ahead of the stream's. The messages up to it are then judged by the {@link Reading} that judged them before, and their bad
 * ones are passed over, so each lands in one of the two streams even if a column has been added since,
 * or the topic has shown that it counts its time from 0.
 */
final class Slice {
    /** Rows with repeated text are far smaller than their JSON, but a node counts every repeat. */
    private static final int MOST_JSON_BYTES = 16 << 20;

    private final Fields fields;
    private final Schema stream;
    private final List<Mark> judged;
    private final boolean skipsLost;
    private final Map<Integer, RejectedRows> rejected = new TreeMap<>();

    /** Null unless it is for a table. */
    private final @Nullable StrayKeys strayKeys;

    private @Nullable String newStrayKeys;

    /** The first message decides how they are all judged. */
    private Reading reading;

    private boolean countsFromZero;

    private @Nullable MessageRows rows;
    private long jsonBytes;
    private long rejectedBytes;
    private boolean isFull;
    private @Nullable ConnectorFailure failure;

    /** @param judged by partition, the positions in the stream of rejected rows */
    Slice(
            Schema stream,
            Fields fields,
            List<Mark> judged,
            String storedStrayKeys,
            boolean countsFromZero,
            boolean skipsLost) {
        strayKeys = stream.isTable() ? new StrayKeys(stream, fields, storedStrayKeys) : null;
        this.fields = fields;
        this.stream = stream;
        this.judged = judged;
        this.countsFromZero = countsFromZero;
        reading = present();
        this.skipsLost = skipsLost;
    }

    /** False if the message must go in a later slice. */
    boolean offer(Message message) {
        Mark before = judged.get(message.partition());
        boolean again = message.offset() < before.offset();
        Reading due = again && before.detail() != Mark.NO_DETAIL ? Reading.ofDetail(before.detail()) : present();
        if (rows == null) {
            reading = due;
            rows = new MessageRows(stream, fields, reading);
        }
        isFull = rows.mostBytes() + rejectedBytes >= Target.REQUEST_BYTES
                || jsonBytes >= MOST_JSON_BYTES
                || !due.equals(reading)
                || showsStrayKey(message);
        if (isFull) {
            return false;
        }
        Bytes value = message.value();
        Bytes content = value != null ? value : Bytes.of(Objects.requireNonNullElse(message.key(), new byte[0]));
        String fault = add(message, rows);
        if (fault == null) {
            jsonBytes += content.length();
            countsFromZero |= rows.showsCountFromZero();
        } else if (!again || message.fault() != null) {
            // The registry may have had its schema the last time. Rejecting it twice is better than losing it.

            if (isDeletion(message) && !skipsLost) {
                failure = new ConnectorFailure("the tombstone at " + message.place() + " names no row of the table: "
                        + fault + ". To reject it and leave its row, start with --skip-lost, and then DELETE the row");
                return false;
            }
            rejectedBytes += rejected.computeIfAbsent(message.partition(), partition -> new RejectedRows())
                    .add(message.place(), fault, content);
        }
        return true;
    }

    boolean isFull() {
        return isFull;
    }

    /** What to store after this slice and before the next, if it ended at a message with a new stray key. */
    Optional<String> newStrayKeys() {
        return Optional.ofNullable(newStrayKeys);
    }

    Reading reading() {
        return reading;
    }

    /** Whether this slice or an earlier one has had a time in 1970 that is no day number. */
    boolean countsFromZero() {
        return countsFromZero;
    }

    /** Call it once. */
    EncodedRows rows() {
        return rows == null ? Source.NO_ROWS : rows.finish();
    }

    /** By partition. */
    Map<Integer, RejectedRows> rejected() {
        return rejected;
    }

    /** Throws if the slice ended at a message that the connector may not pass. */
    void checkWayIsClear() {
        if (failure != null) {
            throw failure;
        }
    }

    /** Returns why the message gave no row, or null. */
    private @Nullable String add(Message message, MessageRows into) {
        Bytes value = message.value();
        byte[] key = message.key();
        if (message.fault() != null) {
            return message.fault();
        } else if (value != null) {
            return into.add(value, reader -> reader.add(value, message.fields()));
        } else if (key == null || strayKeys == null) {
            return "the message has no value, so the content is its key";
        } else if (strayKeys.has(key)) {
            return "such a key has come with a row whose own key is another, so the topic's keys are not the table's";
        }
        return into.add(Bytes.of(key), changes -> Tombstones.addDeletion(key, stream, changes));
    }

    /** Such a message begins a slice, so that the tombstones before it are judged alike if they are read again. */
    private boolean showsStrayKey(Message message) {
        byte[] key = message.key();
        if (strayKeys == null
                || key == null
                || message.value() == null
                || !strayKeys.isShownBy(key, message.value().toArray())) {
            return false;
        }
        newStrayKeys = strayKeys.textWith(key);
        return true;
    }

    private boolean isDeletion(Message message) {
        return message.value() == null && message.key() != null && stream.isTable();
    }

    private Reading present() {
        return Reading.of(stream, countsFromZero);
    }
}

package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Outage;
import dev.millrace.connector.Shortfall;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.ColumnClaim;
import dev.millrace.records.text.JsonMessages;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Saves one session's messages in a stream, each batch once, through any failure of the cluster's that passes.
 *
 * <pre>position = a digest of the topics that the session is subscribed to, if any | "/" | a random name for the last write</pre>
 */
final class Saver {
    private final Target target;
    private final TopicFields topicFields;
    private final Shortfall shortfall;
    private final SoleWriter writer;
    private final Consumer<String> log;
    private Schema schema;
    private String subscribed = "";

    private record Batch(EncodedRows rows, EncodedRows rejected) {}

    Saver(Target target, String clientId, Consumer<String> log) {
        this.target = target;
        this.log = log;
        topicFields = new TopicFields(target.fields());
        shortfall = new Shortfall(target);
        writer = new SoleWriter(target.rows(), "mqtt:" + clientId);
        schema = target.describe().schema();
    }

    /** Waits until no other copy is writing. Returns what the session was last subscribed to, or "". */
    String takeOver() {
        writer.standBy(() -> log.accept("Standing by, while another copy writes"));
        schema = target.describe().schema();
        subscribed = writer.position().split("/", -1)[0];
        save(List.of());
        return subscribed;
    }

    void onSubscribed(String digest) {
        subscribed = digest;
        save(List.of());
    }

    /** It never fails. The next save meets the same trouble, with a connection to close. */
    void showSignOfLife() {
        try {
            writer.write(Source.NO_ROWS, subscribed + "/" + UUID.randomUUID(), null);
        } catch (MillraceException failure) {
            Attempts.sleep(SoleWriter.SIGN_OF_LIFE_MS);
        }
    }

    /** In the log, and where a query can see it. */
    void tellOfLoss(String what) {
        log.accept(what);
        RejectedRows row = new RejectedRows();
        row.add("mqtt", what, Bytes.EMPTY);
        EncodedRows told = row.finish();
        Attempts.untilDone(() -> Attempts.await(target.rejected().producer().send(told)), log);
    }

    /**
     * Returns once each is in the stream or its companion. With no message, it shows the other copies that this one is alive.
     *
     * @throws Outage if another copy has taken over
     */
    void save(List<Inbox.Message> messages) {
        String position = subscribed + "/" + UUID.randomUUID();
        Bytes rejected = Bytes.EMPTY;
        for (boolean isRetry = false; !position.equals(writer.position()); isRetry = true) {
            try {
                if (isRetry && wasTaken(position)) {
                    break;
                }
                Batch batch = read(messages);
                // A column may have been added for them.
                if (batch.rejected.rowCount() > 0 && hasNewColumns()) {
                    batch = read(messages);
                }
                if (batch.rejected.rowCount() > 0 && !batch.rejected.bytes().equals(rejected)) {
                    Attempts.await(target.rejected().producer().send(batch.rejected));
                    rejected = batch.rejected.bytes();
                    shortfall.onRejected(batch.rejected.rowCount());
                }
                shortfall.onRows(writer.write(batch.rows, position, null));
            } catch (Outage takenOver) {
                throw takenOver;
            } catch (MillraceException failure) {
                if (failure.code() != ErrorCode.COLUMNS_CHANGED && failure.code() != ErrorCode.POSITION_MOVED) {
                    Attempts.waitOut(failure, log);
                }
            }
        }
        shortfall.report(log);
    }

    private boolean wasTaken(String position) {
        hasNewColumns();
        String before = writer.position();
        writer.load();
        if (!writer.position().equals(before) && !writer.position().equals(position)) {
            throw new Outage("another copy took over");
        }
        return writer.position().equals(position);
    }

    private boolean hasNewColumns() {
        Schema before = schema;
        schema = target.describe().schema();
        return !schema.equals(before);
    }

    private Batch read(List<Inbox.Message> messages) {
        JsonMessages rows = target.fields().readerOf(schema, true);
        RejectedRows rejected = new RejectedRows();
        for (Inbox.Message message : messages) {
            String fault = Fields.add(topicFields.addTo(message), rows);
            if (fault != null) {
                rejected.add("mqtt " + message.topic(), fault, Bytes.of(message.payload()));
            }
        }
        return new Batch(ColumnClaim.ofText(schema).on(rows.finish()), rejected.finish());
    }
}

package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.CountFromZero;
import dev.millrace.connector.MessageRows;
import dev.millrace.connector.Outage;
import dev.millrace.connector.Reading;
import dev.millrace.connector.Shortfall;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.SentThrough;
import dev.millrace.records.Watermark;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Saves one connection's messages in a stream, each batch once, through any failure of the cluster's that passes. Its methods throw an
 * {@link Outage} if another copy has taken over.
 *
 * <p>The rejected ones are written first, under a position of their own, and are passed over if they are read again in the same way.
 *
 * <pre>position in the companion = number of the last message that was judged " " detail of its {@link Reading} " " digest of the batch's position</pre>
 */
final class Saver implements Delivery.Ledger, BrokerWitness.Ledger {
    private static final Pattern JUDGED = Pattern.compile("(\\d{1,18}) (\\d{1,9}) (.*)");

    /** The connector needs this much of a stream's delay to keep its statements fresh. */
    private static final long LEAST_OWN_MS = 1_000;

    /** @param number as in a {@link Bookmark}. At QoS 0 it is above all others */
    private record Numbered(Message message, long number) {}

    private record Batch(Reading reading, MessageRows rows, EncodedRows rejected) {}

    private final Target target;
    private final SoleWriter writer;
    private final Subscriptions subscriptions;
    private final TopicFields topicFields;
    private final Shortfall shortfall;
    private final Source rejected;
    private final CountFromZero fromZero;
    private final Consumer<String> log;
    private Schema schema;
    private Session session;
    private long savedAt;
    private long savedAtNanos;
    private boolean isSubscribed;

    /** What each write states. A session that is resumed may have a backlog of any age, and a new one has none. */
    private @Nullable SentThrough through;

    /** The writer has just stood by. */
    Saver(Target target, SoleWriter writer, Subscriptions subscriptions, Consumer<String> log) {
        this.target = target;
        this.writer = writer;
        this.subscriptions = subscriptions;
        this.log = log;
        topicFields = new TopicFields(target.fields());
        shortfall = new Shortfall(target);
        rejected = target.rejectedSource(writer.name());
        fromZero = new CountFromZero(target.rows(), writer.name());
        schema = target.describe().schema();
        session = Session.parse(writer.position());
        through = statesProgress() && !session.topics().isEmpty() ? new SentThrough(0) : null;
        loadPositions();
    }

    /** A watermark that follows the data waits for the broker's messages by itself. */
    boolean statesProgress() {
        Watermark rule = schema.watermark();
        return rule != null && !rule.followsData();
    }

    /** All that the broker had by then is saved. Rows take a while to reach it, so up to half of the stream's delay is taken off for them. */
    void onCaughtUpAt(long nanos) {
        Watermark rule = schema.watermark();
        if (rule != null && statesProgress()) {
            long caughtUpAt = savedAt + TimeUnit.NANOSECONDS.toMillis(nanos - savedAtNanos);
            through = new SentThrough(
                    Math.max(0, caughtUpAt - Math.min(rule.delayMs() / 2, rule.delayMs() - LEAST_OWN_MS)));
        }
    }

    @Override
    public Session session() {
        return session;
    }

    @Override
    public Bookmark bookmark() {
        return session.bookmark();
    }

    @Override
    public long savedAt() {
        return savedAt;
    }

    void store(Session next) {
        write(List.of(), next);
    }

    @Override
    public void save(List<Message> messages, Bookmark next) {
        subscriptions.noteAnswers();
        List<Numbered> fresh = new ArrayList<>();
        long number = bookmark().count();
        boolean hasUnkept = false;
        for (Message message : messages) {
            number += message.isKeptByBroker() ? 1 : 0;
            if (!subscriptions.isNoRow(message)) {
                hasUnkept |= !message.isKeptByBroker() && !message.isRetained();
                fresh.add(new Numbered(message, message.isKeptByBroker() ? number : Long.MAX_VALUE));
            }
        }
        write(fresh, (hasUnkept ? session.withUnkeptAt(savedAt) : session).with(next));
    }

    /** While there is a doubt, the earlier time stays, since a restart of the broker is judged by it. */
    @Override
    public void onHeardAsOf(long time) {
        if (session.doubtedSince() == 0) {
            session = session.connectedAt(time);
        }
    }

    @Override
    public void doubt(long since) {
        store(session.doubtedSince(since));
    }

    @Override
    public void tellOfDoubt(String what) {
        tellOfLoss(what, session.doubtedSince());
        store(session);
    }

    /** Call it for each new connection. */
    void tellOfAbsence() {
        long connectedAt = savedAt;
        if (session.expectsUnkept()) {
            tell("Messages have been coming at QoS 0. Any that were published while the connector was away are lost");
            report(session.connectedAt());
        }
        onHeardAsOf(connectedAt);
    }

    /** The session is known to have all its subscriptions. */
    void onSubscribed() {
        isSubscribed = true;
        if (session.losingSince() == 0) {
            return;
        }
        store(session);
        if (savedAt - session.losingSince() > Target.REPORT_COVERS_MS) {
            report(session.losingSince());
        }
        store(session.losingSince(0));
    }

    @Override
    public void tellOfLoss(String what) {
        tellOfLoss(what, bookmark().completeAt());
    }

    /** The report also covers any doubt. */
    private void tellOfLoss(String what, long since) {
        subscriptions.onLoss();
        // While there was a doubt, the subscriptions may only have been taken on trust.
        if ((!isSubscribed || session.doubtedSince() > 0) && session.losingSince() == 0) {
            store(session);
            session = session.losingSince(savedAt);
        }
        tell(what);
        report(session.doubtedSince() == 0 ? since : Math.min(since, session.doubtedSince()));
        session = session.doubtedSince(0);
    }

    private void report(long since) {
        untilDone(isRetry -> target.reportLoss(since, log));
    }

    /** In the log, and where a query can see it. */
    @Override
    public void tell(String what) {
        store(session); // A copy that has been replaced would take the other's messages for lost.
        log.accept(what);
        RejectedRows row = new RejectedRows();
        row.add("mqtt", what, Bytes.EMPTY);
        EncodedRows told = row.finish();
        untilDone(isRetry -> Attempts.await(rejected.move(told, rejected.position())));
    }

    @Override
    public <T> T whileWaiting(Supplier<T> wait) {
        return writer.whileBusy(wait);
    }

    private void write(List<Numbered> messages, Session next) {
        String position = next.newPosition();
        untilDone(isRetry -> {
            if (!isRetry || !wasTaken(position)) {
                tryWrite(messages, next.bookmark().count(), position);
            }
        });
        session = next;
        shortfall.report(log);
    }

    private void untilDone(Consumer<Boolean> attempt) {
        for (boolean isRetry = false; ; isRetry = true) {
            try {
                if (isRetry) {
                    hasNewColumns();
                    loadPositions();
                }
                attempt.accept(isRetry);
                return;
            } catch (Outage takenOver) {
                throw takenOver;
            } catch (MillraceException failure) {
                if (failure.code() != ErrorCode.COLUMNS_CHANGED && failure.code() != ErrorCode.POSITION_MOVED) {
                    Attempts.waitOut(failure, log);
                }
            }
        }
    }

    private void tryWrite(List<Numbered> messages, long lastNumber, String position) {
        Batch batch = read(messages, position);
        if (batch.rows.showsCountFromZero()) {
            fromZero.onShown();
        }
        // A column may have been added for them.
        if (batch.rejected.rowCount() > 0 && (hasNewColumns() || batch.rows.showsCountFromZero())) {
            batch = read(messages, position);
        }
        EncodedRows reasons = batch.rejected;
        if (reasons.rowCount() > 0) {
            String judged = lastNumber + " " + batch.reading.detail() + " " + Session.digestOf(position);
            writer.whileBusy(() -> Attempts.await(rejected.move(reasons, judged)));
            shortfall.onRejected(reasons.rowCount());
        }
        Ack ack = writer.write(batch.rows.finish(), position, through);
        savedAt = ack.acceptedAt();
        savedAtNanos = System.nanoTime();
        shortfall.onRows(ack);
    }

    private void loadPositions() {
        target.createRejected();
        Attempts.await(rejected.load());
        Attempts.await(fromZero.load());
    }

    private boolean wasTaken(String position) {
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

    private Batch read(List<Numbered> messages, String position) {
        Reading reading = Reading.of(schema, fromZero.isShown());
        long judged = judgedThrough(reading, position);
        MessageRows rows = new MessageRows(schema, target.fields(), reading);
        RejectedRows reasons = new RejectedRows();
        for (Numbered each : messages) {
            String fault = rows.add(topicFields.addTo(each.message));
            if (fault != null && each.number > judged) {
                reasons.add("mqtt " + each.message.topic(), fault, Bytes.of(each.message.payload()));
            }
        }
        return new Batch(reading, rows, reasons.finish());
    }

    /** The number up to which the companion has the messages that this reading rejects. Rejecting one twice is better than losing it. */
    private long judgedThrough(Reading reading, String position) {
        Matcher judged = JUDGED.matcher(rejected.position());
        if (!judged.matches() || Integer.parseInt(judged.group(2)) != reading.detail()) {
            return 0;
        }
        return judged.group(3).equals(Session.digestOf(position)) ? Long.MAX_VALUE : Long.parseLong(judged.group(1));
    }
}

package dev.millrace.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A query's rows that Kafka has committed without their cursor. If they are the very rows that the cluster gives after the stored
 * cursor, they show how far the query has been written.
 */
final class UncountedRows {
    private static final JsonFactory JSON = new JsonFactory();
    private static final long WAIT_MS = 100;

    private final String query;
    private final Place place;
    private final Queue<ConsumerRecord<byte[], byte[]>> rows = new ArrayDeque<>();

    UncountedRows(String query, Place place) {
        this.query = query;
        this.place = place;
    }

    /** Takes messages in the topic's order. The cursor may have been committed without the ends, and so count one after all. */
    void add(ConsumerRecord<byte[], byte[]> row) {
        if (numberIn(row, "window_end").orElseThrow(() -> unexplained(row)) > place.after()) {
            rows.add(row);
        }
    }

    /** Gives the windows that these rows are of, each with only the rows that the topic lacks, and any losses among them. */
    List<WindowMessages> remainders(MillraceClient client, Consumer<String> log) {
        List<WindowMessages> remainders = new ArrayList<>();
        if (rows.isEmpty()) {
            return remainders;
        }
        log.accept("Kafka has " + rows.size() + " of the rows of " + query
                + " without their cursor. Comparing them with the cluster's, to go on after them");
        try (Outbox outbox = Outbox.open(client, Map.of(query, place), log)) {
            Subscription subscription = outbox.subscription();
            boolean ended;
            do {
                ended = subscription.done().isDone();
                for (WindowMessages window : outbox.take(WAIT_MS)) {
                    remainders.add(window.isLoss() ? window : passOver(window));
                    if (rows.isEmpty()) {
                        return remainders;
                    }
                }
            } while (!ended);
            subscription.await();
        } catch (MillraceException failure) {
            if (failure.code() == ErrorCode.PAST_RETENTION) {
                throw CursorTopic.lost("Kafka has rows of " + query
                        + " that the cursors do not count, and the results to compare them with have expired");
            }
            throw failure;
        }
        throw unexplained(rows.element());
    }

    private WindowMessages passOver(WindowMessages window) {
        int written = 0;
        for (; written < window.values().size() && !rows.isEmpty(); written++) {
            ConsumerRecord<byte[], byte[]> row = rows.remove();
            if (!Arrays.equals(row.value(), window.values().get(written))) {
                throw unexplained(row);
            }
        }
        return window.withoutFirst(written);
    }

    private ConnectorFailure unexplained(ConsumerRecord<byte[], byte[]> row) {
        return CursorTopic.lost(row.topic() + "-" + row.partition() + " has a row at offset " + row.offset()
                + " that the cursors do not count, and that is not the next result of " + query
                + ". Going on would repeat it, or skip others");
    }

    /** The first integer in the message with this name. */
    static OptionalLong numberIn(ConsumerRecord<byte[], byte[]> row, String name) {
        if (row.value() == null) {
            return OptionalLong.empty();
        }
        try (JsonParser json = JSON.createParser(row.value())) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token == JsonToken.VALUE_NUMBER_INT && name.equals(json.currentName())) {
                    return OptionalLong.of(json.getLongValue());
                }
            }
            return OptionalLong.empty();
        } catch (IOException notJson) {
            return OptionalLong.empty();
        }
    }
}

package dev.millrace.server.http;

import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the head of a request of records says. One that only states progress needs no format and no sequence number, so those are
 * checked once its body turns out to have rows.
 */
record IngestHead(@Nullable ProducerNumber number, Supplier<RecordFormat> formatOfRows) {
    private static final AsciiString SENT_THROUGH = AsciiString.cached(SentThrough.HEADER);
    private static final AsciiString PRODUCER_AFTER = AsciiString.cached(Condition.After.HEADER);

    static IngestHead of(HttpHeaders headers, QueryStringDecoder url) {
        IngestHead head = unordered(headers, url);
        return headers.contains(PRODUCER_AFTER) ? head.after(headers.getAll(PRODUCER_AFTER)) : head;
    }

    /** Whether it neither moves a position nor states progress. */
    static boolean statesOnlyNumbers(HttpHeaders headers, QueryStringDecoder url) {
        return url.rawQuery().isEmpty() && !headers.contains(SENT_THROUGH);
    }

    /** For the requests that take a producer's number, but keep no order. */
    static void refuseOrder(HttpHeaders headers) {
        if (headers.contains(PRODUCER_AFTER)) {
            throw Requests.bad("Producer-After is only for the records of a stream and the rows of a table");
        }
    }

    private IngestHead after(List<String> given) {
        if (number == null || !number.goesByNumber() || given.size() > 1) {
            throw Requests.bad("Producer-After must be sent once, together with Producer-Id and Producer-Seq");
        }
        long sequence = Requests.count(Condition.After.HEADER, given.get(0));
        if (sequence >= number.sequence()) {
            throw Requests.bad("Producer-After must be less than Producer-Seq");
        }
        Condition after = number.condition() instanceof Condition.Stated stated
                ? new Condition.After(sequence, stated.move(), stated.through())
                : new Condition.After(sequence, (Condition.Move) number.condition(), null);
        return new IngestHead(new ProducerNumber(number.producerId(), number.sequence(), after), formatOfRows);
    }

    private static IngestHead unordered(HttpHeaders headers, QueryStringDecoder url) {
        if (!headers.contains(SENT_THROUGH)) {
            RecordFormat format = Requests.recordFormat(headers);
            return new IngestHead(SourceEndpoints.withMove(Requests.producerNumber(headers), url), () -> format);
        }
        String id = headers.get(Requests.PRODUCER_ID, "");
        List<String> given = headers.getAll(SENT_THROUGH);
        if (id.isEmpty() || given.size() > 1) {
            throw Requests.bad("Sent-Through must be sent once, together with Producer-Id");
        }
        SentThrough through = SentThrough.parse(given.get(0));
        ProducerNumber numbered = SourceEndpoints.withMove(
                headers.contains(Requests.PRODUCER_SEQ) ? Requests.producerNumber(headers) : null, url);
        if (numbered == null) {
            Condition stated = new Condition.Stated(through, null, false);
            return new IngestHead(new ProducerNumber(Requests.checkedId(id), 0, stated), () -> {
                throw Requests.bad("with a body, the headers Producer-Id and Producer-Seq must be sent together");
            });
        }
        Condition stated = new Condition.Stated(through, (Condition.Move) numbered.condition(), true);
        return new IngestHead(
                new ProducerNumber(id, numbered.sequence(), stated), () -> Requests.recordFormat(headers));
    }

    RecordFormat formatOf(Bytes body) {
        Condition condition = number == null ? null : number.condition();
        Condition rest = condition instanceof Condition.After after ? after.rest() : condition;
        return body.length() == 0 && rest instanceof Condition.Stated ? RecordFormat.BINARY : formatOfRows.get();
    }
}

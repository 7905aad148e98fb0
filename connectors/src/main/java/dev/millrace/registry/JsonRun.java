package dev.millrace.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Outage;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some messages' JSON, end to end. An array and a generator for each would cost more than decoding it. */
final class JsonRun extends ByteArrayOutputStream {
    private final List<byte @Nullable []> messages;
    private final int[] starts;
    private final @Nullable String[] faults;
    private final List<@Nullable List<String>> fields;
    private int next;

    JsonRun(List<byte @Nullable []> messages, Function<byte[], Decoder> decoders) {
        super(128 * messages.size());
        this.messages = messages;
        starts = new int[messages.size() + 1];
        faults = new String[messages.size()];
        fields = new ArrayList<>(Collections.nCopies(messages.size(), null));
        while (next < messages.size()) {
            try (JsonGenerator out = JsonValues.newGenerator(this)) {
                for (; next < messages.size(); starts[++next] = count) {
                    byte[] message = messages.get(next);
                    if (message != null) {
                        checkRoomFor(message.length);
                        fields.set(next, decoders.apply(message).write(message, Decoders.HEADER_BYTES, out));
                        out.flush();
                    }
                }
            } catch (IOException | RuntimeException failure) {
                faults[next] = faultOf(failure);
                count = starts[next];
                starts[++next] = count;
            }
        }
    }

    Decoded get(int index) {
        byte[] message = messages.get(index);
        return message == null || faults[index] != null
                ? new Decoded(message == null ? null : Bytes.of(message), faults[index], null)
                : new Decoded(
                        Bytes.of(buf).slice(starts[index], starts[index + 1] - starts[index]), null, fields.get(index));
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        checkRoomFor(length);
        super.write(bytes, offset, length);
    }

    /** A few bytes can stand for any number of empty values. */
    private void checkRoomFor(int bytes) {
        if (count - starts[next] + bytes > Fields.MOST_MESSAGE_BYTES) {
            throw new MillraceException(ErrorCode.BAD_RECORD, Fields.TOO_LARGE);
        }
    }

    private String faultOf(Exception failure) {
        String cause = failure instanceof EOFException ? "it ends too soon" : Outage.causeOf(failure);
        return failure instanceof MillraceException
                ? cause
                : "the message does not fit schema " + Decoders.idOf(messages.get(next)) + ": " + cause;
    }
}

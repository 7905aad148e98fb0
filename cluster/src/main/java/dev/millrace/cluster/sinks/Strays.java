package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The sink's own alerts that fire in Alertmanager's list, though they are not due. This finds them whichever node
 * fired them, and however they ceased to be due. Those that find no room are left for the next list. Any thread may use it.
 */
final class Strays {
    private static final int BYTES_PER_LABEL = 160;
    private static final int BYTES_PER_STRAY = 64;
    private static final int DEPTH_OF_ALERT = 2;

    private final ToLongFunction<Map<String, String>> seal;
    private final Supplier<LongStream> sealsDue;
    private final long limitBytes;
    /** Made once there is a list to read. */
    private @Nullable JsonParser parser;

    private final Long2ObjectLinkedOpenHashMap<byte[]> labelsBySeal = new Long2ObjectLinkedOpenHashMap<>(1);
    private long @Nullable [] due;
    private long foundBytes;
    private boolean isAtEnd;

    // The alert that is being read.
    private Map<String, String> labels = new LinkedHashMap<>();
    private long labelBytes;
    private String givenSeal = "";

    /** @param sealsDue of the alerts that should fire. It is called once, by the thread that reads */
    Strays(Seal seal, Supplier<LongStream> sealsDue, long limitBytes) {
        this(seal::on, sealsDue, limitBytes);
    }

    /** For several alarms, where the function gives the seal that the sink's own alert with those labels has. */
    Strays(ToLongFunction<Map<String, String>> seal, Supplier<LongStream> sealsDue, long limitBytes) {
        this.seal = seal;
        this.sealsDue = sealsDue;
        this.limitBytes = limitBytes;
    }

    /** Where no alert is due. */
    static Strays none(Seal seal, long limitBytes) {
        return new Strays(seal, LongStream::empty, limitBytes);
    }

    private JsonParser parser() throws IOException {
        if (parser == null) {
            parser = new JsonFactoryBuilder()
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength((int) Math.min(Integer.MAX_VALUE, limitBytes))
                            .build())
                    .build()
                    .createNonBlockingByteArrayParser();
        }
        return parser;
    }

    /** Takes the list's next bytes. It throws {@link UncheckedIOException} if they are no JSON, or there is no more room. */
    synchronized void read(byte[] bytes) {
        if (isAtEnd) {
            return;
        }
        try {
            JsonParser list = parser();
            ((ByteArrayFeeder) list.getNonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
            for (JsonToken token = list.nextToken(); token != JsonToken.NOT_AVAILABLE; token = list.nextToken()) {
                take(token, list);
                if (isFull()) {
                    throw new IOException("there is no room for more alerts");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Bytes may still come after a list has been given up. */
    synchronized void endList() {
        isAtEnd = true;
        due = null;
    }

    synchronized boolean isFull() {
        return foundBytes + labelBytes > limitBytes;
    }

    synchronized boolean isEmpty() {
        return labelsBySeal.isEmpty();
    }

    synchronized void add(Map<String, String> ofAlert) {
        ByteWriter packed = new ByteWriter(0);
        ofAlert.forEach((name, value) -> packed.putText(name).putText(value));
        if (labelsBySeal.put(seal.applyAsLong(ofAlert), packed.view().toArray()) == null) {
            foundBytes += BYTES_PER_STRAY + packed.view().length();
        }
    }

    /** The labels of one, which it then forgets. */
    synchronized Map<String, String> next() {
        ByteReader packed = new ByteReader(Bytes.of(labelsBySeal.removeFirst()));
        Map<String, String> unpacked = new LinkedHashMap<>();
        while (packed.remaining() > 0) {
            unpacked.put(packed.getText(), packed.getText());
        }
        return unpacked;
    }

    synchronized long heldBytes() {
        return foundBytes;
    }

    private void take(JsonToken token, JsonParser list) throws IOException {
        JsonStreamContext place = list.getParsingContext();
        int depth = place.getNestingDepth();
        if (token == JsonToken.END_OBJECT && depth < DEPTH_OF_ALERT) {
            endAlert();
        } else if (token == JsonToken.VALUE_STRING
                && depth == DEPTH_OF_ALERT
                && Seal.FIELD.equals(place.getCurrentName())) {
            givenSeal = list.getText();
        } else if (token == JsonToken.VALUE_STRING
                && depth == DEPTH_OF_ALERT + 1
                && place.inObject()
                && "labels".equals(place.getParent().getCurrentName())) {
            labels.put(place.getCurrentName(), list.getText());
            labelBytes += BYTES_PER_LABEL + 2L * (place.getCurrentName().length() + list.getTextLength());
        }
    }

    private void endAlert() {
        long alert = seal.applyAsLong(labels);
        if (givenSeal.equals(Seal.spell(alert))) {
            due = due != null ? due : sealsDue.get().sorted().toArray();
            if (Arrays.binarySearch(due, alert) < 0) {
                add(labels);
            }
        }
        labels = new LinkedHashMap<>();
        labelBytes = 0;
        givenSeal = "";
    }
}

package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads an array of alerts as its bytes come, whether it is Alertmanager's list or a post to it. */
final class AlertReader {
    private static final int BYTES_PER_LABEL = 160;
    private static final int DEPTH_OF_ALERT = 2;
    private static final Set<String> WANTED = Set.of(Seal.FIELD, "startsAt", "endsAt", AlertsBody.SHELVED_UNTIL);

    /** @param labelsEnd the place in the array of the brace that ends its labels */
    record Alert(Map<String, String> labels, Map<String, String> fields, long labelsEnd) {
        /** Of a field or an annotation. */
        OptionalLong time(String name) {
            String text = fields.get(name);
            try {
                return text == null
                        ? OptionalLong.empty()
                        : OptionalLong.of(Instant.parse(text).toEpochMilli());
            } catch (DateTimeParseException | ArithmeticException notATime) {
                return OptionalLong.empty();
            }
        }
    }

    private final LongSupplier roomBytes;
    private final Consumer<Alert> onAlert;
    /** Made once there is something to read. */
    private @Nullable JsonParser parser;

    private volatile boolean hasBegun;

    // The alert that is being read.
    private Map<String, String> labels = new LinkedHashMap<>();
    private Map<String, String> fields = new HashMap<>();
    private long labelBytes;
    private long labelsEnd;

    /** @param roomBytes what one alert's labels may take now */
    AlertReader(LongSupplier roomBytes, Consumer<Alert> onAlert) {
        this.roomBytes = roomBytes;
        this.onAlert = onAlert;
    }

    /** Takes the next bytes. It throws {@link UncheckedIOException} if they are no JSON, or there is no more room. */
    void read(byte[] bytes) {
        try {
            JsonParser array = parser();
            ((ByteArrayFeeder) array.getNonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
            for (JsonToken token = array.nextToken(); token != JsonToken.NOT_AVAILABLE; token = array.nextToken()) {
                take(token, array);
                if (isFull()) {
                    throw new IOException("there is no room for more alerts");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether it is an array at all, and not a proxy's refusal. */
    boolean hasBegun() {
        return hasBegun;
    }

    boolean isFull() {
        return labelBytes > roomBytes.getAsLong();
    }

    private JsonParser parser() throws IOException {
        if (parser == null) {
            parser = new JsonFactoryBuilder()
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength((int) Math.max(0, Math.min(Integer.MAX_VALUE, roomBytes.getAsLong())))
                            .build())
                    .build()
                    .createNonBlockingByteArrayParser();
        }
        return parser;
    }

    private void take(JsonToken token, JsonParser array) throws IOException {
        JsonStreamContext place = array.getParsingContext();
        int depth = place.getNestingDepth();
        hasBegun |= token == JsonToken.START_ARRAY && depth == 1;
        if (token == JsonToken.END_OBJECT && depth < DEPTH_OF_ALERT) {
            Alert whole = new Alert(labels, fields, labelsEnd);
            labels = new LinkedHashMap<>();
            fields = new HashMap<>();
            labelBytes = 0;
            onAlert.accept(whole);
        } else if (token == JsonToken.END_OBJECT && depth == DEPTH_OF_ALERT && namesLabels(place)) {
            labelsEnd = array.currentLocation().getByteOffset() - 1;
        } else if (token == JsonToken.VALUE_STRING && place.inObject()) {
            if (depth == DEPTH_OF_ALERT + 1 && namesLabels(place.getParent())) {
                labels.put(place.getCurrentName(), array.getText());
                labelBytes += BYTES_PER_LABEL + 2L * (place.getCurrentName().length() + array.getTextLength());
            } else if (WANTED.contains(place.getCurrentName())
                    && depth == DEPTH_OF_ALERT + (AlertsBody.SHELVED_UNTIL.equals(place.getCurrentName()) ? 1 : 0)) {
                fields.put(place.getCurrentName(), array.getText());
            }
        }
    }

    private static boolean namesLabels(JsonStreamContext alert) {
        return "labels".equals(alert.getCurrentName());
    }
}

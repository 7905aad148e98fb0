package dev.millrace.cluster.sinks;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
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
    private static final int BYTES_PER_STRAY = 64;

    private final ToLongFunction<Map<String, String>> seal;
    private final Supplier<LongStream> sealsDue;
    private final AlertReader reader;

    private final Long2ObjectLinkedOpenHashMap<byte[]> labelsBySeal = new Long2ObjectLinkedOpenHashMap<>(1);
    private long @Nullable [] due;
    private long foundBytes;
    private boolean isAtEnd;

    /** @param sealsDue of the alerts that should fire. It is called once, by the thread that reads */
    Strays(Seal seal, Supplier<LongStream> sealsDue, long limitBytes) {
        this(seal::on, sealsDue, limitBytes);
    }

    /** For several alarms, where the function gives the seal that the sink's own alert with those labels has. */
    Strays(ToLongFunction<Map<String, String>> seal, Supplier<LongStream> sealsDue, long limitBytes) {
        this.seal = seal;
        this.sealsDue = sealsDue;
        reader = new AlertReader(() -> limitBytes - foundBytes, this::take);
    }

    /** Where no alert is due. */
    static Strays none(Seal seal, long limitBytes) {
        return new Strays(seal, LongStream::empty, limitBytes);
    }

    /** Takes the list's next bytes. It throws {@link UncheckedIOException} if they are no JSON, or there is no more room. */
    synchronized void read(byte[] bytes) {
        if (!isAtEnd) {
            reader.read(bytes);
        }
    }

    /** Bytes may still come after a list has been given up. */
    synchronized void endList() {
        isAtEnd = true;
        due = null;
    }

    synchronized boolean isFull() {
        return reader.isFull();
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

    private void take(AlertReader.Alert listed) {
        long alert = seal.applyAsLong(listed.labels());
        if (Seal.spell(alert).equals(listed.fields().get(Seal.FIELD))) {
            due = due != null ? due : sealsDue.get().sorted().toArray();
            if (Arrays.binarySearch(due, alert) < 0) {
                add(listed.labels());
            }
        }
    }
}

package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.view.Outcome;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The remembered replies that are too long to keep one for each request. A script that is run again and again gets the same reply, which
 * is then kept once. Past a limit the oldest are given up: their numbers stay used, so a late repeat is refused and never applied.
 */
public final class LongReplies {
    private static final Codec<Outcome> OUTCOMES = Codec.of(Outcome.class);
    private static final int LONGEST_SHORT_BYTES = 200;
    private static final int LONGEST_DIGESTED_BYTES = 64 << 10;
    private static final int ENTRY_BYTES = 200;
    private static final Outcome GIVEN_UP = new Outcome.Refused(
            ErrorCode.SEQUENCE_TOO_OLD,
            "this request was answered before, and its long reply has since made way for later ones; nothing was applied again");

    public record Saved(String key, long givenAt, byte[] encoded) {}

    private static final class Entry {
        int uses;

        /** Null once it has been given up. */
        @Nullable
        Saved kept;
    }

    /** Never iterated. */
    private final Map<String, Entry> byKey = new HashMap<>();

    private final NavigableSet<Saved> oldestFirst =
            new TreeSet<>(Comparator.comparingLong(Saved::givenAt).thenComparing(Saved::key));
    private long bytes;

    public long bytes() {
        return bytes;
    }

    /** Gives what to remember in the reply's place, until {@link #release}. It may be one that this has given before. */
    Outcome file(Outcome reply, long givenAt) {
        if (reply instanceof Outcome.Filed filed) {
            byKey.computeIfAbsent(filed.key(), key -> new Entry()).uses++;
            return filed;
        }
        Bytes encoded = OUTCOMES.encode(reply);
        if (encoded.length() <= LONGEST_SHORT_BYTES) {
            return reply;
        }
        String key = keyOf(encoded);
        keep(new Saved(key, givenAt, encoded.toArray())).uses++;
        return new Outcome.Filed(key);
    }

    Outcome open(Outcome remembered) {
        if (!(remembered instanceof Outcome.Filed filed)) {
            return remembered;
        }
        Saved kept = entryOf(filed.key()).kept;
        return kept != null ? OUTCOMES.decode(Bytes.of(kept.encoded())) : GIVEN_UP;
    }

    /** What is left of a reply that has been released. */
    static Outcome afterRelease(Outcome remembered) {
        return remembered instanceof Outcome.Filed ? GIVEN_UP : remembered;
    }

    void release(Outcome remembered) {
        if (remembered instanceof Outcome.Filed filed && --entryOf(filed.key()).uses == 0) {
            giveUp(entryOf(filed.key()));
            byKey.remove(filed.key());
        }
    }

    /** The newest stays, however long it is. */
    public void trimTo(long limitBytes) {
        while (bytes > limitBytes && oldestFirst.size() > 1) {
            giveUp(entryOf(oldestFirst.first().key()));
        }
    }

    public List<Saved> snapshot() {
        return List.copyOf(oldestFirst);
    }

    /** Each reply that is remembered must then be {@linkplain #file filed} again. */
    void restore(List<Saved> saved) {
        byKey.clear();
        oldestFirst.clear();
        bytes = 0;
        saved.forEach(this::keep);
    }

    /** In cold code a digest takes 30 ms a megabyte. So the longest go by a checksum, and are compared with the replies that share it. */
    private String keyOf(Bytes encoded) {
        if (encoded.length() <= LONGEST_DIGESTED_BYTES) {
            return HexFormat.of().formatHex(encoded.sha256());
        }
        int checksum = encoded.checksum();
        for (int tried = 0; ; tried++) {
            String key = checksum + "/" + tried;
            Entry entry = byKey.get(key);
            if (entry == null
                    || (entry.kept != null && Bytes.of(entry.kept.encoded()).equals(encoded))) {
                return key;
            }
        }
    }

    private Entry keep(Saved reply) {
        Entry entry = byKey.computeIfAbsent(reply.key(), key -> new Entry());
        giveUp(entry);
        entry.kept = reply;
        oldestFirst.add(reply);
        bytes += ENTRY_BYTES + reply.encoded().length;
        return entry;
    }

    private void giveUp(Entry entry) {
        if (entry.kept != null) {
            oldestFirst.remove(entry.kept);
            bytes -= ENTRY_BYTES + entry.kept.encoded().length;
            entry.kept = null;
        }
    }

    private Entry entryOf(String key) {
        return Objects.requireNonNull(byKey.get(key));
    }
}

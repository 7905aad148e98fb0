package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes by key, in pages. One order can meet every key of an alarm, so each key and note is stored only as it differs from the one before.
 * One page is unpacked at a time, which suits keys that come in order.
 */
final class Notes {
    private static final int NOTES_IN_PAGE = 64;
    private static final int BYTES_BESIDE_A_PAGE = 112;
    private static final Key LEAST = new Key(new byte[0]);

    /** Each has the keys from its own up to the next page's. */
    private final NavigableMap<Key, byte[]> pages = new TreeMap<>(Map.of(LEAST, new byte[0]));

    private final NavigableMap<Key, Note> open = new TreeMap<>();
    private @Nullable Key openFrom;
    private boolean isChanged;
    private long bytes;

    /** {@link Note#BLANK} if it has none. */
    Note get(Key key) {
        return pageOf(key).getOrDefault(key, Note.BLANK);
    }

    void put(Key key, Note note) {
        boolean isNew = !note.equals(pageOf(key).put(key, note));
        isChanged |= isNew;
        if (open.size() == 2 * NOTES_IN_PAGE) {
            Key middle = open.keySet().stream().skip(NOTES_IN_PAGE).findFirst().orElseThrow();
            store(middle, open.tailMap(middle));
            open.tailMap(middle).clear();
        }
    }

    void remove(Key key) {
        boolean wasThere = pageOf(key).remove(key) != null;
        isChanged |= wasThere;
    }

    /** In order of key. The action must not use these notes. */
    void forEach(BiConsumer<Key, Note> action) {
        pack();
        pages.values().forEach(page -> unpack(page, action));
    }

    /** 0 if it has never had a note. */
    long retainedBytes() {
        pack();
        return bytes;
    }

    /** Gives back the memory of the page that was last used. */
    void pack() {
        if (isChanged && openFrom != null) {
            store(openFrom, open);
        }
        open.clear();
        openFrom = null;
        isChanged = false;
    }

    private Map<Key, Note> pageOf(Key key) {
        Map.Entry<Key, byte[]> page = pages.floorEntry(key);
        if (!page.getKey().equals(openFrom)) {
            pack();
            openFrom = page.getKey();
            unpack(page.getValue(), open::put);
        }
        return open;
    }

    private void store(Key from, Map<Key, Note> notes) {
        ByteWriter out = new ByteWriter();
        byte[] lastKey = LEAST.bytes;
        Note last = Note.BLANK;
        for (Map.Entry<Key, Note> entry : notes.entrySet()) {
            byte[] key = entry.getKey().bytes;
            Note note = entry.getValue();
            int shared = Math.max(0, Arrays.mismatch(lastKey, key));
            out.putUnsigned(2L * shared + (note.clears() ? 1 : 0))
                    .putBytes(new Bytes(key, shared, key.length - shared))
                    .putSigned(note.raisedAt() - last.raisedAt())
                    .putSigned(note.acknowledgedAt() - last.acknowledgedAt())
                    .putSigned(note.shelvedUntil() - last.shelvedUntil());
            lastKey = key;
            last = note;
        }
        byte[] replaced = pages.put(from, out.toArray());
        bytes += out.size() + (replaced == null ? BYTES_BESIDE_A_PAGE + from.bytes.length : -replaced.length);
    }

    private static void unpack(byte[] page, BiConsumer<Key, Note> action) {
        byte[] key = LEAST.bytes;
        Note note = Note.BLANK;
        for (ByteReader in = new ByteReader(Bytes.of(page)); in.remaining() > 0; ) {
            int head = (int) in.getUnsigned();
            Bytes rest = in.getBytes();
            key = Arrays.copyOf(key, head / 2 + rest.length());
            System.arraycopy(rest.array(), rest.offset(), key, head / 2, rest.length());
            note = new Note(
                    note.raisedAt() + in.getSigned(),
                    note.acknowledgedAt() + in.getSigned(),
                    note.shelvedUntil() + in.getSigned(),
                    head % 2 == 1);
            action.accept(new Key(key), note);
        }
    }
}

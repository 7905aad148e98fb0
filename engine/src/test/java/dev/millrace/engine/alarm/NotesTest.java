package dev.millrace.engine.alarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NotesTest {
    private static final long NOW = 1_800_000_000_000L;

    private final Random random = new Random(1);
    private final Notes notes = new Notes();

    @Test
    void theyBehaveAsASortedMap() {
        Map<Key, Note> expected = new TreeMap<>();
        for (int step = 0; step < 30_000; step++) {
            Key key = new Key(
                    Integer.toString(random.nextInt(3000), 3).substring(1).getBytes(StandardCharsets.UTF_8));
            assertThat(notes.get(key)).isEqualTo(expected.getOrDefault(key, Note.BLANK));
            if (random.nextInt(4) == 0) {
                notes.remove(key);
                expected.remove(key);
            } else {
                Note note = new Note(anyTime(), anyTime(), anyTime(), random.nextBoolean());
                notes.put(key, note);
                expected.put(key, note);
            }
        }

        List<Map.Entry<Key, Note>> all = new ArrayList<>();
        notes.forEach((key, note) -> all.add(Map.entry(key, note)));
        assertThat(all).hasSizeGreaterThan(1000).isEqualTo(List.copyOf(expected.entrySet()));
    }

    @Test
    void anOrderToNumberedKeysTakesAFewBytesForEach() {
        for (long id = 0; id < 10_000; id++) {
            Key key = new Key(
                    ByteBuffer.allocate(Long.BYTES).putLong(id * 1_000_003).array());
            notes.put(key, new Note(NOW - random.nextInt(3_600_000), NOW, Note.NONE, false));
        }

        assertThat(notes.retainedBytes()).isBetween(10_000 * 5L, 10_000 * 15L);
    }

    private long anyTime() {
        long[] times = {Long.MIN_VALUE, Long.MAX_VALUE, Note.NONE, NOW, random.nextLong()};
        return times[random.nextInt(times.length)];
    }
}

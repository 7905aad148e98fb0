package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextPoolTest {
    private final TextPools pools = new TextPools();

    @Test
    void noTagIsGivenToTwoTextsWhileTheRingGoesRound() {
        pools.limitTo(8000);
        SplittableRandom random = new SplittableRandom(1);
        Map<Long, String> byTag = new HashMap<>();
        int repeats = 0;
        for (int round = 0; round < 2000; round++) {
            String[] texts = new String[1 + random.nextInt(100)];
            Arrays.setAll(texts, at -> "é".repeat(20 * random.nextInt(8)) + "x".repeat(random.nextInt(5)));
            long[] tags = decode(texts);
            for (int at = 0; at < texts.length; at++) {
                String earlier = tags[at] == TextPool.NO_TAG ? null : byTag.put(tags[at], texts[at]);
                assertThat(earlier).isIn(null, texts[at]);
                repeats += earlier == null ? 0 : 1;
            }
        }
        assertThat(repeats).isGreaterThan(10_000);
    }

    /** Else the pool's size would differ between two runs of one simulated seed. */
    @Test
    void textsHaveTheSamePlacesInEveryProcess() {
        String[] texts = new String[8];
        Arrays.setAll(texts, at -> at + " meter");

        assertThat(Arrays.stream(decode(texts)).mapToInt(TextPool::placeOf).toArray())
                .containsExactly(8, 9, 0, 10, 11, 1, 12, 13);
    }

    @Test
    void commonTextsKeepTheirTagsAmongFarMoreRareOnesThanThereArePlaces() {
        pools.limitTo(256 * 128);
        Set<Long> tagsOfCommon = new HashSet<>();
        int untagged = 0;
        for (int round = 0; round < 1000; round++) {
            String[] texts = new String[20];
            String rare = " rare " + round;
            Arrays.setAll(texts, at -> at == 0 ? "common" : at + rare);
            long tag = decode(texts)[0];
            tagsOfCommon.add(tag);
            untagged += tag == TextPool.NO_TAG ? 1 : 0;
        }
        // Were every rare text taken in, it would be pushed out about 70 times.
        assertThat(tagsOfCommon).hasSizeLessThan(30);
        assertThat(untagged).isLessThan(200);
    }

    @Test
    void aColumnOfCountlessTextsLeavesAnotherColumnsTheirTags() {
        pools.limitTo(1024 * 128);
        pools.allow(1 << 20);
        String[] hosts = new String[200];
        Arrays.setAll(hosts, at -> "host " + at);
        Set<Long> ofMessages = new HashSet<>();
        long[] before = {};
        for (int round = 0; round < 20; round++) {
            before = decode(0, hosts);
            String[] messages = new String[5000];
            String rare = " of " + round;
            Arrays.setAll(messages, at -> at + rare);
            Arrays.stream(decode(1, messages))
                    .filter(tag -> tag != TextPool.NO_TAG)
                    .forEach(ofMessages::add);
        }

        assertThat(decode(0, hosts)).isEqualTo(before);
        assertThat(ofMessages)
                .isNotEmpty()
                .doesNotContainAnyElementsOf(Arrays.stream(before).boxed().toList());
    }

    private long[] decode(String[] texts) {
        return decode(0, texts);
    }

    private long[] decode(int column, String[] texts) {
        ByteWriter out = new ByteWriter();
        Arrays.stream(texts).forEach(out::putText);
        String[] decoded = new String[texts.length];
        long[] tags = new long[texts.length];
        pools.of(column).decode(new ByteReader(out.view()), decoded, tags);
        assertThat(decoded).isEqualTo(texts);
        return tags;
    }
}

package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyPrefixesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void producersOfOneRangeAgreeAndThoseOfOthersDiffer() {
        assertThat(hashesOfRanges()).doesNotHaveDuplicates().isEqualTo(hashesOfRanges());
    }

    @Test
    void producersOfOneBranchAgreeAndThoseOfOthersDiffer() {
        assertThat(hashOfBranch("north")).isEqualTo(hashOfBranch("north")).isNotEqualTo(hashOfBranch("south"));
    }

    @Test
    void aCounterMakesNoDifferenceWhereverItBegan() {
        assertThat(hashAfterLooks(new AtomicLong(0)::getAndIncrement, () -> "a"))
                .isEqualTo(hashAfterLooks(new AtomicLong(70_001)::getAndIncrement, () -> "a"));
    }

    @Test
    void noRowsChangeNothing() {
        KeyPrefixes prefixes = new KeyPrefixes();

        assertThat(prefixes.add(rows(random::nextLong, () -> ""))).isEqualTo(prefixes.add(Bytes.EMPTY));
    }

    private List<Integer> hashesOfRanges() {
        return IntStream.range(-10, 10)
                .mapToObj(range -> hashAfterLooks(() -> 700L * range + random.nextInt(700), () -> "a"))
                .toList();
    }

    private int hashOfBranch(String branch) {
        return hashAfterLooks(random::nextLong, () -> "plants/" + branch + "/" + random.nextInt(100));
    }

    /** A node reads only some of a producer's requests. */
    private static int hashAfterLooks(LongSupplier numbers, Supplier<String> texts) {
        KeyPrefixes prefixes = new KeyPrefixes();
        for (int request = 0; request < 1000; request++) {
            Bytes rows = rows(numbers, texts);
            if (request % 10 == 0) {
                prefixes.add(rows);
            }
        }
        return prefixes.add(rows(numbers, texts));
    }

    private static Bytes rows(LongSupplier numbers, Supplier<String> texts) {
        RowsWriter writer = new RowsWriter(List.of(ColumnType.INT, ColumnType.BIGINT, ColumnType.VARCHAR));
        for (int row = 0; row < 12; row++) {
            writer.putLong(1, numbers.getAsLong());
            writer.putText(2, texts.get());
            writer.endRow();
        }
        return writer.finish().bytes();
    }
}

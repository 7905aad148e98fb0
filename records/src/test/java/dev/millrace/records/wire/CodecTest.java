package dev.millrace.records.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
    record Earlier(long time) {}

    record Later(long time, @Appended(omitsEmpty = true) List<String> names) {}

    @Test
    void anEarlierReleaseReadsARecordWhoseAppendedListIsEmpty() {
        Codec<Later> codec = Codec.of(Later.class);
        assertThat(Codec.of(Earlier.class).decode(codec.encode(new Later(5, List.of()))))
                .isEqualTo(new Earlier(5));
        for (Later each : List.of(new Later(5, List.of()), new Later(5, List.of("a")))) {
            assertThat(codec.decode(codec.encode(each))).isEqualTo(each);
        }
    }

    private static final Codec<Tree> CODEC = Codec.of(Tree.class);

    sealed interface Tree {}

    record Leaf(
            boolean flag,
            int small,
            long large,
            double real,
            @Nullable String text,
            ColumnType type) implements Tree {}

    record Blob(Bytes view, byte[] copy, int[] ints, long[] longs) implements Tree {}

    record Branch(List<Tree> children) implements Tree {}

    private static Tree tree(SplittableRandom random, int depth) {
        long number = random.nextLong() >> random.nextInt(Long.SIZE);
        byte[] bytes = new byte[random.nextInt(5)];
        random.nextBytes(bytes);
        return switch (random.nextInt(depth == 0 ? 2 : 4)) {
            case 0 ->
                new Leaf(
                        random.nextBoolean(),
                        (int) number,
                        number,
                        random.nextDouble(),
                        random.nextBoolean() ? null : "é😀" + number,
                        ColumnType.VARCHAR);
            case 1 -> new Blob(Bytes.of(bytes), bytes, random.ints(2).toArray(), new long[] {number, Long.MIN_VALUE});
            default ->
                new Branch(Stream.generate(() -> tree(random, depth - 1))
                        .limit(random.nextInt(4))
                        .toList());
        };
    }

    @Test
    void everyKindOfComponentComesBack() {
        for (int seed = 0; seed < 300; seed++) {
            Tree tree = tree(new SplittableRandom(seed), 3);
            assertThat(CODEC.decode(CODEC.encode(tree)))
                    .usingRecursiveComparison()
                    .withEqualsForType(Bytes::equals, Bytes.class)
                    .isEqualTo(tree);
        }
    }

    @Test
    void damagedBytesFailOnlyAsMalformed() {
        Fuzzer.Parser parser =
                input -> assertThat(CODEC.decode(Bytes.of(input))).isNotNull();
        double shareTaken = Fuzzer.refusing(MalformedBytesException.class)
                .run(
                        20_000,
                        random -> new Fuzzer.Case(CODEC.encode(tree(random, 3)).toArray(), parser));
        assertThat(shareTaken).isBetween(0.05, 0.95);
    }

    @Test
    void bytesLeftOverOrAFalseCountAreRefused() {
        ByteWriter longer =
                new ByteWriter().putRaw(CODEC.encode(new Branch(List.of()))).putByte(0);
        assertThatThrownBy(() -> CODEC.decode(longer.view())).hasMessageContaining("left over");

        Bytes hugeCount = new ByteWriter().putUnsigned(Integer.MAX_VALUE).view();
        assertThatThrownBy(() -> Codec.of(long[].class).decode(hugeCount)).isInstanceOf(MalformedBytesException.class);
    }
}

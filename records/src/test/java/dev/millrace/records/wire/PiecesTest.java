package dev.millrace.records.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PiecesTest {
    record Item(long number, double share, String text, Bytes bytes) {}

    record Items(List<Item> all) {}

    private static final Codec<Items> ITEMS = Codec.of(Items.class);

    @Test
    void aValueIsTheSameHoweverItsBytesAreCut() {
        Random random = new Random(1);
        Items items = new Items(IntStream.range(0, 20_000)
                .mapToObj(n -> new Item(
                        random.nextLong(),
                        random.nextDouble(),
                        "\u7535".repeat(n % 5000 == 0 ? 200_000 : random.nextInt(40)),
                        Bytes.of(new byte[] {(byte) n})))
                .toList());
        ByteWriter joined = new ByteWriter();
        ITEMS.encode(items, piece -> {
            assertThat(piece.length()).isLessThan(1 << 20);
            joined.putRaw(piece);
        });
        ByteReader source = new ByteReader(joined.view());

        assertThat(joined.view()).isEqualTo(ITEMS.encode(items));
        assertThat(ITEMS.sizeOf(items)).isEqualTo(joined.size());
        assertThat(ITEMS.decodeRest(new ByteReader(joined.size(), most -> source.getRaw(1 + random.nextInt(most)))))
                .isEqualTo(items);
    }

    @Test
    void moreBytesThanAnArrayHoldsAreRead() {
        Bytes zeros = Bytes.of(new byte[ByteWriter.PIECE_BYTES]);
        long length = (1L << 31) + 100_000;
        ByteReader in = new ByteReader(length, most -> zeros.slice(0, most));
        long read = 0;
        while (in.remaining() > 0) {
            read += in.getRaw(Math.min(in.remaining(), ByteWriter.PIECE_BYTES)).length();
        }

        assertThat(read).isEqualTo(length);
        assertThatThrownBy(in::getByte).isInstanceOf(MalformedBytesException.class);
    }
}

package dev.millrace.records.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteReaderTest {
    /** The array goes on past the reader's end. */
    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void readsANumberOfEachLengthWhateverFollowsItAndNeverPastItsEnd(long following) {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long number : new long[] {(1L << bits) - 1, 1L << bits, 0xA5C396E1D2B47869L >>> bits}) {
                Bytes all =
                        new ByteWriter().putUnsigned(number).putLong(following).view();
                int length = all.length() - Long.BYTES;
                ByteReader in = new ByteReader(all);

                assertThat(in.getUnsigned()).isEqualTo(number);
                assertThat(in.getLong()).isEqualTo(following);
                assertThat(new ByteReader(Bytes.of(all.slice(0, length).toArray())).getUnsigned())
                        .isEqualTo(number);
                assertThatThrownBy(new ByteReader(all.slice(0, length - 1))::getUnsigned)
                        .isInstanceOf(MalformedBytesException.class);
            }
        }
    }
}

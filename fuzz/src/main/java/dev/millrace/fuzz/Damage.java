package dev.millrace.fuzz;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Seeded harm to bytes: chance faults, and the lengths, counts and nesting that a hostile sender would choose. */
final class Damage {
    /** Extreme numbers in both byte orders, as variable-length integers, and as text. */
    private static final List<byte[]> EXTREMES = Stream.concat(
                    Stream.of(
                                    "00000000",
                                    "ffffffff",
                                    "7fffffff",
                                    "ffffff7f",
                                    "80000000",
                                    "00000080",
                                    "ffffffff07",
                                    "ffffffff0f",
                                    "ffffffffffffffffff01",
                                    "000000000000f07f")
                            .map(HexFormat.of()::parseHex),
                    Stream.of("-1", "2147483648", "9223372036854775808", "1e999999999", "NaN", "\\", "%", "\"", "\n")
                            .map(text -> text.getBytes(StandardCharsets.US_ASCII)))
            .toList();

    private static final int LONGEST_SPAN = 8;
    private static final int MANY_REPEATS = 20_000;
    private static final int FLOODS_ONE_IN = 50;

    private Damage() {}

    static byte[] to(byte[] sound, SplittableRandom random) {
        byte[] bytes = sound.clone();
        for (int faults = 1 + random.nextInt(3); faults > 0 && bytes.length > 0; faults--) {
            int at = random.nextInt(bytes.length);
            int span = 1 + random.nextInt(Math.min(LONGEST_SPAN, bytes.length - at));
            byte[] extreme = EXTREMES.get(random.nextInt(EXTREMES.size()));
            int repeats = random.nextInt(FLOODS_ONE_IN) == 0 ? MANY_REPEATS : 1;
            switch (random.nextInt(11)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at);
                case 1, 2 -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 3, 4 -> bytes[at] = bytes[random.nextInt(bytes.length)];
                case 5 -> bytes = splice(bytes, at, span, extreme, 0);
                case 6 -> bytes = splice(bytes, at, 0, Arrays.copyOfRange(bytes, at, at + span), repeats);
                case 7 -> bytes = splice(bytes, at, Math.min(extreme.length, bytes.length - at), extreme, 1);
                case 8 -> bytes = splice(bytes, at, 1, extreme, 1);
                default -> bytes[at] = (byte) random.nextInt();
            }
        }
        return bytes;
    }

    private static byte[] splice(byte[] bytes, int at, int removed, byte[] inserted, int times) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, at);
        for (int time = 0; time < times; time++) {
            out.writeBytes(inserted);
        }
        out.write(bytes, at + removed, bytes.length - at - removed);
        return out.toByteArray();
    }
}

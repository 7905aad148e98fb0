package dev.millrace.records.wire;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded harm to bytes: flipped bits, changed or copied bytes, and a lost end. */
public final class Damage {
    private Damage() {}

    public static Bytes to(Bytes sound, SplittableRandom random) {
        byte[] bytes = sound.toArray();
        for (int faults = 1 + random.nextInt(3); faults > 0 && bytes.length > 0; faults--) {
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(7)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at);
                case 1, 2 -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 3, 4 -> bytes[at] = bytes[random.nextInt(bytes.length)];
                default -> bytes[at] = (byte) random.nextInt();
            }
        }
        return Bytes.of(bytes);
    }
}

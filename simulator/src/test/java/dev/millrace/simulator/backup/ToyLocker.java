package dev.millrace.simulator.backup;

import dev.millrace.cluster.archive.SinkLocker;
import java.util.Arrays;
import java.util.Optional;

/** Flips the key's bits in each byte, and adds the key at the end. */
record ToyLocker(int key) implements SinkLocker {
    @Override
    public byte[] encrypt(byte[] plain) {
        return flipped(Arrays.copyOf(plain, plain.length + 1));
    }

    @Override
    public Optional<byte[]> decrypt(byte[] cipherText) {
        int last = cipherText.length - 1;
        return cipherText[last] == key ? Optional.of(flipped(Arrays.copyOf(cipherText, last))) : Optional.empty();
    }

    private byte[] flipped(byte[] bytes) {
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) (bytes[at] ^ key);
        }
        return bytes;
    }
}

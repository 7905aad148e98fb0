package dev.millrace.records.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A part of an array that nobody changes any more. Compared by content. */
public record Bytes(byte[] array, int offset, int length) {
    public static final Bytes EMPTY = of(new byte[0]);

    public Bytes {
        Objects.checkFromIndexSize(offset, length, array.length);
    }

    public static Bytes of(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    public Bytes slice(int from, int count) {
        Objects.checkFromIndexSize(from, count, length);
        return new Bytes(array, offset + from, count);
    }

    /** A copy, for keeping a small part without the large array around it. */
    public byte[] toArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public ByteBuffer asBuffer() {
        return ByteBuffer.wrap(array, offset, length);
    }

    /** CRC-32C. */
    public int checksum() {
        CRC32C crc = new CRC32C();
        crc.update(array, offset, length);
        return (int) crc.getValue();
    }

    public byte[] sha256() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(array, offset, length);
            return digest.digest();
        } catch (NoSuchAlgorithmException impossible) {
            throw new LinkageError("every JVM has SHA-256", impossible);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes that
                && Arrays.equals(array, offset, offset + length, that.array, that.offset, that.offset + that.length);
    }

    @Override
    public int hashCode() {
        return checksum();
    }
}

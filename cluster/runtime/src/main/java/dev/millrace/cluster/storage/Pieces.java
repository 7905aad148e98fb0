package dev.millrace.cluster.storage;

import dev.millrace.records.wire.Bytes;
import java.util.zip.CRC32C;

/** Bytes that come in several pieces, and are too large to be worth joining. */
final class Pieces {
    private Pieces() {}

    static Bytes[] prepend(Bytes first, Bytes[] rest) {
        Bytes[] all = new Bytes[rest.length + 1];
        all[0] = first;
        System.arraycopy(rest, 0, all, 1, rest.length);
        return all;
    }

    static int length(Bytes[] parts) {
        int length = 0;
        for (Bytes part : parts) {
            length = Math.addExact(length, part.length());
        }
        return length;
    }

    static int checksum(Bytes[] parts) {
        CRC32C crc = new CRC32C();
        for (Bytes part : parts) {
            crc.update(part.array(), part.offset(), part.length());
        }
        return (int) crc.getValue();
    }
}

package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/**
 * What a connection carries. Numbers are big-endian.
 *
 * <pre>
 * connection = greeting, frame*
 * greeting   = magic (4) | its build's level (2) | length (2) | the sender's address, in ASCII
 * frame      = length (4) | CRC-32C of the payload (4) | payload
 * </pre>
 */
final class Wire {
    /** "MLRC". */
    static final int MAGIC = 0x4D4C5243;

    /** "MLRB", for a connection that carries bulk frames. */
    static final int BULK_MAGIC = 0x4D4C5242;

    /** The fixed part of a greeting, and also of a frame. */
    static final int HEADER_BYTES = 8;

    static final int MAX_ADDRESS_BYTES = 260;

    private Wire() {}

    static ByteBuf greeting(Address sender) {
        return greeting(sender, MAGIC);
    }

    static ByteBuf greeting(Address sender, int magic) {
        byte[] address = sender.toString().getBytes(StandardCharsets.US_ASCII);
        return Unpooled.buffer(HEADER_BYTES + address.length)
                .writeInt(magic)
                .writeShort(Build.THIS.level())
                .writeShort(address.length)
                .writeBytes(address);
    }

    static void writeHeader(Bytes frame, ByteBuf out) {
        out.writeInt(frame.length()).writeInt(frame.checksum());
    }
}

package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Network;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Cuts one connection's bytes into its greeting and its frames, copying each byte once. */
final class FrameReader {
    /** A longer frame gets its whole array only once this much of it has really come. */
    private static final int TRUSTED_BYTES = 1 << 20;

    private final BiConsumer<String, Bytes> receiver;
    private final ByteBuffer header = ByteBuffer.allocate(Wire.HEADER_BYTES);
    private @Nullable String sender;
    private @Nullable String addressee;
    private boolean hasHadFrame;
    private byte @Nullable [] payload;
    private int length;
    private int filled;
    private boolean bulk;
    private int level;

    /** What is still to come of a frame that the heap had no room for. It is lost, as any may be. */
    private int unwantedBytes;

    FrameReader(BiConsumer<String, Bytes> receiver) {
        this.receiver = receiver;
    }

    /** Known once the greeting has begun. */
    boolean isBulk() {
        return bulk;
    }

    /** The highest that the sender's build has. */
    int level() {
        return level;
    }

    /** Whom the sender dialled, if it has said. */
    @Nullable
    String addressee() {
        return addressee;
    }

    void read(ByteBuf in) throws ProtocolException {
        while (in.isReadable()) {
            int skipped = Math.min(in.readableBytes(), unwantedBytes);
            in.skipBytes(skipped);
            unwantedBytes -= skipped;
            if (payload == null) {
                readHeader(in);
            }
            if (payload != null) {
                readPayload(payload, in);
            }
        }
    }

    private void readHeader(ByteBuf in) throws ProtocolException {
        int count = Math.min(in.readableBytes(), header.remaining());
        in.readBytes(header.array(), header.position(), count);
        header.position(header.position() + count);
        if (!header.hasRemaining()) {
            length = sender == null ? addressLength() : frameLength();
            payload = new byte[Math.min(length, TRUSTED_BYTES)];
            filled = 0;
        }
    }

    private int addressLength() throws ProtocolException {
        bulk = header.getInt(0) == Wire.BULK_MAGIC;
        require(bulk || header.getInt(0) == Wire.MAGIC, "it is not a Millrace node, and this is not the HTTP port");
        level = header.getChar(4);
        require(
                Build.THIS.speaksWith(level),
                "it speaks protocol " + level + ", and this node speaks " + Build.THIS.level());
        int addressLength = header.getChar(6);
        require(addressLength <= Wire.MAX_ADDRESS_BYTES, "its address is too long");
        return addressLength;
    }

    private int frameLength() throws ProtocolException {
        int frameLength = header.getInt(0);
        require(frameLength >= 0 && frameLength <= Network.MAX_FRAME_BYTES, "a frame has an impossible length");
        return frameLength;
    }

    private void readPayload(byte[] bytes, ByteBuf in) throws ProtocolException {
        int count = Math.min(in.readableBytes(), bytes.length - filled);
        in.readBytes(bytes, filled, count);
        filled += count;
        if (filled == length) {
            payload = null;
            accept(Bytes.of(bytes));
            header.clear();
        } else if (filled == bytes.length) {
            payload = LargeArrays.tryToMake("a message from " + sender, () -> Arrays.copyOf(bytes, length));
            if (payload == null) {
                unwantedBytes = length - filled;
                header.clear();
            }
        }
    }

    private void accept(Bytes whole) throws ProtocolException {
        if (sender != null) {
            require(whole.checksum() == header.getInt(4), "a frame failed its checksum");
            String named = hasHadFrame ? null : Wire.addresseeIn(whole.array());
            hasHadFrame = true;
            if (named == null) {
                receiver.accept(sender, whole);
            } else {
                addressee = named;
            }
            return;
        }
        try {
            sender = Address.parse(new String(whole.array(), StandardCharsets.US_ASCII))
                    .toString();
        } catch (IllegalArgumentException e) {
            throw new ProtocolException("its greeting holds no address");
        }
    }

    private static void require(boolean holds, String otherwise) throws ProtocolException {
        if (!holds) {
            throw new ProtocolException(otherwise);
        }
    }
}

package dev.millrace.server.postgres.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Cuts a client's bytes into frames: a type byte, a 32-bit length that counts itself, and a body. The startup message and
 * any requests before it have no type byte. After one fault, nothing more is read.
 */
public final class Framer extends ByteToMessageDecoder {
    public static final int MOST_BYTES = 1 << 20;

    /** Also keeps browsers out: what WebRTC sends may begin with one zero byte, but never with two. */
    private static final int MOST_BYTES_BEFORE_TRUST = 10_000;

    public record Frame(char type, byte[] body) {
        public static final char OPENING = 0;
    }

    private boolean opening = true;
    private boolean failed;
    private int mostBytes = MOST_BYTES_BEFORE_TRUST;

    public void trustClient() {
        mostBytes = MOST_BYTES;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int typeBytes = opening ? 0 : 1;
        if (failed) {
            in.skipBytes(in.readableBytes());
            return;
        } else if (in.readableBytes() < typeBytes + Integer.BYTES) {
            return;
        }
        int length = in.getInt(in.readerIndex() + typeBytes);
        if (length < (opening ? 2 : 1) * Integer.BYTES) {
            throw fail(SqlState.PROTOCOL_VIOLATION, "a message cannot have the length " + length);
        } else if (length > mostBytes) {
            throw fail(SqlState.PROGRAM_LIMIT_EXCEEDED, "a message is over the limit of " + mostBytes + " bytes");
        } else if (in.readableBytes() < typeBytes + length) {
            return;
        }
        char type = opening ? Frame.OPENING : (char) in.readUnsignedByte();
        byte[] body = new byte[length - Integer.BYTES];
        in.skipBytes(Integer.BYTES).readBytes(body);
        opening = opening && ByteBuffer.wrap(body).getShort() == Opening.REQUEST_MARK;
        if (opening && in.isReadable()) {
            // Bytes that came before TLS began must not pass for protected ones.
            throw fail(SqlState.PROTOCOL_VIOLATION, "the client did not wait for the answer to its request");
        }
        out.add(new Frame(type, body));
    }

    private PgException fail(SqlState state, String message) {
        failed = true;
        return state.because(message);
    }
}

package dev.millrace.server.http;

import dev.millrace.records.Ack;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The reply to accepted records. Nearly all replies are these, so it is written as text, with no objects for its headers and fields. */
record AckReply(Ack ack, @Nullable String nextNode, long backlogMs) implements Reply {
    static final String NEXT_NODE = "Next-Node";
    static final String BACKLOG_MS = "Backlog-Ms";

    /** The others have text, and are left to {@link Json}. */
    static boolean canSay(Ack ack) {
        return ack.position() == null && ack.refused() == null;
    }

    @Override
    public long heldBytes() {
        return 0;
    }

    /** Its head and body. */
    ByteBuf toBytes(@Nullable CharSequence connectionHeader, ByteBufAllocator allocator) {
        String body = "{\"accepted\":" + ack.accepted()
                + ",\"accepted_at\":" + ack.acceptedAt()
                + ",\"first_offset\":" + ack.firstOffset()
                + ",\"duplicate\":" + ack.duplicate()
                + (ack.late() == null ? "" : ",\"late\":" + ack.late())
                + "}\n";
        String whole = "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: " + body.length()
                + "\r\n" + BACKLOG_MS + ": " + backlogMs
                + (nextNode == null ? "" : "\r\n" + NEXT_NODE + ": " + nextNode)
                + (connectionHeader == null ? "" : "\r\nconnection: " + connectionHeader)
                + "\r\n\r\n" + body;
        return allocator.ioBuffer(whole.length()).writeBytes(whole.getBytes(StandardCharsets.ISO_8859_1));
    }
}

package dev.millrace.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Sends messages that the real clients never would, and sums up each reply in a word. */
final class WireClient implements AutoCloseable {
    static final byte[] STARTUP = message('\0', 3 << 16, "user", "u", "");
    static final byte[] SYNC = message('S');

    private final Socket socket;
    private final DataInputStream in;
    private byte[] key;

    WireClient(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setTcpNoDelay(true);
        in = new DataInputStream(socket.getInputStream());
    }

    /** A field is an Integer, Short, Character, String or byte[]. The type of an opening message is zero. */
    static byte[] message(char type, Object... fields) {
        ByteBuf out = Unpooled.buffer().writeByte(type).writeInt(0);
        for (Object field : fields) {
            if (field instanceof Integer number) {
                out.writeInt(number);
            } else if (field instanceof Short number) {
                out.writeShort(number);
            } else if (field instanceof Character letter) {
                out.writeByte(letter);
            } else {
                out.writeBytes(field instanceof byte[] raw ? raw : (field + "\0").getBytes(StandardCharsets.UTF_8));
            }
        }
        return ByteBufUtil.getBytes(out.setInt(1, out.writerIndex() - 1).skipBytes(type == 0 ? 1 : 0));
    }

    static byte[] parse(String name, String text) {
        return message('P', name, text, (short) 0);
    }

    static byte[] bind(String portal, String statement) {
        return message('B', portal, statement, (short) 0, (short) 0, (short) 0);
    }

    WireClient send(byte[]... messages) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(messages)));
        return this;
    }

    WireClient query(String script) throws IOException {
        return send(message('Q', script));
    }

    byte[] cancelRequest() {
        return message('\0', 80877102, key);
    }

    /** The types of the replies, until one says ready or the connection ends. An error stands as its SQLSTATE. */
    String replies() throws IOException {
        List<String> words = new ArrayList<>();
        for (int type = in.read(); type >= 0; type = in.read()) {
            byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
            String text = new String(body, StandardCharsets.ISO_8859_1);
            switch (type) {
                case 'Z' -> {
                    words.add("Z" + text);
                    return String.join(" ", words);
                }
                case 'E' -> words.add(text.substring(text.indexOf("\0C") + 2, text.indexOf("\0M")));
                case 'K' -> key = body;
                case 'S' -> {}
                default -> words.add(Character.toString(type));
            }
        }
        words.add("closed");
        return String.join(" ", words);
    }

    int readByte() throws IOException {
        return in.read();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

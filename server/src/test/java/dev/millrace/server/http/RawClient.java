package dev.millrace.server.http;

import dev.millrace.server.runtime.Address;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One HTTP connection, with full control of the bytes that are sent. */
final class RawClient implements AutoCloseable {
    /** Header names are in lower case. */
    record Response(int status, Map<String, String> headers, String body) {}

    private final Socket socket;
    private final InputStream in;

    RawClient(Address server) throws IOException {
        socket = new Socket(server.host(), server.port());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        in = new BufferedInputStream(socket.getInputStream());
    }

    RawClient sendHead(String methodAndPath, String... headers) throws IOException {
        return send(methodAndPath + " HTTP/1.1\r\n"
                + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n");
    }

    RawClient request(String methodAndPath, String body, String... headers) throws IOException {
        return request(methodAndPath, body.getBytes(StandardCharsets.UTF_8), headers);
    }

    RawClient request(String methodAndPath, byte[] body, String... headers) throws IOException {
        String[] all = Arrays.copyOf(headers, headers.length + 1);
        all[headers.length] = "Content-Length: " + body.length;
        return sendHead(methodAndPath, all).send(body);
    }

    RawClient send(String text) throws IOException {
        return send(text.getBytes(StandardCharsets.UTF_8));
    }

    RawClient send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    void finishSending() throws IOException {
        socket.shutdownOutput();
    }

    /** A streamed body is left for {@link #readChunks}. */
    Response read() throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] parts = line.split(": ", 2);
            headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
        }
        byte[] body = in.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
        return new Response(status, headers, new String(body, StandardCharsets.UTF_8).strip());
    }

    /** The lines of a streamed body, and then "(cut)" if the connection closed before its final chunk. */
    List<String> readChunks() throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            for (int size = -1; size != 0; readLine()) {
                size = Integer.parseInt(readLine(), 16);
                body.write(in.readNBytes(size));
            }
        } catch (EOFException e) {
            body.write("(cut)".getBytes(StandardCharsets.UTF_8));
        }
        return body.toString(StandardCharsets.UTF_8).lines().toList();
    }

    boolean wasClosedByServer() throws IOException {
        return in.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}

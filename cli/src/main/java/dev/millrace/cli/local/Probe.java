package dev.millrace.cli.local;

import dev.millrace.cli.security.DirectHttp;
import dev.millrace.client.Credentials;
import java.io.IOException;
import java.net.HttpURLConnection;

/** One try at one node, where the client library would try again and elsewhere. */
final class Probe {
    static final int NO_ANSWER = 0;
    static final int OK = 200;

    private static final int TIMEOUT_MS = 3_000;

    record Answer(int status, byte[] body) {}

    private final DirectHttp http;

    Probe(Credentials credentials) throws IOException {
        http = new DirectHttp(credentials);
    }

    Answer get(LocalNode node, String path) {
        try {
            HttpURLConnection call = http.open(node.url().resolve(path), TIMEOUT_MS);
            int status = call.getResponseCode();
            byte[] body = status == OK ? call.getInputStream().readAllBytes() : new byte[0];
            call.disconnect();
            return new Answer(status, body);
        } catch (IOException e) {
            return new Answer(NO_ANSWER, new byte[0]);
        }
    }
}

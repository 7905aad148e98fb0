package dev.millrace.cli.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import dev.millrace.cli.security.DirectHttp;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.IoErrors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An archive under one prefix of an S3 bucket, on the one server that it is given. Safe from any thread. */
final class S3Store implements ArchiveStore {
    private static final int TIMEOUT_MS = 30_000;
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

    record Server(URI endpoint, String region, Credentials keys, DirectHttp http) {}

    private record Precondition(String header, String value) {}

    private final Server server;
    private final Client client;
    private final String bucket;
    private final String prefix;
    /**
     * A bucket has no lock, and an upload that was given up on may still arrive. So an object outside the folders, which is the only kind that
     * is ever replaced, is replaced only as it was last read.
     */
    private final Map<String, Precondition> asLastRead = new ConcurrentHashMap<>();

    /** The prefix is empty, or ends with '/'. */
    S3Store(Server server, String bucket, String prefix) {
        this.server = server;
        this.bucket = bucket;
        this.prefix = prefix;
        client = Client.s3()
                .region(server.region())
                .credentials(server.keys())
                .baseUrlFactory((service, region) -> server.endpoint().toString())
                .httpClient((url, method, headers, body, connectMs, readMs) -> exchange(url, method, headers, body))
                .build();
    }

    @Override
    public String place() {
        return ("s3://" + bucket + "/" + prefix).replaceAll("/$", "");
    }

    @Override
    public void put(String name, Bytes content) {
        Request request = requestFor(name)
                .method(HttpMethod.PUT)
                .header("Content-Type", "application/octet-stream")
                .requestBody(content.toArray());
        Precondition precondition = asLastRead.remove(name);
        send(
                "write " + name + " to",
                precondition == null ? request : request.header(precondition.header(), precondition.value()),
                false);
    }

    @Override
    public @Nullable Bytes get(String name) {
        Response response = send("read " + name + " from", requestFor(name), true);
        if (!name.contains("/")) {
            Optional<Precondition> precondition = response.isOk()
                    ? response.firstHeader("ETag").map(tag -> new Precondition("If-Match", tag))
                    : Optional.of(new Precondition("If-None-Match", "*"));
            precondition.ifPresent(found -> asLastRead.put(name, found));
        }
        return response.isOk() ? Bytes.of(response.content()) : null;
    }

    @Override
    public Map<String, Long> list() {
        Map<String, Long> lengths = new TreeMap<>();
        List<XmlElement> next = List.of();
        try {
            do {
                Request request = client.path(bucket).query("list-type", "2").query("prefix", prefix);
                next.forEach(token -> request.query("continuation-token", token.content()));
                XmlElement page = XmlElement.parse(send("list", request, false).contentUtf8());
                for (XmlElement object : page.childrenWithName("Contents")) {
                    lengths.put(
                            object.content("Key").substring(prefix.length()), Long.parseLong(object.content("Size")));
                }
                next = page.childrenWithName("NextContinuationToken");
            } while (!next.isEmpty());
        } catch (XmlParseException | NoSuchElementException | NumberFormatException e) {
            throw failure("list", "gives no listing of S3's");
        }
        // Consoles make these to stand for folders.
        lengths.keySet().removeIf(name -> name.isEmpty() || name.endsWith("/"));
        return lengths;
    }

    @Override
    public void delete(String name) {
        send("delete " + name + " from", requestFor(name).method(HttpMethod.DELETE), true);
    }

    private Request requestFor(String name) {
        return client.path(bucket, prefix + name);
    }

    /** The client tries each request a few times. */
    private Response send(String action, Request request, boolean mayBeMissing) {
        Response response;
        try {
            response = request.response();
        } catch (UncheckedIOException | MaxAttemptsExceededException e) {
            throw failure(
                    action,
                    "does not answer: "
                            + (e.getCause() instanceof IOException cause ? IoErrors.reason(cause) : e.getMessage()));
        }
        if (!response.isOk()) {
            String code = ERROR_CODE
                    .matcher(response.contentUtf8())
                    .results()
                    .map(found -> found.group(1))
                    .findFirst()
                    .orElse("");
            if (!mayBeMissing || !code.equals("NoSuchKey")) {
                throw failure(action, ("replied " + response.statusCode() + " " + code).strip());
            }
        }
        return response;
    }

    /** The library's own way would follow redirects to other servers, and take a body that was cut off for a whole one. */
    private ResponseInputStream exchange(URL url, String method, Map<String, String> headers, byte @Nullable [] body)
            throws IOException {
        HttpURLConnection call = server.http().open(URI.create(url.toString()), TIMEOUT_MS);
        call.setRequestMethod(method);
        headers.forEach(call::setRequestProperty);
        byte[] reply = DirectHttp.exchange(call, body == null ? null : Bytes.of(body));
        return new ResponseInputStream(
                () -> {}, call.getResponseCode(), call.getHeaderFields(), new ByteArrayInputStream(reply));
    }

    private UncheckedIOException failure(String action, String why) {
        String message = "cannot " + action + " " + place() + ": " + server.endpoint() + " " + why;
        return new UncheckedIOException(message, new IOException(message));
    }
}

package dev.millrace.cli.archive;

import dev.millrace.cli.security.DirectHttp;
import dev.millrace.client.Credentials;
import dev.millrace.client.transport.Refusal;
import dev.millrace.client.transport.Transport;
import dev.millrace.cluster.archive.NodeLine;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** Reaches each node at its own address, by the scheme of the URLs that the command was given. */
public final class HttpLine implements NodeLine {
    public static final String BACKUP = "/v1/backup";
    public static final String RESTORE = "/v1/restore";

    private final List<URI> given;
    private final String path;
    private final DirectHttp http;
    private final Set<String> distrusted = ConcurrentHashMap.newKeySet();

    public HttpLine(List<URI> given, String path, Credentials credentials) throws IOException {
        this.given = given;
        this.path = path;
        http = new DirectHttp(credentials);
    }

    public List<String> givenAddresses() {
        return given.stream().map(URI::getRawAuthority).toList();
    }

    @Override
    public Bytes call(String address, Bytes request, long timeoutMs) {
        URI node = URI.create(given.get(0).getScheme() + "://" + address);
        try {
            HttpURLConnection call = http.open(node.resolve(path), Math.toIntExact(timeoutMs));
            call.setRequestProperty("Content-Type", "application/octet-stream");
            Bytes reply = Bytes.of(DirectHttp.exchange(call, request));
            distrusted.remove(address);
            if (call.getResponseCode() != HttpURLConnection.HTTP_OK) {
                throw Refusal.of(node, call.getResponseCode(), reply).error();
            }
            return reply;
        } catch (IOException e) {
            if (!(e instanceof SSLException && e.getCause() instanceof CertificateException)) {
                throw new MillraceException(ErrorCode.UNAVAILABLE, node + " does not answer: " + IoErrors.reason(e));
            }
            distrusted.add(address);
            String reason = "the certificate of " + node + " is not trusted: "
                    + rootCauseOf(e).getMessage();
            // Any other node can serve, so it is the command's mistake only if it trusts none that it was given.
            throw distrusted.containsAll(givenAddresses())
                    ? new MillraceException(
                            ErrorCode.BAD_REQUEST,
                            reason + "; renew it if it has expired, or else give the cluster's ca.pem as --ca")
                    : new MillraceException(ErrorCode.UNAVAILABLE, reason);
        }
    }

    private static Throwable rootCauseOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootCauseOf(failure.getCause());
    }

    @Override
    public long steadyMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw Transport.interrupted();
        }
    }
}

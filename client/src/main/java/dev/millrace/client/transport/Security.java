package dev.millrace.client.transport;

import dev.millrace.client.Credentials;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Puts a client's credentials to use. Thread-safe. */
final class Security {
    private final @Nullable Path authority;
    private final @Nullable String authorization;

    /** Made for the first node that needs it, since that takes longer than a short command's own work. */
    private volatile @Nullable SslContext context;

    Security(Credentials credentials) {
        authority = credentials.authority();
        authorization = credentials.token() == null ? null : "Bearer " + credentials.token();
    }

    /** Throws {@link MillraceException} if the node cannot be called safely. */
    synchronized void prepareFor(URI url) {
        if (isEncrypted(url) && context == null) {
            context = newContext();
        } else if (!isEncrypted(url) && authorization != null && !isLoopback(url.getHost())) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a token is not sent to " + url + " in the clear; use https://");
        }
    }

    @Nullable
    String authorization() {
        return authorization;
    }

    /** Null for a plain connection. */
    @Nullable
    SslHandler newHandler(URI url) {
        return isEncrypted(url)
                ? Objects.requireNonNull(context).newHandler(ByteBufAllocator.DEFAULT, url.getHost(), portOf(url))
                : null;
    }

    static int portOf(URI url) {
        return url.getPort() >= 0 ? url.getPort() : isEncrypted(url) ? 443 : 80;
    }

    static boolean isEncrypted(URI url) {
        return "https".equals(url.getScheme());
    }

    private SslContext newContext() {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            return (authority == null ? builder : builder.trustManager(authority.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "cannot set up TLS: " + e.getMessage());
        }
    }

    private static boolean isLoopback(String host) {
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(host);
        return numeric == null ? host.equalsIgnoreCase("localhost") : numeric.isLoopbackAddress();
    }
}

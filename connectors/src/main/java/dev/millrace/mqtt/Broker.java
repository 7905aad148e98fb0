package dev.millrace.mqtt;

import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Outage;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The way to an MQTT broker. */
public final class Broker {
    private static final Map<String, Integer> PORTS = Map.of("mqtt", 1883, "tcp", 1883, "mqtts", 8883, "ssl", 8883);
    private static final Pattern URL =
            Pattern.compile("(\\w+)://(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)])(?::(\\d{1,5}))?/?");

    final @Nullable String user;
    final byte @Nullable [] password;
    private final String host;
    private final int port;
    private final @Nullable SslContext tls;

    /** The authority is a PEM file of the certificates to trust, or null for the JVM's own. */
    public Broker(String url, @Nullable String user, @Nullable String password, @Nullable Path authority)
            throws IOException {
        Matcher parts = URL.matcher(url);
        Integer usualPort = parts.matches() ? PORTS.get(parts.group(1)) : null;
        port = usualPort == null ? 0 : parts.group(4) == null ? usualPort : Integer.parseInt(parts.group(4));
        if (port < 1 || port > 65_535) {
            throw new ConnectorFailure(
                    "a broker's URL is mqtt://host:port or mqtts://host:port, with no user or password");
        }
        host = Objects.requireNonNullElse(parts.group(2), parts.group(3));
        boolean usesTls = Objects.equals(usualPort, PORTS.get("mqtts"));
        if (authority != null && !usesTls) {
            throw new ConnectorFailure("--broker-ca needs a URL that begins with mqtts://");
        } else if (password != null && user == null) {
            throw new ConnectorFailure("a password needs --user");
        }
        tls = usesTls ? tlsTrusting(authority) : null;
        this.user = user;
        this.password = password == null ? null : password.getBytes(StandardCharsets.UTF_8);
    }

    /** Of its host and port, as they were written. */
    String digest() {
        return Session.digestOf(host.toLowerCase(Locale.ROOT) + " " + port);
    }

    /** Looks its name up afresh. There is at least one. */
    List<InetSocketAddress> addresses() {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .map(address -> new InetSocketAddress(address, port))
                    .toList();
        } catch (UnknownHostException unknown) {
            throw new Outage("the broker could not be reached: " + Outage.causeOf(unknown));
        }
    }

    void secure(Channel channel) {
        if (tls != null) {
            channel.pipeline().addFirst(tls.newHandler(channel.alloc(), host, port));
        }
    }

    private static SslContext tlsTrusting(@Nullable Path authority) throws IOException {
        SslContextBuilder tls =
                SslContextBuilder.forClient().sslProvider(SslProvider.JDK).endpointIdentificationAlgorithm("HTTPS");
        try {
            return (authority == null ? tls : tls.trustManager(authority.toFile())).build();
        } catch (IllegalArgumentException e) {
            throw new ConnectorFailure(authority + " is not a readable PEM file of certificates");
        }
    }
}

package dev.millrace.server.runtime;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's identity: the host and port of its HTTP listener. Other nodes reach it on the next port. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("([\\w.-]{1,253}|\\[[0-9a-fA-F:.]{2,45}]):([0-9]{1,5})");
    private static final int LAST_PORT = 65_534;

    /** Reads {@code host:port}, with an IPv6 host in brackets. Anything else is an IllegalArgumentException. */
    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not of the form host:port");
        }
        int port = Integer.parseInt(parts.group(2));
        if (port < 1 || port > LAST_PORT) {
            throw new IllegalArgumentException("the port of '" + text + "' is not from 1 to " + LAST_PORT);
        }
        return new Address(parts.group(1), port);
    }

    /** Whether the host is an IP address, so that no call here has to wait for a name server. */
    public boolean isNumeric() {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    public InetSocketAddress httpSocket() {
        return new InetSocketAddress(host, port);
    }

    public InetSocketAddress peerSocket() {
        return new InetSocketAddress(host, port + 1);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}

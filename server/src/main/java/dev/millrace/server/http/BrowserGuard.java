package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;

/**
 * Keeps web pages out. A page on another site shows itself by its {@code Origin}. One that has pointed its own name at
 * the loopback address shows itself by its {@code Host}.
 */
record BrowserGuard(String ownHost, boolean checksHost, String scheme) {
    void check(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        if (checksHost && host != null && !isLocal(withoutPort(host))) {
            throw new MillraceException(
                    ErrorCode.FORBIDDEN, "this node listens on loopback, and refuses the Host '" + host + "'");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase(scheme + host)) {
            throw new MillraceException(ErrorCode.FORBIDDEN, "this node refuses the foreign Origin '" + origin + "'");
        }
    }

    private boolean isLocal(String name) {
        if (name.equalsIgnoreCase(ownHost) || name.equalsIgnoreCase("localhost")) {
            return true;
        }
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(name);
        return numeric != null && numeric.isLoopbackAddress();
    }

    /** Any port will do, since a tunnel may have changed it. */
    private static String withoutPort(String host) {
        int colon = host.lastIndexOf(':');
        return colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    }
}

package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;

/**
 * Keeps web pages out. A page on another site shows itself by its {@code Origin}. One that has pointed its own name at
 * this node's address shows itself by its {@code Host}.
 */
record BrowserGuard(String ownHost, boolean onLoopback, boolean hasTls) {
    void check(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        if (host != null && !answersTo(withoutPort(host))) {
            throw new MillraceException(
                    ErrorCode.FORBIDDEN,
                    "this node " + (onLoopback ? "listens on loopback" : "has no TLS") + ", and refuses the Host '"
                            + host + "'");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase((hasTls ? "https://" : "http://") + host)) {
            throw new MillraceException(ErrorCode.FORBIDDEN, "this node refuses the foreign Origin '" + origin + "'");
        }
    }

    /** No site can own an IP address's spelling or a name without a dot. With TLS, the browser checks the name itself. */
    private boolean answersTo(String name) {
        if (name.equalsIgnoreCase(ownHost) || name.equalsIgnoreCase("localhost")) {
            return true;
        }
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(name);
        return onLoopback
                ? numeric != null && numeric.isLoopbackAddress()
                : hasTls || numeric != null || !name.contains(".");
    }

    /** Any port will do, since a tunnel may have changed it. */
    private static String withoutPort(String host) {
        int colon = host.lastIndexOf(':');
        return colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    }
}

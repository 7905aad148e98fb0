package dev.millrace.server;

import dev.millrace.server.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Loopback addresses for tests. */
public final class FreePorts {
    private FreePorts() {}

    /** An address whose port, and the one after it, are free just now. */
    public static Address address() throws IOException {
        while (true) {
            try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                if (isFree(first.getLocalPort() + 1)) {
                    return new Address("127.0.0.1", first.getLocalPort());
                }
            }
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return probe.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}

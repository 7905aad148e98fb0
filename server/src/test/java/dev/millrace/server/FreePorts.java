package dev.millrace.server;

import dev.millrace.server.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicLong;

/** Loopback addresses for tests. */
public final class FreePorts {
    /** The range ends below the one that the system hands out, where an outgoing connection could take a port before its test does. */
    private static final int FIRST = 31_000;

    private static final int PAIRS = 800;
    private static final AtomicLong NEXT =
            new AtomicLong(ProcessHandle.current().pid());

    private FreePorts() {}

    /** An address whose port, and the one after it, are free just now. Successive calls give different ones. */
    public static Address address() throws IOException {
        for (int tries = 0; tries < PAIRS; tries++) {
            int port = FIRST + 2 * (int) (NEXT.getAndIncrement() % PAIRS);
            if (isFree(port) && isFree(port + 1)) {
                return new Address("127.0.0.1", port);
            }
        }
        throw new IOException("no two ports in a row are free");
    }

    private static boolean isFree(int port) {
        try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return probe.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}

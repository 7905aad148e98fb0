package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Loopback ports for nodes that will listen only some time after they are chosen. */
public final class FreePorts {
    /** The range ends below the one that the system hands out, where an outgoing connection could take a port meanwhile. */
    private static final int FIRST = 10_000;

    private static final int END = 20_000;

    /** Guarded by the class. It starts at random, so that processes seldom meet. */
    private static int next = ThreadLocalRandom.current().nextInt(FIRST, END);

    /** Guarded by the class. Holding a port's UDP twin until this process ends tells other processes that it is spoken for. */
    private static final Map<Integer, DatagramSocket> claims = new HashMap<>();

    private FreePorts() {}

    /**
     * The first of so many ports in a row that are free just now. Successive calls give different ones, and so do other processes.
     *
     * @throws StartFailure if there are none
     */
    public static synchronized int inARow(int count) {
        for (int tries = 0; tries < (END - FIRST) / count; tries++) {
            int first = next + count <= END ? next : FIRST;
            next = first + count;
            if (IntStream.range(first, first + count)
                    .allMatch(port ->
                            claim(port) && isFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)))) {
                return first;
            }
        }
        throw new StartFailure("cannot find " + count + " free ports in a row");
    }

    private static boolean claim(int port) {
        try {
            if (!claims.containsKey(port)) {
                claims.put(port, new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            return true;
        } catch (SocketException taken) {
            return false;
        }
    }

    /** An address whose two ports are free just now. */
    public static Address address() {
        return new Address("127.0.0.1", inARow(2));
    }

    public static boolean isFree(InetSocketAddress socket) {
        try (ServerSocket probe = new ServerSocket()) {
            probe.setReuseAddress(true);
            probe.bind(socket);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}

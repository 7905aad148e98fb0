package dev.millrace.simulator.world;

/** A machine's way in and out. In each direction, the transfers under way share its bandwidth equally. */
public final class NetworkCard {
    /** What fits in a packet passes between those of the large transfers. */
    private static final int PACKET_BYTES = 1500;

    private final class Direction {
        private final TimeShare wire;
        private long bytes;

        Direction(EventQueue events) {
            wire = new TimeShare(events, 1);
        }

        void pass(int length, Runnable then) {
            bytes += length;
            if (length <= PACKET_BYTES) {
                then.run();
            } else {
                wire.use((long) (length * nanosPerByte), then);
            }
        }
    }

    private final double nanosPerByte;
    private final Direction in;
    private final Direction out;

    NetworkCard(EventQueue events, long bytesPerSecond) {
        nanosPerByte = 1e9 / bytesPerSecond;
        in = new Direction(events);
        out = new Direction(events);
    }

    public void receive(int bytes, Runnable then) {
        in.pass(bytes, then);
    }

    public void send(int bytes, Runnable then) {
        out.pass(bytes, then);
    }

    public long bytesReceived() {
        return in.bytes;
    }

    public long bytesSent() {
        return out.bytes;
    }
}

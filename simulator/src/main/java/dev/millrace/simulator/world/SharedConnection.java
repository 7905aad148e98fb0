package dev.millrace.simulator.world;

import java.util.ArrayDeque;

/** A connection between two network cards. It moves one frame at a time, at the pace of the busier card or of its own limit. */
final class SharedConnection {
    private record Frame(int bytes, Runnable then) {}

    private final EventQueue events;
    private final NetworkCard from;
    private final NetworkCard to;
    private final double nanosPerByte;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
    private long waitingBytes;
    private int partsUnderWay;

    SharedConnection(EventQueue events, NetworkCard from, NetworkCard to, long bytesPerSecond) {
        this.events = events;
        this.from = from;
        this.to = to;
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    void send(int bytes, Runnable then) {
        waitingBytes += bytes;
        frames.add(new Frame(bytes, then));
        if (frames.size() == 1) {
            moveFirst();
        }
    }

    private void moveFirst() {
        int bytes = frames.element().bytes();
        partsUnderWay = 3;
        from.send(bytes, this::endPart);
        to.receive(bytes, this::endPart);
        events.add((long) (bytes * nanosPerByte), this::endPart);
    }

    private void endPart() {
        if (--partsUnderWay == 0) {
            Frame moved = frames.remove();
            waitingBytes -= moved.bytes();
            moved.then().run();
            if (!frames.isEmpty()) {
                moveFirst();
            }
        }
    }
}

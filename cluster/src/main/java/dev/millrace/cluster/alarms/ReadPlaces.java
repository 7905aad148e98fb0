package dev.millrace.cluster.alarms;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Bounds the users' reads that a node has under way. Those that wait for an order have places of their own, so they keep no other out. */
final class ReadPlaces {
    private static final int MOST_UNDER_WAY = 64;
    private static final int MOST_IN_LINE = 1024;
    private static final long RETRY_AFTER_MS = 500;

    private final Loop loop;
    private final Queue<Runnable> line = new ArrayDeque<>();
    private int underWay;
    private int aside;

    ReadPlaces(Loop loop) {
        this.loop = loop;
    }

    static MillraceException noneFree() {
        return new MillraceException(
                ErrorCode.OVERLOADED,
                "this node is reading " + MOST_UNDER_WAY + " sets of raised alarms or latest rows already",
                RETRY_AFTER_MS);
    }

    /** Null if none is free. */
    @Nullable
    Place take() {
        if (underWay == MOST_UNDER_WAY) {
            return null;
        }
        underWay++;
        return new Place();
    }

    private void admit() {
        if (aside < MOST_UNDER_WAY && !line.isEmpty()) {
            aside++;
            loop.execute(line.remove());
        }
    }

    final class Place {
        private boolean isAside;

        private Place() {}

        /** Runs the read once it has one of the other places. False if too many wait for those. */
        boolean standAside(Runnable read) {
            isAside = line.size() < MOST_IN_LINE;
            if (isAside) {
                underWay--;
                line.add(read);
                admit();
            }
            return isAside;
        }

        void leave() {
            if (isAside) {
                aside--;
                admit();
            } else {
                underWay--;
            }
        }
    }
}

package dev.millrace.simulator.history;

import dev.millrace.judge.Request.Outcome;
import dev.millrace.judge.Request.Try;
import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tries of one request, as the judge takes them. Each is unanswered until it is told otherwise. */
public final class Tries {
    private final List<Try> tries = new ArrayList<>();

    public Open begin(Host host, long sentAt) {
        tries.add(new Try(host.address(), sentAt, sentAt, Outcome.UNANSWERED));
        return new Open(tries.size() - 1, host.node() != null);
    }

    public List<Try> all() {
        return List.copyOf(tries);
    }

    /** A try that is under way. */
    public final class Open {
        private final int place;
        private final boolean isConnected;

        private Open(int place, boolean isConnected) {
            this.place = place;
            this.isConnected = isConnected;
        }

        public void acknowledge(Ack ack, long heardAt) {
            end(ack.duplicate() ? Outcome.REPEATED : Outcome.ACCEPTED, heardAt);
        }

        /** With no error, the connection broke or its sender gave up. */
        public void fail(@Nullable MillraceException error, long heardAt) {
            end(error != null && isConnected ? Outcome.REFUSED : Outcome.UNANSWERED, heardAt);
        }

        private void end(Outcome outcome, long endedAt) {
            Try begun = tries.get(place);
            tries.set(place, new Try(begun.node(), begun.sentAt(), endedAt, outcome));
        }
    }
}

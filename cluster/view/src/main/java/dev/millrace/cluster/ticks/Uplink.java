package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Reminder;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Gathers what this node and its children send up, so that its parent gets a few messages a period from all of them. */
final class Uplink {
    private static final int MAX_HOPS = 6;
    private static final long REPORT_WAIT_MS = 100;
    private static final long VOUCH_WAIT_MS = 10;

    /** The children's batches of one round come within about this part of a period. */
    private static final int RELAY_WAITS_IN_A_PERIOD = 8;

    private final Messenger messenger;
    private final Root root;
    private final Topology topology;
    private final Supplier<List<String>> ways;
    private final List<Envelope> envelopes = new ArrayList<>();
    private final List<NodeReport> reports = new ArrayList<>();
    private final List<Vouch> vouches = new ArrayList<>();
    /** Always a timer, as reports go by. Behind a backlog of tasks, a node would seem well while it could not say that it is not. */
    private final Reminder nextFlush;

    private int hops;

    Uplink(Environment environment, Messenger messenger, Root root, Topology topology, Supplier<List<String>> ways) {
        this.messenger = messenger;
        this.root = root;
        this.topology = topology;
        this.ways = ways;
        nextFlush = new Reminder(environment.loop(), environment.clock(), this::flush);
    }

    /** For what a child has sent. */
    void take(Upward message) {
        if (leads()) {
            root.take(message.envelopes(), message.reports(), message.vouches());
        } else if (message.hops() < MAX_HOPS) {
            hops = Math.max(hops, message.hops() + 1);
            add(
                    message.envelopes(),
                    message.reports(),
                    message.vouches(),
                    Math.max(1, topology.tickPeriodMs() / RELAY_WAITS_IN_A_PERIOD));
        }
    }

    /** It goes on a later turn of the loop. */
    void add(List<Envelope> moreEnvelopes, List<NodeReport> moreReports, List<Vouch> moreVouches) {
        add(moreEnvelopes, moreReports, moreVouches, 0);
    }

    private void add(List<Envelope> moreEnvelopes, List<NodeReport> moreReports, List<Vouch> moreVouches, long waitMs) {
        if (!moreEnvelopes.isEmpty()) {
            nextFlush.ringWithin(waitMs);
        } else if (envelopes.isEmpty()) {
            boolean isOfRows = !moreVouches.isEmpty() || moreReports.stream().anyMatch(report -> report.untoldMs() > 0);
            nextFlush.ringWithin(isOfRows ? VOUCH_WAIT_MS : REPORT_WAIT_MS);
        }
        vouches.addAll(moreVouches);
        envelopes.addAll(moreEnvelopes);
        reports.addAll(moreReports);
    }

    /** With no parent it all goes, since the senders try again. */
    private void flush() {
        Upward gathered = new Upward(hops, List.copyOf(envelopes), List.copyOf(reports), List.copyOf(vouches));
        vouches.clear();
        envelopes.clear();
        reports.clear();
        hops = 0;
        if (leads()) {
            root.take(gathered.envelopes(), gathered.reports(), gathered.vouches());
        } else {
            sendUp(gathered);
        }
    }

    /** A request of statements may take half of a frame, so a message has at most one. */
    private void sendUp(Upward gathered) {
        List<Envelope> part = new ArrayList<>();
        boolean hasStatements = false;
        for (Envelope envelope : gathered.envelopes()) {
            boolean isStatements = envelope.submission() instanceof Submission.Definitions;
            if (isStatements && hasStatements) {
                messenger.sendAll(ways.get(), new Upward(gathered.hops(), List.copyOf(part), List.of(), List.of()));
                part.clear();
            }
            hasStatements |= isStatements;
            part.add(envelope);
        }
        messenger.sendAll(ways.get(), new Upward(gathered.hops(), part, gathered.reports(), gathered.vouches()));
    }

    private boolean leads() {
        return messenger.address().equals(root.leader());
    }
}

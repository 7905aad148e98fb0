package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Gathers what this node and its children send up, so that its parent gets about two messages a period from all of them. */
final class Uplink {
    private static final int MAX_HOPS = 6;
    private static final long REPORT_WAIT_MS = 100;
    private static final long VOUCH_WAIT_MS = 10;

    private final Environment environment;
    private final Messenger messenger;
    private final Root root;
    private final Topology topology;
    private final Supplier<String> parent;
    private final List<Envelope> envelopes = new ArrayList<>();
    private final List<NodeReport> reports = new ArrayList<>();
    private final List<Vouch> vouches = new ArrayList<>();
    private int hops;
    private Loop.Timer nextFlush = () -> {};
    private long flushAtMs = Long.MAX_VALUE;
    private long quietUntilMs;

    Uplink(Environment environment, Messenger messenger, Root root, Topology topology, Supplier<String> parent) {
        this.environment = environment;
        this.messenger = messenger;
        this.root = root;
        this.topology = topology;
        this.parent = parent;
        quietUntilMs = environment.clock().steadyMs();
    }

    /** For what a child has sent. */
    void take(Upward message) {
        if (leads()) {
            root.take(message.envelopes(), message.reports(), message.vouches());
        } else if (message.hops() < MAX_HOPS) {
            hops = Math.max(hops, message.hops() + 1);
            add(message.envelopes(), message.reports(), message.vouches());
        }
    }

    /** It goes on a later turn of the loop. */
    void add(List<Envelope> moreEnvelopes, List<NodeReport> moreReports, List<Vouch> moreVouches) {
        if (!moreEnvelopes.isEmpty()) {
            flushWithin(leads() ? 0 : quietUntilMs - environment.clock().steadyMs());
        } else if (envelopes.isEmpty()) {
            flushWithin(moreVouches.isEmpty() ? REPORT_WAIT_MS : VOUCH_WAIT_MS);
        }
        vouches.addAll(moreVouches);
        envelopes.addAll(moreEnvelopes);
        reports.addAll(moreReports);
    }

    /** Always by a timer, as reports go. Behind a backlog of tasks, a node would seem well while it could not say that it is not. */
    private void flushWithin(long waitMs) {
        long atMs = environment.clock().steadyMs() + Math.max(0, waitMs);
        if (atMs < flushAtMs) {
            flushAtMs = atMs;
            nextFlush.cancel();
            nextFlush = environment.loop().schedule(Math.max(0, waitMs), this::flush);
        }
    }

    /** With no parent it all goes, since the senders try again. */
    private void flush() {
        Upward gathered = new Upward(hops, List.copyOf(envelopes), List.copyOf(reports), List.copyOf(vouches));
        flushAtMs = Long.MAX_VALUE;
        vouches.clear();
        envelopes.clear();
        reports.clear();
        hops = 0;
        if (leads()) {
            root.take(gathered.envelopes(), gathered.reports(), gathered.vouches());
        } else if (!parent.get().equals(messenger.address())) {
            sendUp(gathered);
        }
        if (!gathered.envelopes().isEmpty()) {
            quietUntilMs = environment.clock().steadyMs() + topology.tickPeriodMs() / 2;
        }
    }

    /** A request of statements may take half of a frame, so a message has at most one. */
    private void sendUp(Upward gathered) {
        List<Envelope> part = new ArrayList<>();
        boolean hasStatements = false;
        for (Envelope envelope : gathered.envelopes()) {
            boolean isStatements = envelope.submission() instanceof Submission.Definitions;
            if (isStatements && hasStatements) {
                messenger.send(parent.get(), new Upward(gathered.hops(), List.copyOf(part), List.of(), List.of()));
                part.clear();
            }
            hasStatements |= isStatements;
            part.add(envelope);
        }
        messenger.send(parent.get(), new Upward(gathered.hops(), part, gathered.reports(), gathered.vouches()));
    }

    private boolean leads() {
        return messenger.address().equals(root.leader());
    }
}

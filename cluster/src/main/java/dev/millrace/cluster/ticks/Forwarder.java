package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.view.Roles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers what children send up, so that the leader gets a few messages from each relay and not one from each node. */
final class Forwarder {
    private static final int MAX_HOPS = 3;
    private static final long REPORT_WAIT_MS = 100;

    private final Loop loop;
    private final Messenger messenger;
    private final Root root;
    private final Roles roles;
    private final Supplier<@Nullable String> leader;
    private final List<Envelope> envelopes = new ArrayList<>();
    private final List<NodeReport> reports = new ArrayList<>();
    private int hops;

    Forwarder(Loop loop, Messenger messenger, Root root, Roles roles, Supplier<@Nullable String> leader) {
        this.loop = loop;
        this.messenger = messenger;
        this.root = root;
        this.roles = roles;
        this.leader = leader;
    }

    void take(Upward message) {
        if (messenger.address().equals(root.leader())) {
            root.take(message.envelopes(), message.reports());
            return;
        }
        if (message.hops() >= MAX_HOPS) {
            return;
        }
        if (envelopes.isEmpty() && !message.envelopes().isEmpty()) {
            loop.schedule(roles.relayWaitMs(), this::flush);
        } else if (reports.isEmpty() && !message.reports().isEmpty()) {
            loop.schedule(REPORT_WAIT_MS, this::flush);
        }
        hops = Math.max(hops, message.hops() + 1);
        envelopes.addAll(message.envelopes());
        reports.addAll(message.reports());
    }

    /** With no leader in sight it all goes, since the senders try again. */
    private void flush() {
        String to = leader.get();
        if (to != null && !(envelopes.isEmpty() && reports.isEmpty())) {
            messenger.send(to, new Upward(hops, List.copyOf(envelopes), List.copyOf(reports)));
        }
        envelopes.clear();
        reports.clear();
        hops = 0;
    }
}

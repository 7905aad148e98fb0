package dev.millrace.cluster.reserve;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.control.CallUps;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.routing.Entrance;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Roles;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Decides whether this node follows the ticks, and where its clients' records go. A regular node always does both itself. */
public final class Reserve {
    private static final long JOINING_GAP_MS = 250;
    private static final long DOZE_AFTER_MS = 60_000;
    private static final long PROBE_GAP_MS = 350;

    /**
     * What it needs of its node.
     *
     * @param needsEveryTick whether it must stay awake, as it must for a subscriber
     */
    public record Host(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            TickLink.Reporter reporter,
            Consensus consensus,
            Entrance entrance,
            BooleanSupplier needsEveryTick) {}

    private enum State {
        DOZING,
        /** It has asked for the view, and has yet to see a fresh tick. */
        WAKING,
        AWAKE,
        /** For good. */
        WORKING
    }

    private final Host host;
    private final TickLink ticks;
    private final boolean reservist;
    private final CheckIns checkIns;
    private final List<Runnable> awaitingView = new ArrayList<>();
    private State state = State.DOZING;
    private long neededAtMs;

    /** A reservist's seeds must not include itself. */
    public Reserve(Host host, boolean reservist, List<String> seeds) {
        this.host = host;
        this.reservist = reservist;
        ticks = host.ticks();
        checkIns = new CheckIns(
                host.environment(),
                host.messenger(),
                ticks.startId(),
                () -> Stream.concat(seeds.stream(), host.consensus().rememberedVoters().stream())
                        .toList(),
                host.reporter(),
                this::onBriefing);
        Sponsor.serve(host.messenger(), ticks);
        host.messenger().on(CallUps.Summons.class, (from, summons) -> whenAwake(() -> {}));
    }

    public void start() {
        if (reservist) {
            reviewAgainAndAgain();
        } else {
            goToWork();
        }
    }

    /** Runs the action once this node has the view, or has tried for a few seconds to get it. */
    public void whenAwake(Runnable action) {
        neededAtMs = nowMs();
        if (state == State.AWAKE || state == State.WORKING) {
            action.run();
            return;
        }
        awaitingView.add(action);
        if (state == State.DOZING) {
            state = State.WAKING;
            ticks.start(host.reporter());
            ticks.afterFreshTick(this::finishWaking, cutOff -> finishWaking());
        }
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void ingest(Ingest request, CompletableFuture<Ack> reply) {
        if (state == State.WORKING) {
            host.entrance().ingest(request, reply);
            return;
        }
        Member self = checkIns.self();
        Member contact = checkIns.contact();
        if (self == null || contact == null) {
            reply.completeExceptionally(new MillraceException(
                    ErrorCode.UNAVAILABLE, "this reserve cannot reach a working node; nothing was applied"));
        } else {
            host.entrance().handOver(request, self, contact, reply, () -> checkIns.onSilence(contact.address()));
            giveUpIfStopped(contact.address(), request, reply);
        }
    }

    /** A contact that is only slow gets time to answer. One that has stopped must not stall this node's clients too. */
    private void giveUpIfStopped(String contact, Ingest request, CompletableFuture<Ack> reply) {
        host.environment().loop().schedule(PROBE_GAP_MS, () -> {
            if (!reply.isDone()) {
                host.messenger().probe(contact, PROBE_GAP_MS, () -> giveUpIfStopped(contact, request, reply), () -> {
                    checkIns.onSilence(contact);
                    reply.completeExceptionally(Log.inDoubt(contact, request.number() != null));
                });
            }
        });
    }

    /** A reserve has nothing to catch up with, and is ready while it is in touch. */
    public boolean isReady(BooleanSupplier isCaughtUp) {
        return state == State.WORKING ? isCaughtUp.getAsBoolean() : checkIns.contact() != null;
    }

    public NodeReport.Service service() {
        if (!reservist) {
            return NodeReport.Service.REGULAR;
        }
        boolean hasView = (state == State.AWAKE || state == State.WORKING) && ticks.self() != null;
        return hasView ? NodeReport.Service.AWAKE : NodeReport.Service.DOZING;
    }

    private void reviewAgainAndAgain() {
        // After a restart the cluster may need this node's vote before anybody can brief it.
        if (!host.consensus().voters().isEmpty()) {
            goToWork();
        }
        if (state == State.WORKING) {
            return;
        }
        if (host.needsEveryTick().getAsBoolean()) {
            neededAtMs = nowMs();
        } else if (state == State.AWAKE && nowMs() - neededAtMs >= DOZE_AFTER_MS) {
            state = State.DOZING;
            ticks.stop();
        }
        checkIns.checkIn();
        long gapMs = checkIns.contact() == null ? JOINING_GAP_MS : Roles.CHECK_IN_PERIOD_MS;
        host.environment().loop().schedule(gapMs, this::reviewAgainAndAgain);
    }

    private void onBriefing(Briefing briefing) {
        Member self = briefing.self();
        if (self != null && !self.isReserve()) {
            goToWork();
        } else if (state == State.DOZING && !briefing.contacts().isEmpty()) {
            ticks.hint(briefing.leader(), briefing.contacts().get(0).address());
        }
    }

    private void goToWork() {
        boolean following = state != State.DOZING;
        state = State.WORKING;
        if (!following) {
            ticks.start(host.reporter());
        }
    }

    private void finishWaking() {
        if (state == State.WAKING) {
            state = State.AWAKE;
        }
        List<Runnable> actions = List.copyOf(awaitingView);
        awaitingView.clear();
        actions.forEach(Runnable::run);
    }

    private long nowMs() {
        return host.environment().clock().steadyMs();
    }
}

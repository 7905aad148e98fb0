package dev.millrace.cluster;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.sequencer.clock.SteadiedClock;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Gathers from a node's parts what it tells the leader about itself, and judges whether it is ready. */
final class SelfReport {

    private final Environment environment;
    private final String rack;
    private final Parts parts;
    private BooleanSupplier isWarm = () -> true;
    private NodeReport.Health health = NodeReport.Health.UNKNOWN;

    SelfReport(Environment environment, NodeOptions options, Parts parts) {
        this.environment = environment;
        this.parts = parts;
        rack = Objects.requireNonNullElse(options.rack(), environment.address());
    }

    NodeReport make(long startId, boolean joining) {
        health = measure(isReady());
        parts.eventLog.onHealth(health);
        SteadiedClock.Reading clock = readClock();
        Member self = parts.ticks.self();
        return new NodeReport(
                environment.address(),
                rack,
                startId,
                joining,
                self != null,
                clock.timeMs(),
                clock.heldStepMs(),
                parts.log.history().syncedThrough(),
                environment.cpuCount(),
                self == null ? parts.log.holdUps().namedBeforeAdmission() : parts.timedProducers.expected(self),
                parts.log.holdUps().untoldMs(),
                parts.log.clockWitness().testimony(),
                health);
    }

    /** As of the last report. */
    NodeReport.Health health() {
        return health;
    }

    void requireForReadiness(BooleanSupplier condition) {
        isWarm = condition;
    }

    boolean isReady() {
        return isCaughtUp() && isWarm.getAsBoolean();
    }

    private SteadiedClock.Reading readClock() {
        long tickTime = parts.ticks.view().time();
        SteadiedClock own = parts.sequencer.ownClock();
        return tickTime == 0 ? own.read() : own.readAgainst(tickTime + parts.ticks.silenceMs());
    }

    private boolean isCaughtUp() {
        return parts.ticks.isCurrent()
                && (parts.consensus.isVoting() || !parts.ticks.view().voters().contains(environment.address()))
                && parts.log.isCaughtUp()
                && parts.tables.isCaughtUp()
                && parts.shards.isCaughtUp();
    }

    private NodeReport.Health measure(boolean ready) {
        List<StepCounts> steps = List.of(
                parts.entrance.counts(),
                parts.log.copyCounts(),
                parts.ownBatches.counts(),
                parts.ownBatches.shadowCounts(),
                new StepCounts("rerun", 0, 0, parts.reruns.rowsRun()),
                new StepCounts(
                        "combine",
                        parts.dealing.batchesSentDirect(),
                        parts.dealing.batchesDealt(),
                        parts.reducer.batchesTaken()),
                parts.delivery.closeCounts(),
                parts.delivery.deliverCounts());
        return new NodeReport.Health(
                ready,
                parts.log.auditedThrough(),
                parts.tables.savedThrough(),
                parts.tables.liveSavedThrough(),
                parts.log.copiesShort(),
                Math.round(parts.local.delayMs()),
                parts.log.recordsEntered(),
                parts.log.requestsRefused() + parts.admission.requestsRefused(),
                parts.messenger.framesSent(),
                environment.clock().cpuMs(),
                parts.messenger.recentPeers(),
                parts.slowness.measureMs(),
                steps,
                List.of(),
                parts.delays.reportedCounts(),
                parts.shards.progress(),
                Stream.of(
                                parts.log.problems(),
                                parts.tables.problems(),
                                parts.shards.problems(),
                                parts.delivery.problems(),
                                parts.derivers.problems())
                        .flatMap(List::stream)
                        .toList(),
                Accounts.of(environment, parts.delivery.diskHogs(), parts.delivery.diskHogBytes()));
    }
}

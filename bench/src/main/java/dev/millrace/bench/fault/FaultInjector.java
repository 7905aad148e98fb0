package dev.millrace.bench.fault;

import dev.millrace.bench.Cluster;
import dev.millrace.bench.LoadClock;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Seeds;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries out a fault plan on the calling thread. */
public final class FaultInjector {
    private final FaultPlan plan;
    private final Cluster cluster;
    private final Supplier<String> status;
    private final LoadClock clock;
    private final Random random;
    private final Consumer<String> say;
    private final List<Disruption> disruptions = new ArrayList<>();

    public FaultInjector(
            FaultPlan plan,
            Cluster cluster,
            Supplier<String> status,
            LoadClock clock,
            long seed,
            Consumer<String> say) {
        this.plan = plan;
        this.cluster = cluster;
        this.status = status;
        this.clock = clock;
        this.say = say;
        random = Seeds.random(seed, "faults");
    }

    /** Returns when the last victim is back. A fault whose time has passed waits for the victim before it. */
    public List<Disruption> run(Load load) throws InterruptedException {
        for (long plannedMs : plan.times(load, cluster.urls().size())) {
            // Most windows end on whole seconds, so a fault's place within the second matters.
            clock.sleepUntil(plannedMs + random.nextInt(1000) - 500);
            if (clock.nowMs() < load.durationMs()) {
                strike(chooseVictim());
            }
        }
        return disruptions;
    }

    private String chooseVictim() {
        if (plan.kind() == FaultPlan.Kind.ROLLING) {
            return cluster.urls().get(disruptions.size()).getAuthority();
        }
        List<String> candidates = plan.role().candidates(status.get());
        if (candidates.isEmpty()) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "no node has the role " + plan.role().label());
        }
        return candidates.get(random.nextInt(candidates.size()));
    }

    private void strike(String node) throws InterruptedException {
        // The leader's loss has a bound of its own, whatever it was chosen for.
        Role role = Role.LEADER.candidates(status.get()).contains(node) ? Role.LEADER : plan.role();
        switch (plan.kind()) {
            case KILL -> {
                disrupt("kill", node, role, cluster::kill);
                Thread.sleep(plan.lastsMs());
                disrupt("restart", node, role, cluster::restart);
            }
            case PAUSE -> {
                disrupt("pause", node, role, cluster::pause);
                Thread.sleep(plan.lastsMs());
                disrupt("resume", node, role, cluster::resume);
            }
            case ROLLING -> disrupt("roll", node, role, cluster::stopAndStart);
        }
    }

    private void disrupt(String action, String node, Role role, Consumer<String> act) {
        say.accept("%s %s (%s)".formatted(action, node, role.label()));
        disruptions.add(new Disruption(action, role.label(), node, clock.nowMs()));
        act.accept(node);
    }
}

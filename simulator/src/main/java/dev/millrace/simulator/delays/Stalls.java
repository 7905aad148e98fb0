package dev.millrace.simulator.delays;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.judge.Fault;
import dev.millrace.judge.Fault.Reach;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Faults that delay rows and lose none, with elections and restarts in the middle of them. Each passes its own time. */
final class Stalls {
    private enum Kind {
        PAUSE,
        KILL,
        CUT_OFF,
        SLOW_DISK,
        FULL_DISK
    }

    private final Fleet fleet;
    private final World world;
    private final Dice dice;
    private final Supplier<ClusterStatus> whenReady;
    private final List<Fault> faults = new ArrayList<>();

    /** It is often struck again, while the cluster is still getting over the last time. */
    private Host victim;

    /** @param whenReady passes time until the cluster is whole */
    Stalls(Fleet fleet, Supplier<ClusterStatus> whenReady) {
        this.fleet = fleet;
        this.whenReady = whenReady;
        world = fleet.world();
        dice = fleet.dice();
        victim = fleet.anyHost();
    }

    List<Fault> faults() {
        return faults;
    }

    /** @param leastMs for which its first victim is away */
    void causeOne(long leastMs) {
        String address = whenReady.get().leader();
        Host leader = fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findAny()
                .orElseThrow();
        victim = dice.chance(0.5) ? victim : fleet.anyHost();
        Reach reach = victim.equals(leader) ? Reach.LEADER : Reach.NODE;
        Kind kind = dice.oneOf(dice.chance(0.6) ? List.of(Kind.PAUSE, Kind.KILL) : List.of(Kind.values()));
        long durationMs = Math.max(leastMs, dice.chance(0.5) ? dice.anyScale(700, 40_000) : dice.between(5000, 25_000));
        int roll = dice.between(1, 10);
        if (roll == 1) {
            Kind all = dice.chance(0.5) ? Kind.PAUSE : Kind.KILL;
            strike(all, fleet.hosts(), Reach.CLUSTER, () -> world.runFor(Math.min(durationMs, 10_000)));
        } else if (roll == 2) {
            for (int i = 0; i < 12; i++) {
                strike(Kind.PAUSE, List.of(victim), reach, () -> world.runFor(dice.between(200, 700)));
                world.runFor(50);
            }
        } else if (roll <= 5 && reach == Reach.NODE) {
            strike(kind, List.of(victim), reach, () -> {
                world.runFor(dice.anyScale(200, 15_000));
                Kind second = dice.chance(0.5) ? Kind.PAUSE : Kind.KILL;
                strike(second, List.of(leader), Reach.LEADER, () -> world.runFor(dice.between(400, 3000)));
                world.runFor(durationMs);
            });
        } else {
            strike(kind, List.of(victim), reach, () -> world.runFor(durationMs));
        }
        long endedAt = world.wallMs();
        var unused = whenReady.get();
        // A node that comes back may call an election.
        faults.add(new Fault(List.of(victim.address()), roll == 1 ? Reach.LEADER : reach, endedAt, world.wallMs()));
    }

    private void strike(Kind kind, List<Host> victims, Reach reach, Runnable meanwhile) {
        long from = world.wallMs();
        fleet.note(kind + " begins on " + victims + ", which reaches the " + reach);
        for (Host host : victims) {
            FakeDisk disk = host.machine().disk();
            switch (kind) {
                case PAUSE -> host.machine().pause();
                case CUT_OFF -> world.network().isolate(host.address());
                case SLOW_DISK -> disk.setLatencyMicros(dice.anyScale(300_000, 3_000_000), 1000);
                case FULL_DISK -> disk.setCapacityBytes(disk.usedBytes() + (4 << 20));
                case KILL -> {
                    host.hold();
                    host.machine().kill();
                }
            }
        }
        meanwhile.run();
        for (Host host : victims) {
            FakeDisk disk = host.machine().disk();
            switch (kind) {
                case PAUSE -> host.machine().resume();
                case CUT_OFF -> world.network().heal();
                case SLOW_DISK -> disk.setLatencyMicros(500, 20);
                case FULL_DISK -> disk.setCapacityBytes(1L << 40);
                case KILL -> host.release();
            }
        }
        fleet.note(kind + " ends on " + victims);
        faults.add(new Fault(victims.stream().map(Host::address).toList(), reach, from, world.wallMs()));
    }
}

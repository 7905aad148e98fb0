package dev.millrace.simulator.fault;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.Gap;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import java.util.function.Consumer;

/** What can happen to a machine without harm to anything that it has synced. */
final class MachineFaults {
    /** How long after a disk has room again a stop may still come of its last report. */
    private static final long FULL_DISK_ECHO_MS = 10_000;

    private static final long MOST_CLOCK_ERROR_MS = 100_000_000;
    private static final long FOLLOWED_CLOCK_ERROR_MS = 3000;

    /** A node does not take a smaller move of its clock for a step. */
    private static final long UNNOTICED_MS = 100;

    /** The leader knows clocks by readings a few seconds old, so two that go wrong within this are wrong together. */
    private static final long BETWEEN_WRONG_CLOCKS_MS = 5000;

    private static final long LOOK_GAP_MS = 100;

    private final Fleet fleet;
    private final Dice dice;
    private final Spells spells;
    private final History history;
    private long nextClockJumpMs;
    private long downSince = Long.MAX_VALUE;

    MachineFaults(Fleet fleet, Spells spells, History history) {
        this.fleet = fleet;
        this.spells = spells;
        this.history = history;
        dice = fleet.dice();
        fleet.world().every(LOOK_GAP_MS, this::noteShutdown);
    }

    private void noteShutdown() {
        long now = fleet.world().wallMs();
        if (fleet.hosts().stream().anyMatch(host -> host.machine().isUp())) {
            downSince = Long.MAX_VALUE;
            return;
        }
        downSince = Math.min(downSince, now);
        if (now - downSince > Gap.TOLERANCE_MS + LOOK_GAP_MS) {
            history.shutdowns.put(downSince + LOOK_GAP_MS, now);
        }
    }

    void crash(Host victim) {
        Machine machine = victim.machine();
        spells.knockOut(victim, "by a crash", dice.chance(0.5) ? machine::kill : machine::killMidWrite);
    }

    void cutPower(Host victim) {
        Machine machine = victim.machine();
        spells.knockOut(victim, "by a power cut", dice.chance(0.5) ? machine::cutPower : machine::cutPowerMidWrite);
    }

    void cutPowerEverywhere() {
        Consumer<Machine> cut = dice.chance(0.5) ? Machine::cutPower : Machine::cutPowerMidWrite;
        for (Host host : fleet.hosts()) {
            spells.knockOut(host, "by a power cut everywhere", () -> {});
            cut.accept(host.machine());
        }
    }

    void pause(Host victim) {
        spells.cast("pause " + victim, "", victim.machine()::pause, victim.machine()::resume);
    }

    /** One clock at a time may be far out, even across a restart, where there are others to outvote it. */
    void jumpClock(Host victim) {
        boolean alone = fleet.hosts().size() < ClusterView.COPIES;
        long errorMs = drawClockError(alone ? FOLLOWED_CLOCK_ERROR_MS : MOST_CLOCK_ERROR_MS);
        stepClocks(List.of(victim), errorMs, false, alone);
    }

    /** Time follows voters that start with a wrong clock, and could not be brought back within a run from a large error. */
    void jumpEveryClock() {
        boolean outlastsStarts = dice.chance(0.3);
        long errorMs = drawClockError(outlastsStarts ? FOLLOWED_CLOCK_ERROR_MS : MOST_CLOCK_ERROR_MS);
        stepClocks(List.copyOf(fleet.hosts()), errorMs, !outlastsStarts, outlastsStarts);
    }

    private long drawClockError(long mostMs) {
        return dice.anyScale(20, mostMs) * (dice.chance(0.5) ? 1 : -1);
    }

    private void stepClocks(List<Host> hosts, long errorMs, boolean untilNextStart, boolean mayBeFollowed) {
        if (fleet.world().nowMs() < nextClockJumpMs) {
            return;
        }
        nextClockJumpMs = Long.MAX_VALUE;
        history.clockLeadMs = Math.max(history.clockLeadMs, mayBeFollowed ? FOLLOWED_CLOCK_ERROR_MS : UNNOTICED_MS);
        spells.cast(
                "wrong clock",
                "on " + hosts + " by " + errorMs + " ms" + (untilNextStart ? ", until a start," : ""),
                () -> hosts.forEach(host -> host.stepClock(errorMs, untilNextStart)),
                () -> {
                    hosts.forEach(host -> host.stepClock(0, false));
                    nextClockJumpMs = fleet.world().nowMs() + BETWEEN_WRONG_CLOCKS_MS;
                });
    }

    void slowCpu(Host victim) {
        long micros = dice.anyScale(1000, 100_000);
        spells.cast(
                "slow CPU " + victim,
                "at " + micros + " us a task",
                () -> victim.machine().setCpuTaskMicros(micros),
                () -> victim.machine().setCpuTaskMicros(20));
    }

    /** The forks get little or no idle time anywhere, so they must drop live work and catch up from the log. */
    void starveForks() {
        long micros = dice.anyScale(15_000, 3_000_000);
        List<Host> hosts = List.copyOf(fleet.hosts());
        spells.cast(
                "no idle time",
                "for " + micros + " us a task,",
                () -> hosts.forEach(host -> host.machine().setBackgroundWaitMicros(micros)),
                () -> hosts.forEach(host -> host.machine().setBackgroundWaitMicros(0)));
    }

    void slowDisk(Host victim) {
        long syncMicros = dice.anyScale(5000, 800_000);
        FakeDisk disk = victim.machine().disk();
        spells.cast(
                "slow disk " + victim,
                "at " + syncMicros + " us a sync",
                () -> disk.setLatencyMicros(syncMicros, syncMicros / 25),
                () -> disk.setLatencyMicros(500, 20));
    }

    /** With room left the node should refuse records. With none it stops, again and again. */
    void fillDisk(Host victim) {
        leaveRoom("full disk " + victim, List.of(victim), dice.anyScale(1000, 4 << 20));
    }

    /** Each use gives way in its turn, and there is room for ticks. */
    void shrinkEveryDisk() {
        leaveRoom("small disks", fleet.hosts(), dice.anyScale(2 << 20, 256 << 20));
    }

    private void leaveRoom(String subject, List<Host> hosts, long roomBytes) {
        List<FakeDisk> disks = hosts.stream().map(host -> host.machine().disk()).toList();
        spells.cast(
                subject,
                "with " + roomBytes + " bytes left",
                () -> {
                    history.diskFillings++;
                    disks.forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + roomBytes));
                },
                () -> {
                    disks.forEach(disk -> disk.setCapacityBytes(1L << 40));
                    fleet.world().after(FULL_DISK_ECHO_MS, () -> history.diskFillings--);
                });
    }

    void failDisk(Host victim) {
        FakeDisk disk = victim.machine().disk();
        spells.cast("failing disk " + victim, "", () -> disk.setBroken(true), () -> disk.setBroken(false));
    }
}

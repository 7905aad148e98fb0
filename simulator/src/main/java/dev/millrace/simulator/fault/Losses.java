package dev.millrace.simulator.fault;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.world.FakeDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Faults that lose stored data, and changes of membership. The promises cover the loss of one disk, so after each of
 * these the next waits until the cluster says that it is ready.
 */
final class Losses {
    private static final long STATUS_GAP_MS = 10;
    private static final int MOST_AT_ONCE = 4;

    private final Fleet fleet;
    private final Dice dice;
    private final Spells spells;
    private final Operator operator;
    private final BadDisks badDisks;

    /** Those that were drained and then killed, and have yet to be declared lost. */
    private final List<Host> switchedOff = new ArrayList<>();

    private boolean mended;
    private boolean hadSpareCopies;
    private boolean allowed = true;
    private boolean corrupted;
    private boolean reshaped;
    private int joins;

    Losses(Fleet fleet, Spells spells, Operator operator, History history) {
        badDisks = new BadDisks(fleet, history);
        this.fleet = fleet;
        this.spells = spells;
        this.operator = operator;
        dice = fleet.dice();
        awaitMending();
    }

    void stop() {
        allowed = false;
    }

    boolean isMended() {
        return mended;
    }

    /** A drained node that is killed, and not stopped, is waited for until the operator declares it lost. Gives those that still are. */
    Supplier<List<String>> declareSwitchedOffLost() {
        List.copyOf(switchedOff)
                .forEach(host -> operator.setStanding(host, Member.Standing.LOST, () -> switchedOff.remove(host)));
        return () -> switchedOff.stream().map(Host::address).toList();
    }

    /** Flipped bits can lie unnoticed while the cluster is ready, so only one disk in a run gets any. */
    void corruptDisk(Host victim) {
        if (corrupted || !mayDamage()) {
            return;
        }
        corrupted = true;
        FakeDisk disk = victim.machine().disk();
        Runnable flipBits = () -> {
            for (long flips = dice.anyScale(1, 40); flips > 0 && !disk.paths().isEmpty(); flips--) {
                String path = dice.oneOf(disk.paths());
                fleet.note("corrupt " + path + " on " + victim);
                disk.corrupt(path);
            }
        };
        if (dice.chance(0.3)) {
            mended = false;
            badDisks.onHiddenDamage();
            flipBits.run();
            awaitMending();
        } else {
            replaceContents(victim, "corrupt", flipBits);
        }
    }

    void emptyDisk(Host victim) {
        replaceContents(victim, "empty", victim.machine().disk()::wipe);
    }

    /** All the others restart, and so take the victim's checkpoints. It loses its disk while they catch up from it. */
    void emptyDiskMidCopy(Host victim) {
        if (!mayDamage()) {
            return;
        }
        fleet.note("all but " + victim + " crash");
        fleet.hosts().stream()
                .filter(host -> !host.equals(victim))
                .forEach(host -> host.machine().kill());
        long struckAt = fleet.world().wallMs();
        long waitMs = dice.anyScale(2, 200);
        operator.whenStatusEvery(
                STATUS_GAP_MS,
                status -> status.time() > struckAt,
                () -> fleet.world().after(waitMs, () -> emptyDisk(victim)));
    }

    void oldDisk(Host victim) {
        FakeDisk disk = victim.machine().disk();
        FakeDisk.Image image = disk.copy();
        long ageMs = dice.anyScale(50, 15_000);
        fleet.world().after(ageMs, () -> replaceContents(victim, ageMs + " ms old", () -> disk.restore(image)));
    }

    void join() {
        if (joins++ < 3) {
            fleet.note(fleet.addHost() + " joins");
        }
    }

    /** Once the status calls it drained, it is switched off for good. */
    void drain(Host victim) {
        if (!mayDamage() || fleet.hosts().size() <= ClusterView.COPIES || !isMember(victim)) {
            return;
        }
        mended = false;
        retire(List.of(victim), this::awaitMending);
    }

    /**
     * Several nodes join at once, several are drained at once and switched off, and others join. Any of the three may be left out, so
     * a cluster grows, shrinks, or is replaced whole.
     */
    void reshape() {
        if (reshaped || !mayDamage() || !fleet.hosts().stream().allMatch(this::isMember)) {
            return;
        }
        reshaped = true;
        mended = false;
        addHosts();
        // Meanwhile, some batches come to be held by the newcomers alone.
        operator.whenReady(() -> fleet.world().after(dice.between(0, 15_000), this::shrinkAndGrow));
    }

    /** Either the oldest or the newest leave. */
    private void shrinkAndGrow() {
        List<Host> leaving = new ArrayList<>(fleet.hosts());
        if (dice.chance(0.6)) {
            Collections.reverse(leaving);
        }
        int count = allowed ? Math.min(MOST_AT_ONCE, leaving.size() - ClusterView.COPIES) : 0;
        retire(leaving.subList(0, count), () -> {
            addHosts();
            awaitMending();
        });
    }

    /** Mostly enough to take the place of all of a batch's holders. */
    private void addHosts() {
        int count = dice.between(dice.chance(0.7) ? ClusterView.COPIES : 0, MOST_AT_ONCE);
        for (int added = 0; added < count; added++) {
            fleet.note(fleet.addHost() + " joins");
        }
    }

    /** Drains them all at once, and goes on when each has been switched off or refused. */
    private void retire(List<Host> leaving, Runnable then) {
        Set<Host> awaited = new HashSet<>(leaving);
        if (leaving.isEmpty()) {
            then.run();
        }
        for (Host victim : leaving) {
            Runnable done = () -> {
                if (awaited.remove(victim) && awaited.isEmpty()) {
                    then.run();
                }
            };
            fleet.note("drain " + victim);
            operator.drain(
                    victim,
                    () -> operator.whenStatus(
                            status -> Operator.stateOf(victim, status).equals("drained"), () -> {
                                fleet.note(victim + " is drained, and is switched off");
                                fleet.takeAway(victim);
                                switchedOff.add(victim);
                                done.run();
                            }),
                    done);
        }
    }

    /** The operator declares it lost, sooner or later than the cluster would move its work by itself. */
    void kill(Host victim) {
        if (!mayDamage() || !isMember(victim)) {
            return;
        }
        mended = false;
        long waitMs = dice.chance(0.3) ? 24_000 : dice.anyScale(100, 10_000);
        fleet.note(victim + " dies for good, and is declared lost in " + waitMs + " ms");
        badDisks.onDeclaredLost(victim);
        fleet.takeAway(victim);
        if (fleet.hosts().size() < ClusterView.COPIES) {
            fleet.note(fleet.addHost() + " takes its place");
        }
        fleet.world().after(waitMs, () -> operator.setStanding(victim, Member.Standing.LOST, this::awaitMending));
    }

    /** The operator gives up on it, and then it comes back after all, with its disk. */
    void loseForAWhile(Host victim) {
        if (!mayDamage() || !isMember(victim)) {
            return;
        }
        mended = false;
        fleet.note(victim + " is down, and is declared lost");
        badDisks.onDeclaredLost(victim);
        victim.hold();
        victim.machine().cutPower();
        operator.setStanding(
                victim,
                Member.Standing.LOST,
                () -> fleet.world().after(dice.anyScale(10, 10_000), () -> {
                    fleet.note(victim + " returns");
                    victim.release();
                    awaitMending();
                }));
    }

    void drainForAWhile(Host victim) {
        if (!mayDamage() || !isMember(victim)) {
            return;
        }
        mended = false;
        fleet.note("drain " + victim + " for a while");
        operator.drain(
                victim,
                () -> fleet.world()
                        .after(
                                dice.anyScale(10, 10_000),
                                () -> operator.setStanding(victim, Member.Standing.ACTIVE, this::awaitMending)),
                this::awaitMending);
    }

    private void replaceContents(Host victim, String how, Runnable damage) {
        if (!mayDamage() || !fleet.hosts().contains(victim)) {
            return;
        }
        mended = false;
        badDisks.onDamage(victim);
        spells.knockOut(victim, "to change its disk", () -> {});
        fleet.note("the disk of " + victim + " is now " + how);
        victim.machine().kill();
        damage.run();
        awaitMending();
    }

    private boolean mayDamage() {
        return allowed && mended && hadSpareCopies;
    }

    private boolean isMember(Host host) {
        ClusterStatus status = operator.status();
        return status != null && !Operator.stateOf(host, status).equals("unknown");
    }

    private void awaitMending() {
        boolean enoughHosts = fleet.hosts().size() >= ClusterView.COPIES;
        operator.whenReady(() -> {
            fleet.note("the cluster is ready");
            hadSpareCopies = enoughHosts;
            mended = true;
            badDisks.onMended();
        });
    }
}

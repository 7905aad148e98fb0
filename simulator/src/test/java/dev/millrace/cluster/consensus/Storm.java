package dev.millrace.cluster.consensus;

import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * One seeded run of random faults and changes of voters, after which the group must recover. Only one disk at a time
 * is wiped, rolled back or corrupted, since that is all the gate promises to survive.
 */
final class Storm {
    private static final int NODES = 7;
    private static final int FAULTS = 60;
    private static final long RECOVERY_MS = 20_000;

    private final Group group;
    private final World world;
    private final RandomGenerator random;
    private final List<String> addresses = Group.addresses(NODES);
    private final Map<String, FakeDisk.Image> oldDisks = new HashMap<>();
    private final List<Runnable> faults = new ArrayList<>();
    private List<String> voters;
    private String damaged;

    Storm(long seed, boolean hasGate) {
        voters = addresses.subList(0, List.of(3, 5, 3, 2).get((int) (seed % 4)));
        group = new Group(seed, voters, new Tuning(seed % 3 == 0 ? 1_000 : 40, hasGate));
        world = group.world;
        random = world.random();
        faults.addAll(List.of(
                this::crashOne,
                this::crashOne,
                this::pauseOne,
                this::partition,
                this::changeWeather,
                this::cutAllPower));
    }

    Storm withDamagedDisks() {
        faults.addAll(List.of(this::copyDisk, this::damageDisk, this::damageDisk, this::strandCommits));
        return this;
    }

    Storm withChangesOfVoters() {
        faults.addAll(List.of(this::changeVoters, this::changeVoters));
        return this;
    }

    Storm withoutSyncs() {
        addresses.forEach(address -> world.machine(address).disk().setIgnoresSyncs(true));
        return this;
    }

    /** Gives the run's fingerprint. */
    long run() {
        addresses.forEach(group::start);
        group.awaitVoters(voters, RECOVERY_MS);
        long meanGapMs = random.nextLong(50, 800);
        for (int fault = 0; fault < FAULTS; fault++) {
            faults.get(random.nextInt(faults.size())).run();
            world.runFor(random.nextLong(2 * meanGapMs));
        }
        world.runFor(2_000);
        calm();
        group.awaitVoters(voters, RECOVERY_MS);
        group.await(
                "former voters fall dormant",
                RECOVERY_MS,
                () -> addresses.stream()
                        .allMatch(address -> voters.contains(address)
                                || group.node(address).voters().isEmpty()));
        return world.fingerprint();
    }

    private void crashOne() {
        Machine machine = anyTarget();
        switch (random.nextInt(5)) {
            case 0 -> machine.kill();
            case 1 -> machine.cutPower();
            case 2 -> machine.killMidWrite();
            case 3 -> machine.cutPowerMidWrite();
            default -> {
                machine.disk().setBroken(true);
                world.after(50, () -> machine.disk().setBroken(false));
            }
        }
        restartSoon(machine);
    }

    private void cutAllPower() {
        if (random.nextInt(3) == 0) {
            for (Machine machine : world.machines()) {
                machine.cutPowerMidWrite();
                restartSoon(machine);
            }
        }
    }

    private void pauseOne() {
        Machine machine = anyTarget();
        machine.pause();
        world.after(random.nextLong(1_500), machine::resume);
    }

    private void partition() {
        List<String> side =
                addresses.stream().filter(address -> random.nextInt(3) == 0).toList();
        List<String> rest =
                addresses.stream().filter(address -> !side.contains(address)).toList();
        switch (random.nextInt(4)) {
            case 0 -> world.network().partition(side, rest);
            case 1 -> world.network().partitionOneWay(side, rest);
            case 2 -> world.network().partitionOneWay(rest, side);
            default -> world.network().isolate(anyTarget().address());
        }
        world.after(random.nextLong(1_500), world.network()::heal);
    }

    private void changeWeather() {
        world.network().setLossRate(random.nextBoolean() ? 0 : random.nextDouble(0.3));
        world.network().setRepeatRate(random.nextDouble(0.2));
        world.network().setReordering(random.nextDouble(0.3), random.nextLong(1_000));
        Machine machine = anyTarget();
        machine.disk().setLatencyMicros(random.nextBoolean() ? 500 : random.nextLong(100_000), 20);
        machine.setCpuTaskMicros(random.nextLong(200_000));
        machine.setClockErrorMs(random.nextLong(-100_000, 100_000));
    }

    private void changeVoters() {
        List<String> shuffled = new ArrayList<>(addresses);
        Collections.shuffle(shuffled, new Random(random.nextLong()));
        voters = List.copyOf(shuffled.subList(0, random.nextBoolean() ? 3 : 5));
        group.steerTo(voters);
    }

    private void copyDisk() {
        Machine machine = anyTarget();
        oldDisks.put(machine.address(), machine.disk().copy());
    }

    private void damageDisk() {
        damage(anyTarget());
    }

    /** The worst case: commits reach a bare majority, which then loses its leader and one of its disks. */
    private void strandCommits() {
        group.leader().ifPresent(leader -> {
            List<String> followers = group.node(leader).voters().stream()
                    .filter(voter -> !voter.equals(leader))
                    .toList();
            followers.subList(0, followers.size() / 2).forEach(world.network()::isolate);
            world.runFor(200);
            world.machine(leader).kill();
            world.after(1_500, () -> startIfDown(world.machine(leader)));
            damage(world.machine(followers.get(followers.size() - 1)));
            world.network().heal();
        });
    }

    private void damage(Machine machine) {
        if (damaged != null && !damaged.equals(machine.address()) && !hasRecovered(damaged)) {
            return;
        }
        damaged = machine.address();
        machine.cutPower();
        FakeDisk.Image old = oldDisks.get(damaged);
        if (old != null && random.nextBoolean()) {
            machine.disk().restore(old);
        } else if (random.nextBoolean()) {
            machine.disk().wipe();
        } else {
            machine.disk().corrupt("");
        }
        restartSoon(machine);
    }

    /** It votes and has had time to sync every command, or the voters have settled without it. */
    private boolean hasRecovered(String address) {
        if (!voters.contains(address)) {
            return voters.stream().allMatch(voter -> group.isVotingAmong(voter, voters));
        }
        if (!group.isVoting(address) || group.applied(address) < group.history.size()) {
            return false;
        }
        world.runFor(300);
        return group.isVoting(address) && !world.machine(address).isPaused();
    }

    private void calm() {
        world.network().heal();
        world.network().setLossRate(0);
        world.network().setReordering(0, 0);
        for (Machine machine : world.machines()) {
            machine.disk().setLatencyMicros(500, 20);
            machine.resume();
            startIfDown(machine);
        }
    }

    private void restartSoon(Machine machine) {
        world.after(60 + random.nextLong(random.nextBoolean() ? 50 : 1_500), () -> startIfDown(machine));
    }

    private void startIfDown(Machine machine) {
        if (!machine.isUp()) {
            group.start(machine.address());
        }
    }

    /** Most often a voter, and the leader above all. */
    private Machine anyTarget() {
        List<String> choice = random.nextInt(4) == 0 ? addresses : voters;
        String any = choice.get(random.nextInt(choice.size()));
        return world.machine(random.nextInt(3) == 0 ? group.leader().orElse(any) : any);
    }
}

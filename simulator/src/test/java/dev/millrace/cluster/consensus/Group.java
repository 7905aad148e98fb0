package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Nodes that run nothing but the Raft group. Whoever leads proposes a command every 20 ms and steers the voters. */
final class Group {
    final World world;
    final History history = new History();
    private final Tuning tuning;
    private final Map<String, RaftConsensus> nodes = new HashMap<>();
    private final Map<String, History.Replica> replicas = new HashMap<>();
    private List<String> join;
    private List<String> wantedVoters = List.of();
    private int commandBytes = Long.BYTES;
    private long proposals;
    private boolean proposing = true;

    Group(long seed, List<String> join, Tuning tuning) {
        world = new World(seed);
        this.join = join;
        this.tuning = tuning;
    }

    static List<String> addresses(int count) {
        return IntStream.range(0, count).mapToObj(number -> "n" + number).toList();
    }

    /** For nodes that start from now on. */
    void setJoin(List<String> addresses) {
        join = addresses;
    }

    void steerTo(List<String> voters) {
        wantedVoters = voters;
    }

    void stopProposing() {
        proposing = false;
    }

    void enlargeNextCommand(int bytes) {
        commandBytes = bytes;
    }

    void start(String address) {
        Environment environment = world.machine(address).start();
        History.Replica replica = history.newReplica();
        RaftConsensus node = new RaftConsensus(environment, new Messenger(environment), join, false, replica, tuning);
        nodes.put(address, node);
        replicas.put(address, replica);
        environment.loop().every(20, () -> {
            if (proposing && node.isLeader()) {
                node.propose(Bytes.of(
                        ByteBuffer.allocate(commandBytes).putLong(++proposals).array()));
                commandBytes = Long.BYTES;
            }
        });
        environment.loop().every(100, () -> {
            if (!wantedVoters.isEmpty()) {
                node.steerVoters(wantedVoters);
            }
        });
    }

    /** The node's latest start, which may be dead. */
    RaftConsensus node(String address) {
        return nodes.get(address);
    }

    int applied(String address) {
        return replicas.get(address).applied();
    }

    boolean isVoting(String address) {
        return world.machine(address).isUp() && node(address).isVoting();
    }

    boolean isVotingAmong(String address, List<String> voters) {
        return isVoting(address) && Set.copyOf(node(address).voters()).equals(Set.copyOf(voters));
    }

    Optional<String> leader() {
        return world.machines().stream()
                .filter(machine -> machine.isUp()
                        && !machine.isPaused()
                        && node(machine.address()).isLeader())
                .map(Machine::address)
                .findFirst();
    }

    /** Waits until exactly these nodes vote, and each has applied a command that is new. */
    void awaitVoters(List<String> voters, long limitMs) {
        int before = history.size();
        await(
                "the voters " + voters + " make progress",
                limitMs,
                () -> voters.stream().allMatch(voter -> applied(voter) > before && isVotingAmong(voter, voters)));
    }

    void awaitCommit(long limitMs) {
        int before = history.size();
        await("a command commits", limitMs, () -> history.size() > before);
    }

    void await(String what, long limitMs, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, limitMs))
                .as(() -> what + ", " + world + describe())
                .isTrue();
    }

    private String describe() {
        return world.machines().stream()
                .map(Machine::address)
                .filter(nodes::containsKey)
                .map(address -> "%n%s: voting %s, leader %s, voters %s, applied %d"
                        .formatted(
                                address,
                                isVoting(address),
                                node(address).leader(),
                                node(address).voters(),
                                applied(address)))
                .collect(Collectors.joining());
    }
}

package dev.millrace.simulator.world;

import dev.millrace.cluster.runtime.Network;
import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** The wires between machines. At first they lose nothing, and have no limit on speed, and keep each connection's frames in order. */
public final class FakeNetwork {
    /** As much as a real node would keep for one peer. */
    private static final long MOST_WAITING_BYTES = 32 << 20;

    /** TCP's shortest wait before it sends a lost packet again. */
    private static final long STALL_NANOS = 200 * World.NANOS_PER_MS;

    private record Link(String from, String to) {}

    private record Connection(Link link, Traffic traffic) {}

    private final World world;
    private final RandomGenerator random;
    private final Set<Link> cutLinks = new HashSet<>();
    private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
    private final Map<Link, Pipe> wires = new HashMap<>();
    private final Map<String, Pipe> stacks = new HashMap<>();
    private final Map<Connection, SharedConnection> betweenCards = new HashMap<>();
    private long connectionBytesPerSecond = Long.MAX_VALUE;
    private BiPredicate<String, String> narrowLinks = (from, to) -> false;
    private double nanosPerByte;
    private long packetNanos;
    private BiPredicate<String, String> slowLinks = (from, to) -> false;
    private long slowLinkNanos;
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 300_000;
    private double stallRate;
    private double lossRate;
    private double repeatRate;
    private double reorderRate;
    private long maxReorderNanos;
    private long framesSent;
    private long bytesSent;
    private int largestFrameBytes;

    private boolean hasOlderBuild;

    FakeNetwork(World world, RandomGenerator random) {
        this.world = world;
        this.random = random;
    }

    /** A cluster that is founded from now on begins at the level before this build's, as if it had yet to be finalized. */
    public void pretendOlderBuild() {
        hasOlderBuild = true;
    }

    boolean hasOlderBuild() {
        return hasOlderBuild;
    }

    public void setDelayMicros(long min, long max) {
        minDelayNanos = min * 1_000;
        maxDelayNanos = max * 1_000;
    }

    /** Adds a delay to the links (from, to) that match. It replaces the last such call. */
    public void setSlowLinks(BiPredicate<String, String> links, long extraMs) {
        slowLinks = links;
        slowLinkNanos = extraMs * World.NANOS_PER_MS;
    }

    /** Limits each of the links (from, to) that match. It replaces the last such call. */
    public void setBandwidth(BiPredicate<String, String> links, long bytesPerSecond) {
        narrowLinks = links;
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    /** Limits each connection between machines that {@linkplain Machine#fitCard have cards}. Call it before any starts. */
    public void setConnectionBandwidth(long bytesPerSecond) {
        connectionBytesPerSecond = bytesPerSecond;
    }

    /** Runs a step after the usual delay of a link, for traffic with something that is no machine. */
    public void afterDelay(Runnable step) {
        world.events().add(drawDelayNanos(), step);
    }

    /** This share of frames comes 200 ms late, and holds up those behind it on its connection. */
    public void setStallRate(double rate) {
        stallRate = rate;
    }

    /** Each frame takes this long of its sender's time and of its receiver's, and a machine handles one at a time. */
    public void setPacketMicros(long micros) {
        packetNanos = micros * 1_000;
    }

    public void setLossRate(double rate) {
        lossRate = rate;
    }

    public void setRepeatRate(double rate) {
        repeatRate = rate;
    }

    /** This share of frames is held back for up to this long, so that others overtake them. */
    public void setReordering(double rate, long maxHoldMs) {
        reorderRate = rate;
        maxReorderNanos = maxHoldMs * World.NANOS_PER_MS;
    }

    /** Adds to the cuts that are already in force. */
    public void partition(Collection<String> side, Collection<String> otherSide) {
        partitionOneWay(side, otherSide);
        partitionOneWay(otherSide, side);
    }

    public void partitionOneWay(Collection<String> senders, Collection<String> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cutLinks.add(new Link(from, to))));
    }

    /** Cuts a machine off from all that exist now. */
    public void isolate(String address) {
        partition(
                List.of(address),
                world.machines().stream().map(Machine::address).toList());
    }

    /** Ends all partitions. Delay, loss, repeats and reordering stay as they are. */
    public void heal() {
        cutLinks.clear();
    }

    /** Whether every link to this machine is cut. */
    public boolean isDeaf(String address) {
        return !cutLinks.isEmpty()
                && world.machines().stream()
                        .map(Machine::address)
                        .allMatch(from -> from.equals(address) || cutLinks.contains(new Link(from, address)));
    }

    /** Whether every link from this machine is cut. */
    public boolean isMute(String address) {
        return !cutLinks.isEmpty()
                && world.machines().stream()
                        .map(Machine::address)
                        .allMatch(to -> to.equals(address) || cutLinks.contains(new Link(address, to)));
    }

    boolean connects(String one, String other) {
        return !cutLinks.contains(new Link(one, other)) && !cutLinks.contains(new Link(other, one));
    }

    public long framesSent() {
        return framesSent;
    }

    public long bytesSent() {
        return bytesSent;
    }

    public int largestFrameBytes() {
        return largestFrameBytes;
    }

    void send(String from, String to, Bytes frame, Traffic traffic) {
        Invariants.check(frame.length() <= Network.MAX_FRAME_BYTES, "a frame is within the limit");
        framesSent++;
        bytesSent += frame.length();
        largestFrameBytes = Math.max(largestFrameBytes, frame.length());
        Link link = new Link(from, to);
        if (cutLinks.contains(link) || happens(lossRate)) {
            return;
        }
        Connection connection = new Connection(link, traffic);
        if (!hasCards(link)) {
            transmit(connection, frame);
            return;
        }
        SharedConnection shared = betweenCards.computeIfAbsent(
                connection,
                unused -> new SharedConnection(
                        world.events(),
                        world.machine(from).card(),
                        world.machine(to).card(),
                        connectionBytesPerSecond));
        if (shared.waitingBytes() <= MOST_WAITING_BYTES) {
            shared.send(frame.length(), () -> transmit(connection, frame));
        }
    }

    private boolean hasCards(Link link) {
        return world.machine(link.from()).hasCard() && world.machine(link.to()).hasCard();
    }

    private void transmit(Connection connection, Bytes frame) {
        Link link = connection.link();
        Traffic traffic = connection.traffic();
        long sentNanos = throughStack(link.from());
        if (narrowLinks.test(link.from(), link.to())) {
            Pipe wire = wires.computeIfAbsent(link, unused -> new Pipe());
            if (wire.freeAtNanos(traffic) - sentNanos > MOST_WAITING_BYTES * nanosPerByte) {
                return;
            }
            sentNanos = wire.pass(sentNanos, (long) (frame.length() * nanosPerByte), traffic);
        }
        deliver(connection, frame, sentNanos);
        if (happens(repeatRate)) {
            deliver(connection, frame, sentNanos);
        }
    }

    /** A frame goes to whichever start of the node is up when it arrives. */
    private void deliver(Connection connection, Bytes frame, long sentNanos) {
        Link link = connection.link();
        long delayNanos = sentNanos - world.nowNanos() + drawDelayNanos();
        if (slowLinks.test(link.from(), link.to())) {
            delayNanos += slowLinkNanos;
        }
        if (happens(reorderRate)) {
            delayNanos += random.nextLong(maxReorderNanos + 1);
        } else {
            delayNanos =
                    lastArrivalNanos.merge(connection, world.nowNanos() + delayNanos, Math::max) - world.nowNanos();
        }
        Runnable receive =
                () -> world.machine(link.to()).ifUp(node -> node.receive(link.from(), frame, connection.traffic()));
        world.events()
                .add(
                        delayNanos,
                        packetNanos == 0
                                ? receive
                                : () -> world.events().add(throughStack(link.to()) - world.nowNanos(), receive));
    }

    /** When the machine will have handled a frame that it is given now. */
    private long throughStack(String address) {
        return packetNanos == 0
                ? world.nowNanos()
                : stacks.computeIfAbsent(address, unused -> new Pipe())
                        .pass(world.nowNanos(), packetNanos, Traffic.URGENT);
    }

    private long drawDelayNanos() {
        return random.nextLong(minDelayNanos, maxDelayNanos + 1) + (happens(stallRate) ? STALL_NANOS : 0);
    }

    private boolean happens(double rate) {
        return rate > 0 && random.nextDouble() < rate;
    }
}

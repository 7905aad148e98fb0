package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a submission waits for its tick, on machines of four cores that are 2 ms apart. All times are simulated. */
final class PaceTest {
    private static final int RACKS = 5;
    private static final int RELAY = 16;

    enum Trouble {
        KILLED,
        PAUSED,
        SLOW_LINK,
        SLOW_DISK
    }

    private final World world = new World(1);
    private final Set<Host> troubled = new HashSet<>();
    private List<Host> hosts = List.of();
    private long longestWaitMs;

    @ParameterizedTest
    @ValueSource(ints = {3, 24})
    void aHealthyClusterAnswersWithinAPeriodAndAFewHops(int nodes) {
        begin(nodes);
        assertThat(view().topology().tickPeriodMs()).isEqualTo(10);
        assertThat(longestWaitIn(1000)).isLessThan(10 + 15);
    }

    @Test
    void anIdleClusterTicksAboutTwentyTimesASecond() {
        start(3);
        long before = view().tickIndex();
        world.runFor(5000);
        assertThat(view().tickIndex() - before).isBetween(99L, 120L);
    }

    @ParameterizedTest
    @CsvSource({"3, KILLED", "3, PAUSED", "3, SLOW_DISK", "24, KILLED", "24, PAUSED"})
    void theLeaderIsSoonReplaced(int nodes, Trouble trouble) {
        begin(nodes);
        suffer(leader(), trouble);
        long firstTick = view().tickIndex();
        assertThat(longestWaitIn(2000)).isLessThan(250);
        assertThat(LongStream.rangeClosed(firstTick, view().tickIndex()).mapToObj(ticksOf(healthy())::recent))
                .as("nothing that would mark a window")
                .allMatch(tick -> tick.changes().stream().noneMatch(Change.TimeBent.class::isInstance));
    }

    /** It may win again before any other voter has stood, by when they have all given up on it. */
    @ParameterizedTest
    @ValueSource(ints = {10, 60})
    void aLeaderThatRestartsAtOnceIsFollowedAgain(int downMs) {
        begin(7);
        Host leader = leader();
        troubled.add(leader);
        leader.hold();
        leader.machine().cutPower();
        world.after(downMs, leader::release);
        assertThat(longestWaitIn(2500)).isLessThan(250);
        assertThat(leader()).isSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 35, 45, 60})
    void aLeaderThatRestartsAsItIsReplacedCostsNoMore(int downMs) {
        begin(7);
        Host leader = leader();
        troubled.add(leader);
        leader.hold();
        leader.machine().kill();
        world.after(downMs, leader::release);
        assertThat(longestWaitIn(2500)).isLessThan(250);
    }

    @Test
    void aRelayThatIsLostWithTheLeaderCostsNoSecondWait() {
        begin(60);
        suffer(leader(), Trouble.PAUSED);
        suffer(hostAt(view().member(RELAY).address()), Trouble.PAUSED);
        assertThat(longestWaitIn(2000)).isLessThan(170);
    }

    @Test
    void batchesGoRoundARelayWhoseWayUpHasStalled() {
        start(60);
        assertThat(world.runUntil(
                        Objects.requireNonNull(healthy().node()).sql("CREATE STREAM s (id BIGINT)", null)::isDone,
                        5000))
                .isTrue();
        Host child = hostAt(view().member(RELAY + 5).address());
        Member relay = view().topology().tree().parentOf(view().member(RELAY + 5));
        assertThat(isAcknowledgedWithin(child, 1000)).isTrue();

        world.network().partitionOneWay(List.of(Objects.requireNonNull(relay).address()), List.of(leader().address()));
        assertThat(isAcknowledgedWithin(child, 150)).isTrue();
    }

    @Test
    void aBatchLooksForNoSecondHolderInASilentRack() {
        start(15, 3);
        assertThat(world.runUntil(
                        Objects.requireNonNull(healthy().node()).sql("CREATE STREAM s (id BIGINT)", null)::isDone,
                        5000))
                .isTrue();
        String leadersRack = rackOf(leader());
        String lost = hosts.stream()
                .map(this::rackOf)
                .filter(rack -> !rack.equals(leadersRack))
                .findFirst()
                .orElseThrow();
        hosts.stream().filter(host -> rackOf(host).equals(lost)).forEach(host -> suffer(host, Trouble.PAUSED));

        assertThat(hosts).filteredOn(host -> !troubled.contains(host)).allMatch(host -> isAcknowledgedWithin(host, 50));
    }

    @Test
    void aRelaysChildrenLeaveTheVotersAloneWhileThereIsNoLeader() {
        begin(60);
        List<Host> voters = view().voters().stream().map(this::hostAt).toList();
        List<Member> children = view().members().stream()
                .filter(member -> view().topology().tree().parentOf(member) != null)
                .toList();
        List<Host> running = voters.stream()
                .filter(voter -> !voter.equals(leader()))
                .limit(2)
                .toList();
        voters.stream().filter(voter -> !running.contains(voter)).forEach(voter -> suffer(voter, Trouble.PAUSED));
        world.runFor(550);

        for (Host voter : running) {
            // Nodes of the --join list answer its greetings, and the four before it on the ring time their links with
            // it.
            assertThat(children)
                    .filteredOn(child -> hosts.indexOf(hostAt(child.address())) > 16
                            && Math.floorMod(
                                            Objects.requireNonNull(ticksOf(voter)
                                                                    .self())
                                                            .id()
                                                    - child.id(),
                                            60)
                                    > 4)
                    .isNotEmpty()
                    .allMatch(child -> nodeOf(voter).messenger().silenceMs(child.address()) > 500);
        }
    }

    @Test
    void aLeaderThatGrowsSlowByDegreesHandsOver() {
        begin(5);
        Host leader = leader();
        troubled.add(leader);
        for (int delayMs = 10; delayMs <= 60; delayMs += 10) {
            world.network().setSlowLinks((from, to) -> from.equals(leader.address()), delayMs);
            world.runFor(200);
        }
        world.runFor(2500);
        assertThat(view().isDegraded(Objects.requireNonNull(view().member(leader.address()))))
                .isTrue();
        assertThat(longestWaitIn(1000)).isLessThan(20);
    }

    @Test
    void aLeadThatSlowsWhoeverHasItIsHandedOverOnce() {
        begin(24);
        List<String> leaders = new ArrayList<>(List.of(leader().address()));
        world.network().setSlowLinks((from, to) -> from.equals(leaders.get(leaders.size() - 1)), 35);
        for (int round = 0; round < 40; round++) {
            world.runFor(100);
            CompletableFuture<ClusterStatus> status = nodeOf(healthy()).status();
            world.runUntil(status::isDone, 5000);
            if (!status.isCompletedExceptionally()
                    && !leaders.contains(status.join().leader())) {
                leaders.add(status.join().leader());
            }
        }
        assertThat(leaders).hasSize(2);
    }

    @Test
    void nodesWithShardsAreComparedWithEachOther() {
        start(60);
        List<Member> owners =
                view().members().stream().filter(view().topology()::isOwner).toList();
        Set<String> busy = owners.stream().map(Member::address).collect(Collectors.toCollection(HashSet::new));
        world.network().setSlowLinks((from, to) -> busy.contains(from), 35);
        world.runFor(4000);
        assertThat(view().slow())
                .doesNotContainAnyElementsOf(owners.stream().map(Member::id).toList());

        Member last = owners.get(owners.size() - 1);
        busy.retainAll(Set.of(last.address()));
        world.runFor(4000);
        assertThat(view().slow()).contains(last.id());
    }

    @ParameterizedTest
    @CsvSource({"KILLED", "PAUSED", "SLOW_LINK"})
    void aRelaysChildrenGoRoundIt(Trouble trouble) {
        begin(24);
        suffer(hostAt(view().topology().relays().get(0).address()), trouble);
        assertThat(longestWaitIn(7000)).isLessThan(130);
    }

    @Test
    void theLeadersRackIsLostWithARelay() {
        begin(24);
        int rack = hosts.indexOf(leader()) % RACKS;
        suffer(hostAt(view().member(RELAY).address()), Trouble.KILLED);
        for (int index = rack; index < hosts.size(); index += RACKS) {
            suffer(hosts.get(index), Trouble.KILLED);
        }
        assertThat(longestWaitIn(2000)).isLessThan(350);
    }

    @ParameterizedTest
    @CsvSource({"SLOW_LINK", "SLOW_DISK"})
    void aSlowNodeIsDegradedAloneAndLaterForgiven(Trouble trouble) {
        begin(5);
        Host slow = hosts.get((hosts.indexOf(leader()) + 1) % hosts.size());
        suffer(slow, trouble);
        world.runFor(7000);
        assertThat(view().slow())
                .containsExactly(
                        Objects.requireNonNull(view().member(slow.address())).id());

        world.network().setSlowLinks((from, to) -> false, 0);
        slow.machine().disk().setLatencyMicros(500, 100);
        assertThat(world.runUntil(() -> view().slow().isEmpty(), 70_000)).isTrue();
    }

    @Test
    void aNodeThatHasRecoveredMakesWayForOneThatIsSlow() {
        begin(5);
        int leader = hosts.indexOf(leader());
        for (int step = 1; step <= 2; step++) {
            Host slow = hosts.get((leader + step) % hosts.size());
            int id = Objects.requireNonNull(view().member(slow.address())).id();
            suffer(slow, Trouble.SLOW_LINK);

            assertThat(world.runUntil(() -> view().slow().contains(id), 5000)).isTrue();
            assertThat(view().slow()).containsExactly(id);
        }
    }

    /** Raft reaches it once in each round trip, and the tree all the time. */
    @Test
    void aVoterBehindASlowLinkTrailsSteadily() {
        start(3);
        Host slow = hosts.get((hosts.indexOf(leader()) + 1) % hosts.size());
        for (int delayMs = 500; delayMs <= 4000; delayMs += 500) {
            world.network().setSlowLinks((from, to) -> to.equals(slow.address()), delayMs);
            world.runFor(1000);
        }
        world.runFor(15_000);

        assertThat(world.runUntil(() -> ticksOf(slow).silenceMs() > 1500, 20_000))
                .isFalse();
    }

    @Test
    void aNodeIsNotCalledSlowWhileItWarmsUp() {
        begin(5);
        Host starting = hosts.get((hosts.indexOf(leader()) + 1) % hosts.size());
        suffer(starting, Trouble.KILLED);
        world.runFor(500);
        starting.release();
        world.runUntil(() -> starting.node() != null, 1000);
        nodeOf(starting).beReadyOnlyWhen(() -> false);
        suffer(starting, Trouble.SLOW_LINK);
        assertThat(world.runUntil(() -> !view().slow().isEmpty(), 8000)).isFalse();
    }

    /** The first long stall may cost an election. After it the voters know to wait longer. */
    @Test
    void aHostThatStealsTimeDoesNotKeepChangingLeaders() {
        begin(3);
        int changes = 0;
        for (int round = 0; round < 60; round++) {
            Host leader = leader();
            Host stalled = hosts.get(world.random().nextInt(hosts.size()));
            stalled.machine().pause();
            world.runFor(world.random().nextLong(20, 150));
            stalled.machine().resume();
            world.runFor(300);
            changes += leader().equals(leader) ? 0 : 1;
        }
        assertThat(changes).isLessThanOrEqualTo(2);
    }

    private void start(int nodes) {
        start(nodes, RACKS);
    }

    private void start(int nodes, int racks) {
        world.network().setDelayMicros(900, 1100);
        Fleet fleet =
                new Fleet(world, new Shape(nodes, racks, 4, 256 << 20, NodeOptions.DEFAULT_SHARD_BUDGET), line -> {});
        hosts = fleet.hosts();
        hosts.forEach(host -> host.machine().setCpuCount(4));
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(fleet).whenReady(() -> ready.complete(true));
        assertThat(world.runUntil(ready::isDone, 60_000)).isTrue();
        world.runFor(4000);
    }

    private void begin(int nodes) {
        start(nodes);
        hosts.forEach(host -> world.every(7, () -> host.machine().execute(() -> submitAt(host))));
        world.runFor(500);
    }

    private boolean isAcknowledgedWithin(Host entry, long limitMs) {
        Bytes row = Bytes.of("{}".getBytes(StandardCharsets.UTF_8));
        CompletableFuture<?> ack = Objects.requireNonNull(entry.node()).ingest("s", RecordFormat.NDJSON, row, null);
        return world.runUntil(ack::isDone, limitMs) && !ack.isCompletedExceptionally();
    }

    private String rackOf(Host host) {
        return Objects.requireNonNull(view().member(host.address())).rack();
    }

    private void submitAt(Host host) {
        long sentAtMs = world.nowMs();
        ticksOf(host).submit(new Submission.Barrier(), outcome -> {
            if (!troubled.contains(host)) {
                assertThat(outcome).isInstanceOf(Outcome.Done.class);
                longestWaitMs = Math.max(longestWaitMs, world.nowMs() - sentAtMs);
            }
        });
    }

    private long longestWaitIn(long spanMs) {
        longestWaitMs = 0;
        world.runFor(spanMs);
        hosts.stream()
                .filter(host -> !troubled.contains(host))
                .forEach(host -> assertThat(ticksOf(host).silenceMs()).isLessThan(20));
        return longestWaitMs;
    }

    private void suffer(Host host, Trouble trouble) {
        troubled.add(host);
        host.hold();
        switch (trouble) {
            case KILLED -> host.machine().cutPower();
            case PAUSED -> host.machine().pause();
            case SLOW_LINK -> world.network().setSlowLinks((from, to) -> from.equals(host.address()), 150);
            case SLOW_DISK -> host.machine().disk().setLatencyMicros(400_000, 100);
        }
    }

    private Host leader() {
        CompletableFuture<ClusterStatus> status = nodeOf(healthy()).status();
        assertThat(world.runUntil(status::isDone, 5000)).isTrue();
        return hostAt(status.join().leader());
    }

    private Host hostAt(String address) {
        return hosts.stream()
                .filter(host -> host.address().equals(address))
                .findFirst()
                .orElseThrow();
    }

    private Host healthy() {
        return hosts.stream()
                .filter(host -> !troubled.contains(host))
                .findFirst()
                .orElseThrow();
    }

    private ClusterView view() {
        return ticksOf(healthy()).view();
    }

    private static Ticks ticksOf(Host host) {
        return nodeOf(host).ticks();
    }

    private static Node nodeOf(Host host) {
        return (Node) Objects.requireNonNull(host.node());
    }
}

package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node folds, and sends its partials through reducers. Each key is counted once, whatever fails, and whenever. */
class ReducersTest {
    private static final String PER_KEY =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id";
    private static final int NODES = 7;

    private static final int KEYS = 1500;

    /** The frames from just before a second's last tick until its results are out are fewer than this. */
    private static final int FRAMES = 130;

    /** By about then the folders have dealt their hands, and the reducers have yet to send theirs. */
    private static final int FRAMES_TO_DEAL = 50;

    enum Fault {
        KILL,
        PAUSE,
        /** For just long enough to lose messages, with nothing else to show for it. */
        CUT_OFF
    }

    enum Role {
        /** It is a replica too, but no reducer. */
        FOLDER,
        /** So that its batches must be rerun. */
        FOLDER_AND_SHADOW,
        SHADOW,
        REDUCER,
        BOTH_REDUCERS
    }

    private Scene scene = new Scene(Shape.ofNodes(NODES).withReducers(), PER_KEY);
    private final NavigableMap<Long, Long> requestsByEnd = new TreeMap<>();
    private int folders = Integer.MAX_VALUE;
    private int keys = KEYS;
    private int fedAtMs = 700;

    @Test
    void aHealthyClusterReducesEverySecondAndRerunsNothing() {
        begin();
        long dealtBefore = total("combine", StepCounts::routedOn);
        assertThat(delayOf(feedASecond())).isLessThan(50);

        assertThat(total("combine", StepCounts::routedOn) - dealtBefore).isEqualTo(NODES);
        assertThat(total("rerun", StepCounts::ranForOthers)).isZero();
        checkEveryWindow();
    }

    @ParameterizedTest
    @CsvSource({"1500, 0", "30000, 5"})
    void byDefaultOnlyALargeShardHasReducersAndOnlyWhileItsPartialsAreLarge(int keyCount, int hands) {
        scene = new Scene(33, PER_KEY);
        keys = keyCount;
        begin();
        assertThat(handsIn(plan())).isEqualTo(hands);
        assertThat(plan().memberIds()).doesNotHaveDuplicates();
        scene.world.runFor(14_000);
        assertThat(plan()).isEqualTo(RoutePlan.DIRECT);
        checkEveryWindow();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE"})
    void aShadowStandsInForAFolderThatStallsAtTheSecondsEnd(Fault fault) {
        giveShadows();
        begin();
        long end = feedASecond();
        List<Host> victims = victimsOf(Role.FOLDER);
        scene.world.runFor(end - 1 - scene.world.wallMs());
        strike(fault, victims);

        assertThat(delayOf(end)).isLessThan(50);
        assertThat(total("rerun", StepCounts::ranForOthers)).isZero();
        checkEveryWindow();
    }

    @Test
    void byDefaultNodesWithOneCoreShadowEachOtherOnlyOnceAHostKeepsStalling() {
        scene = new Scene(9, PER_KEY);
        fedAtMs = 910;
        begin();
        assertThat(plan().hasShadows()).isFalse();
        for (int stall = 0; stall < 60; stall++) {
            scene.world.after(80L * stall, () -> scene.machine(6).freeze(50));
        }
        for (int second = 0; second < 6; second++) {
            delayOf(feedASecond());
        }
        long end = feedASecond();
        scene.world.runFor(end - 1 - scene.world.wallMs());
        strike(Fault.PAUSE, List.of(scene.fleet.hosts().get(8)));

        assertThat(delayOf(end)).isLessThan(50);
        assertThat(total("rerun", StepCounts::ranForOthers)).isZero();
        checkEveryWindow();
    }

    @Test
    void aLargeClusterKeepsHomesReducersAndReplicasApart() {
        scene = new Scene(80, PER_KEY);
        keys = 15_000;
        begin();

        Topology topology = view().topology();
        List<Member> homes = topology.homes().subList(0, Topology.FIRST_POOL);
        assertThat(homes).noneMatch(topology::isOwner);
        assertThat(plan().memberIds().stream().map(view()::member))
                .isNotEmpty()
                .noneMatch(reducer -> homes.contains(reducer) || topology.isOwner(reducer));
        checkEveryWindow();
    }

    @Test
    void aReducerWithNoOtherWorkStillGetsEachTickAtOnce() {
        scene = new Scene(Shape.ofNodes(40).withReducers(), PER_KEY);
        folders = 1;
        begin();
        for (int second = 0; second < 5; second++) {
            assertThat(delayOf(feedASecond())).isLessThan(50);
        }
    }

    @Test
    void aSlowReducerLosesItsSeat() {
        begin();
        int slow = plan().memberIds().get(0);
        hostOf(slow).machine().setCpuTaskMicros(20_000);
        scene.world.network().setSlowLinks((from, to) -> to.equals(hostOf(slow).address()), 100);
        for (int second = 0; second < 4; second++) {
            feedASecond();
        }
        assertThat(plan().memberIds()).hasSize(4).doesNotContain(slow);
        checkEveryWindow();
    }

    @Test
    void whenBothReducersOfAHandDieOnlyTheirOwnRowsAreFoldedAgain() {
        begin();
        long end = feedASecond();
        List<Host> victims = victimsOf(Role.BOTH_REDUCERS);
        victims.forEach(Host::hold);
        victims.forEach(victim -> victim.machine().kill());

        assertThat(delayOf(end)).isLessThan(300);
        assertThat(total("rerun", StepCounts::ranForOthers)).isEqualTo(2L * KEYS);
        checkEveryWindow();
    }

    /** Their new starts answer the roll call, but never got the question about the hand. */
    @ParameterizedTest
    @ValueSource(ints = {75, 100, 125, 150})
    void reducersThatAreBackAtOnceAreAskedAgain(int backAfterMs) {
        begin();
        long end = feedASecond();
        scene.world.runFor(end - 1 - scene.world.wallMs());
        runUntilSent(FRAMES_TO_DEAL);
        for (Host victim : victimsOf(Role.BOTH_REDUCERS)) {
            victim.hold();
            victim.machine().kill();
            scene.world.after(end + backAfterMs - scene.world.wallMs(), victim::release);
        }

        assertThat(delayOf(end)).isLessThan(400);
        checkEveryWindow();
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, FOLDER",
        "PAUSE, FOLDER",
        "CUT_OFF, FOLDER",
        "KILL, REDUCER",
        "CUT_OFF, REDUCER",
        "KILL, BOTH_REDUCERS",
        "PAUSE, BOTH_REDUCERS",
        "CUT_OFF, BOTH_REDUCERS"
    })
    void aFaultAtAnyStepChangesNoCount(Fault fault, Role role) {
        strikeAtEachStep(fault, role);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, FOLDER",
        "PAUSE, FOLDER",
        "KILL, SHADOW",
        "PAUSE, FOLDER_AND_SHADOW",
        "CUT_OFF, FOLDER_AND_SHADOW"
    })
    void norDoesOneWhereShadowsRaceTheFolders(Fault fault, Role role) {
        giveShadows();
        strikeAtEachStep(fault, role);
        assertThat(total("shadow", StepCounts::ranForOthers)).isPositive();
    }

    /** Nodes need two cores for that, and fold only the tail of a second twice. */
    private void giveShadows() {
        for (Host host : scene.fleet.hosts()) {
            host.machine().setCpuCount(2);
            host.machine().kill();
        }
        scene.awaitReady();
        fedAtMs = 910;
    }

    private void strikeAtEachStep(Fault fault, Role role) {
        begin();
        for (long frames = 0; frames < FRAMES; frames++) {
            long end = feedASecond();
            List<Host> victims = victimsOf(role);
            scene.world.runFor(end - 1 - scene.world.wallMs());
            frames = runUntilSent(frames);
            strike(fault, victims);
            assertThat(delayOf(end)).as("after %d frames", frames).isLessThan(role == Role.BOTH_REDUCERS ? 1000 : 400);
        }
        checkEveryWindow();
    }

    /** One step may send several. Gives how many have gone. */
    private long runUntilSent(long frames) {
        long before = scene.world.network().framesSent();
        scene.world.runUntil(() -> scene.world.network().framesSent() >= before + frames, 1000);
        return scene.world.network().framesSent() - before;
    }

    private void strike(Fault fault, List<Host> victims) {
        for (Host victim : victims) {
            switch (fault) {
                case KILL -> victim.machine().kill();
                case PAUSE -> {
                    victim.machine().pause();
                    scene.world.after(150, victim.machine()::resume);
                }
                case CUT_OFF -> {
                    scene.world.network().isolate(victim.address());
                    scene.world.after(3, scene.world.network()::heal);
                }
            }
        }
    }

    private void begin() {
        scene.world.runFor(5000);
        scene.subscribe(0);
        feedASecond();
        delayOf(feedASecond());
    }

    /** Gives the second's end. */
    private long feedASecond() {
        scene.awaitReady();
        scene.world.runFor(Math.floorMod(fedAtMs - scene.world.wallMs(), 1000));
        IntStream.range(0, scene.fleet.hosts().size())
                .limit(folders)
                .mapToObj(node -> scene.ingest(node, LongStream.range(0, keys)))
                .toList()
                .forEach(ack -> requestsByEnd.merge(
                        Lane.WHOLE_SECONDS.epochEnd(scene.await(ack).acceptedAt()), 1L, Long::sum));
        return requestsByEnd.lastKey();
    }

    private long delayOf(long end) {
        for (int waits = 0; waits < 1000 && scene.windows().noneMatch(window -> window.end() == end); waits++) {
            scene.world.runFor(5);
        }
        return scene.world.wallMs() - end;
    }

    private void checkEveryWindow() {
        delayOf(requestsByEnd.lastKey());
        assertThat(scene.windows().map(ResultLine.Window::end)).containsExactlyElementsOf(requestsByEnd.keySet());
        scene.windows().forEach(window -> {
            ByteReader rows = new ByteReader(window.rows());
            assertThat(window.rowCount()).isEqualTo(keys);
            assertThat(Stream.generate(() -> ResultValues.read(rows))
                            .limit(keys)
                            .distinct())
                    .containsExactly(requestsByEnd.get(window.end()));
        });
    }

    /** Never the subscriber's node. */
    private List<Host> victimsOf(Role role) {
        RoutePlan plan = view().routes().of(Lane.WHOLE_SECONDS, requestsByEnd.lastKey());
        assertThat(handsIn(plan)).isEqualTo(2);
        Stream<List<Integer>> choices = switch (role) {
            case FOLDER -> shadowedFolders(plan).map(List::of);
            case SHADOW -> shadowedFolders(plan).map(id -> List.of(shadowOf(id)));
            case FOLDER_AND_SHADOW -> shadowedFolders(plan).map(id -> List.of(id, shadowOf(id)));
            case REDUCER -> plan.memberIds().stream().map(List::of);
            case BOTH_REDUCERS -> IntStream.range(0, 2).mapToObj(hand -> plan.reducersOf(wayIn(plan), hand));
        };
        return choices.map(ids -> ids.stream().map(this::hostOf).toList())
                .filter(hosts -> !hosts.contains(scene.fleet.hosts().get(0)))
                .findFirst()
                .orElseThrow();
    }

    private Stream<Integer> shadowedFolders(RoutePlan plan) {
        return IntStream.range(0, NODES)
                .filter(id -> !plan.memberIds().contains(id))
                .boxed();
    }

    private static int shadowOf(int memberId) {
        return (memberId + 1) % NODES;
    }

    private RoutePlan.@Nullable Way wayIn(RoutePlan plan) {
        return plan.wayOf(view().catalog().queries().iterator().next().shard());
    }

    private int handsIn(RoutePlan plan) {
        RoutePlan.Way way = wayIn(plan);
        return way == null ? 0 : way.hands();
    }

    private ClusterView view() {
        return ((Node) scene.node(0)).view();
    }

    private RoutePlan plan() {
        return view().routes().newest();
    }

    private Host hostOf(int memberId) {
        return scene.fleet.hosts().stream()
                .filter(host -> host.address().equals(view().member(memberId).address()))
                .findFirst()
                .orElseThrow();
    }

    private long total(String step, ToLongFunction<StepCounts> count) {
        return RerunsTest.total(scene, step, count);
    }
}

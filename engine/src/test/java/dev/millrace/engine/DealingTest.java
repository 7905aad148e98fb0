package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Partials that are dealt into hands, and combined hand by hand, give the same windows. {@link RandomRun} tries it on any query. */
class DealingTest {
    private static final Lane LANE = Lane.WHOLE_SECONDS;
    private static final long END = 1_000_000;
    private static final int HANDS = 8;

    private final TestStream stream = TestStream.of(0, "k BIGINT, x DOUBLE");
    private final RegisteredQuery query =
            stream.query(0, 0, 1, "SELECT k, SUM(1 / x) AS y" + TestStream.hop(1000, 1000) + "GROUP BY window_end, k");
    private final List<Bytes> partials =
            IntStream.range(0, 5).mapToObj(this::partialOf).toList();

    static List<Bytes> throughHands(Lane lane, List<Bytes> partials, int hands) {
        return combineEach(
                lane,
                partials.stream().map(each -> Engine.deal(lane, each, hands)).toList(),
                hands);
    }

    @Test
    void theWindowsAndTheCountOfFaultsStayTheSame() {
        WindowShard whole = shardWith(partials);
        WindowShard dealt = shardWith(reduced());

        ResultBlock expected = whole.advanceTo(END);
        assertThat(expected.windowCount()).isEqualTo(1);
        assertThat(dealt.advanceTo(END).rows()).isEqualTo(expected.rows());
        assertThat(dealt.arithmeticFaults()).isNotEmpty().isEqualTo(whole.arithmeticFaults());
    }

    @Test
    void oneQuerysGroupsAreSharedEvenlyAndNoneIsInTwoHands() {
        int whole = Engine.combine(LANE, partials).length();

        assertThat(reduced()).allSatisfy(hand -> assertThat(hand.length()).isLessThan(whole / HANDS * 5 / 4));
    }

    @Test
    void aGroupHasOneHandHoweverFewOthersItWasFoldedWith() {
        List<Bytes> inSmallRuns = LongStream.range(0, 1000)
                .mapToObj(run -> partialOf(0, 10 * run, 10))
                .toList();
        List<Bytes> mixed = new ArrayList<>(throughHands(LANE, partials.subList(0, 1), HANDS));
        mixed.set(0, throughHands(LANE, inSmallRuns, HANDS).get(0));
        WindowShard whole = shardWith(partials.subList(0, 1));
        WindowShard joined = shardWith(mixed);

        assertThat(joined.advanceTo(END).rows()).isEqualTo(whole.advanceTo(END).rows());
        assertThat(joined.arithmeticFaults()).isNotEmpty().isEqualTo(whole.arithmeticFaults());
    }

    private List<Bytes> reduced() {
        return throughHands(LANE, partials, HANDS);
    }

    private static List<Bytes> combineEach(Lane lane, List<List<Bytes>> dealt, int hands) {
        List<Bytes> combined = new ArrayList<>();
        IntStream.range(0, hands)
                .forEach(hand -> combined.add(Engine.combine(
                        lane, dealt.stream().map(each -> each.get(hand)).toList())));
        return combined;
    }

    private Bytes partialOf(int folder) {
        return partialOf(folder, 500L * folder, 10_000);
    }

    private Bytes partialOf(int folder, long firstKey, int keys) {
        MegaGraph graph = Engine.newGraph(1);
        graph.add(query);
        MegaGraph.Fold fold = graph.open(LANE, END);
        Bytes rows = stream.encode(LongStream.range(firstKey, firstKey + keys)
                .mapToObj(key -> new Object[] {key, (double) ((key + folder) % 100)})
                .toList());
        graph.fold(new LoggedRows(0, stream.schema(), END - 1, 10_000L * folder, rows, new int[0]), List.of(fold));
        return fold.finish().get(0);
    }

    private WindowShard shardWith(List<Bytes> merged) {
        WindowShard shard = Engine.newShard(LANE);
        shard.add(query);
        shard.advanceTo(END - 1000);
        merged.forEach(partial -> shard.merge(END, partial));
        return shard;
    }
}

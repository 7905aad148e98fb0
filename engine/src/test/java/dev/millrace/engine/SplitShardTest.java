package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * However a shard is forked, by queries, by keys or by its own limits, its descendants' windows laid end to end are its own. {@code
 * -Dengine.seeds=N} tries more seeds.
 */
class SplitShardTest {
    private static final long START = 1_000_000;
    private static final int EPOCHS = 40;
    private static final int QUERIES = 40;
    private static final List<String> WATERMARKS = List.of("ts", "accepted_at - INTERVAL '1' SECOND");
    private static final List<String> ALARMS = List.of(
            "ON s PER t RAISE WHEN x > 3 FOR 1 SECOND CLEAR WHEN x < 1",
            "ON s PER b RAISE WHEN SILENT FOR 1 SECOND",
            "ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '2' SECOND) PER a RAISE WHEN AVG(x) > 2",
            "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER b RAISE WHEN COUNT(*) < 2");

    private record Epoch(long end, long watermark, Bytes partial) {}

    private record Place(long queryId, long place, WindowNote note) {}

    /** A shard that starts from a checkpoint before this epoch. */
    private record Fork(Set<Long> queryIds, KeyRange keys, Bytes checkpoint, int epoch, boolean limited) {}

    private final Random random = new Random();
    private final List<RegisteredQuery> queries = new ArrayList<>();
    private final List<Epoch> epochs = new ArrayList<>();
    private final Deque<Fork> forks = new ArrayDeque<>();
    private Lane lane = Lane.ALERTS;
    private int slicings;
    private int outgrowths;

    @Test
    void forksGiveTheWindowsOfTheWhole() {
        for (int seed = 0; seed < Integer.getInteger("engine.seeds", 6); seed++) {
            for (Lane each : Lane.ORDINARY) {
                random.setSeed(seed);
                lane = each;
                makeLog();
                assertThat(run(true)).as("seed %d in %s", seed, lane).isEqualTo(run(false));
            }
        }
        assertThat(slicings).isGreaterThan(20);
        assertThat(outgrowths).isGreaterThan(20);
    }

    private void makeLog() {
        TestStream stream = TestStream.of(
                0, RandomQueries.COLUMNS + ", ts TIMESTAMP, WATERMARK FOR ts AS " + WATERMARKS.get(random.nextInt(2)));
        RandomQueries source = new RandomQueries(random);
        MegaGraph graph = Engine.newGraph(1);
        queries.clear();
        for (int id = 0; id < QUERIES; id++) {
            String text = random.nextInt(6) == 0 ? ALARMS.get(random.nextInt(ALARMS.size())) : source.select();
            RegisteredQuery query = stream.query(
                    id, START + 70L * id, 1, random.nextBoolean() ? text : text.replace("(s, accepted_at", "(s, ts"));
            if (query.lane() == lane) {
                queries.add(query);
                graph.add(query);
            }
        }
        epochs.clear();
        Watermark rule = Objects.requireNonNull(stream.schema().watermark());
        for (long time = START, offset = 0; epochs.size() < EPOCHS; offset += 100) {
            long acceptedAt = time + random.nextInt(200);
            long watermark = rule.followsData() ? time - 1000 : rule.behind(acceptedAt);
            List<Object[]> rows = Stream.generate(source::record)
                    .limit(random.nextInt(100))
                    .map(row -> Stream.concat(Arrays.stream(row), Stream.of(acceptedAt - random.nextInt(1200)))
                            .toArray())
                    .toList();
            time = lane.epochEnd(acceptedAt);
            MegaGraph.Fold fold = graph.open(lane, time);
            graph.fold(
                    new LoggedRows(0, stream.schema(), acceptedAt, offset, stream.encode(rows), new int[0], watermark),
                    List.of(fold));
            epochs.add(new Epoch(
                    time, rule.followsData() ? time - 1000 : 0, fold.finish().get(0)));
        }
    }

    private Map<Place, Bytes> run(boolean forking) {
        Map<Place, TreeMap<Bytes, Bytes>> slices = new HashMap<>();
        Set<Long> all = queries.stream().map(RegisteredQuery::id).collect(Collectors.toSet());
        for (forks.add(new Fork(all, KeyRange.ALL, Bytes.EMPTY, 0, forking)); !forks.isEmpty(); ) {
            Fork fork = forks.remove();
            work(fork, forking, block -> {
                for (int window = 0; window < block.windowCount(); window++) {
                    Place place =
                            new Place(block.queryIds()[window], block.windowEnds()[window], block.describe(window, 1));
                    assertThat(slices.computeIfAbsent(place, absent -> new TreeMap<>(KeyRange::compare))
                                    .put(fork.keys.from(), block.rowsOf(window)))
                            .isNull();
                }
            });
        }
        Map<Place, Bytes> joined = new HashMap<>();
        slices.forEach((place, parts) -> {
            ByteWriter rows = new ByteWriter();
            parts.values().forEach(rows::putRaw);
            joined.put(place, rows.view());
        });
        return joined;
    }

    private void work(Fork fork, boolean forking, Consumer<ResultBlock> results) {
        WindowShard shard = open(fork);
        Set<Long> own = new TreeSet<>(fork.queryIds);
        for (int next = fork.epoch; next < epochs.size() && !own.isEmpty(); next++) {
            Bytes checkpoint = next == fork.epoch ? fork.checkpoint : shard.checkpoint();
            Epoch epoch = epochs.get(next);
            if (epoch.watermark > 0) {
                shard.moveWatermark(0, epoch.end, epoch.watermark);
            }
            shard.prepare(epoch.end);
            shard.merge(epoch.end, epoch.partial);
            if (forking && random.nextInt(8) == 0) {
                split(shard, new Fork(own, fork.keys, checkpoint, next, random.nextBoolean()));
            }
            results.accept(shard.advanceTo(epoch.end));
            for (Outgrowth outgrowth : shard.takeOutgrown()) {
                Set<Long> ids =
                        Arrays.stream(outgrowth.cost().queryIds()).boxed().collect(Collectors.toSet());
                own.removeAll(ids);
                addSlices(new Fork(ids, fork.keys, checkpoint, next, false), outgrowth.keyBounds());
                outgrowths++;
            }
            assertThat(shard.stops()).isEmpty();
            assertThat(shard.costs().stream().mapToLong(FoldCost::stateBytes).sum())
                    .isEqualTo(shard.retainedBytes());
        }
        own.forEach(shard::shed);
        assertThat(shard.retainedBytes()).isZero();
    }

    /** Takes a few queries out of the parent's set, in mid-epoch. */
    private void split(WindowShard shard, Fork parent) {
        Set<Long> live = shard.costs().stream()
                .flatMapToLong(cost -> Arrays.stream(cost.queryIds()))
                .boxed()
                .collect(Collectors.toSet());
        boolean byKey = random.nextBoolean();
        List<Long> leaving = parent.queryIds.stream()
                .filter(id -> live.contains(id) && random.nextBoolean() && (!byKey || splitsByKey(id)))
                .toList();
        if (!leaving.isEmpty()) {
            List<Bytes> bounds = shard.splitKeys(leaving.get(0), 2 + random.nextInt(2));
            // A bound could go past another fold's own keys, into its kept values.
            boolean safe = leaving.stream()
                    .noneMatch(id -> keepsValues(id) && !foldOf(query(id)).equals(foldOf(query(leaving.get(0)))));
            addSlices(
                    new Fork(Set.copyOf(leaving), parent.keys, parent.checkpoint, parent.epoch, parent.limited),
                    safe ? bounds : List.of());
            leaving.forEach(shard::shed);
            leaving.forEach(parent.queryIds::remove);
        }
    }

    private void addSlices(Fork whole, List<Bytes> bounds) {
        Bytes from = whole.keys.from();
        if (whole.queryIds.stream().allMatch(this::splitsByKey)) {
            for (Bytes bound : bounds) {
                assertThat(whole.keys.contains(bound) && KeyRange.compare(from, bound) < 0)
                        .isTrue();
                forks.add(new Fork(
                        whole.queryIds, new KeyRange(from, bound), whole.checkpoint, whole.epoch, whole.limited));
                from = bound;
                slicings++;
            }
        }
        forks.add(new Fork(
                whole.queryIds, new KeyRange(from, whole.keys.until()), whole.checkpoint, whole.epoch, whole.limited));
    }

    /** It is told of the other queries only where they name its folds. */
    private WindowShard open(Fork fork) {
        WindowShard shard = Engine.newShard(lane, fork.keys);
        Set<FoldIdentity> folds =
                fork.queryIds.stream().map(id -> foldOf(query(id))).collect(Collectors.toSet());
        for (RegisteredQuery query : queries) {
            if (folds.contains(foldOf(query))) {
                shard.add(query);
                if (!fork.queryIds.contains(query.id())) {
                    shard.shed(query.id());
                }
            }
        }
        if (fork.checkpoint.length() > 0) {
            shard.restore(fork.checkpoint);
        }
        if (fork.limited) {
            shard.limitTo(1L << (11 + random.nextInt(10)), 1L << (6 + random.nextInt(10)));
        }
        return shard;
    }

    private boolean splitsByKey(long queryId) {
        return Engine.splitsByKey(query(queryId).wholePlan());
    }

    private boolean keepsValues(long queryId) {
        return query(queryId).plan() instanceof QueryPlan.Windowed plan
                && !plan.keptValues().isEmpty();
    }

    private RegisteredQuery query(long id) {
        return queries.stream().filter(query -> query.id() == id).findFirst().orElseThrow();
    }

    private static FoldIdentity foldOf(RegisteredQuery query) {
        return new FoldIdentity(query, query.plan(), FoldShape.of(query.plan()));
    }
}

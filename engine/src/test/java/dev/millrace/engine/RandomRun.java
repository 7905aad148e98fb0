package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.fold.MergedPlans;
import dev.millrace.engine.fold.SweepRules;
import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Feeds random queries and records to the engine in every way that its contracts allow: several graphs with different
 * histories, batches in any order, any split into partials, combining, skipped epochs, and restores.
 */
final class RandomRun {
    private static final int PARTITIONS = 2;
    private static final long START = 1_000_000;

    private record Change(long time, NaiveQuery query, boolean ends) {}

    /** Something that is told of changes in order, each at its own pace. */
    private final class Listener {
        private final Random dice;
        private int told;

        Listener(Random dice) {
            this.dice = dice;
        }

        void catchUp(long time, Consumer<Change> action) {
            long through = time + (dice.nextInt(4) == 0 ? dice.nextInt(1000) : 0);
            while (told < changes.size() && changes.get(told).time <= through) {
                action.accept(changes.get(told++));
            }
        }
    }

    final List<NaiveQuery> queries = new ArrayList<>();
    final Map<Long, List<Window>> windows = new TreeMap<>();
    final Map<Long, Long> stoppedAt = new TreeMap<>();

    private final Random random;
    private final WindowLimits limits;
    private final SweepRules sweepRules;
    private final List<TestStream> streams = List.of(
            TestStream.of(0, RandomQueries.COLUMNS + ", ts TIMESTAMP, WATERMARK FOR ts AS ts"),
            TestStream.of(7, RandomQueries.COLUMNS + ", ts TIMESTAMP"));
    private final List<Change> changes = new ArrayList<>();
    private final List<LoggedRows> log = new ArrayList<>();
    private final long[] offsets = new long[8];
    private long endOfTime = START;

    /** When the log begins {@link Edition#NINTH}. */
    private long ninthAt = Long.MIN_VALUE;

    RandomRun(long seed, WindowLimits limits) {
        this(seed, limits, SweepRules.USUAL);
    }

    RandomRun(long seed, WindowLimits limits, SweepRules sweepRules) {
        this.sweepRules = sweepRules;
        random = new Random(seed);
        this.limits = limits;
    }

    RandomRun upgradedAfter(long ms) {
        ninthAt = START + ms;
        return this;
    }

    /** Returns the time through which all windows were asked for. */
    long run(int firstQueries, int ticks, int mostRows) {
        return run(new RandomQueries(random)::select, firstQueries, ticks, mostRows);
    }

    long run(Supplier<String> selects, int firstQueries, int ticks, int mostRows) {
        RandomQueries source = new RandomQueries(random);
        for (int tick = 0; tick < ticks; tick++) {
            for (int i = tick == 0 ? firstQueries : random.nextInt(12) - 9; i > 0; i--) {
                change(selects, tick == 0);
            }
            for (int i = random.nextInt(3); i > 0; i--) {
                append(source, random.nextInt(mostRows));
            }
            endOfTime += random.nextInt(60) == 0 ? random.nextInt(4000) + 1 : random.nextInt(25) + 1;
        }
        endOfTime += 6000;
        for (Lane lane : Lane.values()) {
            runLane(lane);
        }
        return endOfTime;
    }

    private void change(Supplier<String> selects, boolean mustAdd) {
        NaiveQuery victim = mustAdd ? null : queries.get(random.nextInt(queries.size()));
        if (victim != null && victim.endsAt == Long.MAX_VALUE && random.nextBoolean()) {
            victim.endsAt = endOfTime;
            changes.add(new Change(endOfTime, victim, true));
        } else {
            // Release 0.1.0 had no CUMULATE, so its fixed limits never meet one.
            String text = limits.equals(WindowLimits.DEFAULT)
                    ? selects.get()
                    : selects.get().replace("CUMULATE(", "HOP(");
            RegisteredQuery query = pickStream().query(queries.size(), endOfTime, PARTITIONS, text);
            queries.add(new NaiveQuery(query, text, limits));
            changes.add(new Change(endOfTime, queries.get(queries.size() - 1), false));
        }
    }

    /** The fixed limits hold only where a test has set them, as they do in a replay of release 0.1.0. */
    private WindowShard newShard(Lane lane) {
        WindowShard shard = new TwoClockShard(lane, KeyRange.ALL, limits);
        if (ninthAt != Long.MIN_VALUE) {
            shard.changeRulesAt(Edition.NINTH, ninthAt);
        }
        if (!limits.equals(WindowLimits.DEFAULT)) {
            shard.changeRulesAt(Edition.SECOND, RuleChange.NOT_YET);
        }
        return shard;
    }

    private TestStream pickStream() {
        return streams.get(random.nextInt(8) == 0 ? 1 : 0);
    }

    private void append(RandomQueries source, int rowCount) {
        TestStream stream = pickStream();
        List<Object[]> rows = Stream.generate(source::record)
                .map(this::stamped)
                .limit(rowCount)
                .toList();
        int[] skipped = random.nextInt(4) == 0 && rowCount > 4
                ? random.ints(0, rowCount + 1).distinct().limit(4).sorted().toArray()
                : new int[0];
        log.add(new LoggedRows(
                stream.id(), stream.schema(), endOfTime, offsets[stream.id()], stream.encode(rows), skipped));
        List<ColumnType> types = new ArrayList<>(stream.schema().types());
        types.add(ColumnType.TIMESTAMP);
        for (int row = 0; row < rowCount; row++) {
            int position = row;
            if (Arrays.stream(skipped).filter(edge -> edge <= position).count() % 2 == 0) {
                offsets[stream.id()]++;
                List<Object> values = new ArrayList<>(Arrays.asList(rows.get(row)));
                values.add(endOfTime);
                ColumnBatch record = NaiveQuery.rowOf(types, values);
                long stamp =
                        stream.schema().watermark() != null && values.get(values.size() - 2) instanceof Long measured
                                ? measured
                                : endOfTime;
                queries.stream()
                        .filter(query -> query.registered.streamId() == stream.id() && query.endsAt > endOfTime)
                        .forEach(query -> query.accept(endOfTime, stamp, record));
            }
        }
    }

    /** Out of order, with ties and NULLs. It draws nothing, so each seed's queries and other values are its own. */
    private Object[] stamped(Object[] values) {
        Object[] row = Arrays.copyOf(values, values.length + 1);
        int spread = Math.floorMod(Arrays.hashCode(values), 13);
        row[values.length] = spread == 0 ? null : (Object) (endOfTime / 100 * 100 - spread * 100L);
        return row;
    }

    private void runLane(Lane lane) {
        List<Folder> folders = List.of(new Folder(random), new Folder(random), new Folder(random));
        Random shadowDice = new Random(log.size());
        List<Folder> shadows = List.of(new Folder(shadowDice), new Folder(shadowDice));
        List<Owner> owners = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Owner(lane, partition))
                .toList();
        Map<Long, List<LoggedRows>> epochs = new TreeMap<>();
        log.forEach(batch -> epochs.computeIfAbsent(lane.epochEnd(batch.acceptedAt()), end -> new ArrayList<>())
                .add(batch));
        epochs.forEach((epochEnd, batches) -> {
            List<List<Bytes>> partials = foldEpoch(lane, epochEnd, batches, folders, random);
            boolean isDealt = epochEnd / lane.epochEnd(0) % 2 == 0;
            List<List<Bytes>> again =
                    isDealt ? foldEpoch(lane, epochEnd, new ArrayList<>(batches), shadows, shadowDice) : List.of();
            for (Owner owner : owners) {
                List<Bytes> own = new ArrayList<>(
                        partials.stream().map(all -> all.get(owner.partition)).toList());
                if (random.nextBoolean()) {
                    List<Bytes> some = own.subList(random.nextInt(own.size()), own.size());
                    Bytes combined = Engine.combine(lane, List.copyOf(some));
                    some.clear();
                    own.add(combined);
                }
                if (isDealt) {
                    // One hand comes from another run of the same batches.
                    own = DealingTest.throughHands(lane, own, 3);
                    List<Bytes> others =
                            again.stream().map(all -> all.get(owner.partition)).toList();
                    int hand = shadowDice.nextInt(3);
                    own.set(hand, DealingTest.throughHands(lane, others, 3).get(hand));
                }
                Collections.shuffle(own, random);
                owner.take(epochEnd, own);
            }
        });
        owners.forEach(owner -> owner.advanceTo(endOfTime));
    }

    private List<List<Bytes>> foldEpoch(
            Lane lane, long epochEnd, List<LoggedRows> batches, List<Folder> folders, Random dice) {
        Collections.shuffle(batches, dice);
        int foldCount = 1 + dice.nextInt(4);
        List<MegaGraph.Fold> folds = new ArrayList<>();
        for (int i = 0; i < foldCount; i++) {
            folds.add(folders.get(i % folders.size()).graph.open(lane, epochEnd));
        }
        for (int i = 0; i < batches.size(); i++) {
            int chosen = dice.nextInt(foldCount);
            Folder folder = folders.get(chosen % folders.size());
            folder.catchUp(batches.get(i).acceptedAt());
            if (dice.nextInt(3) == 0) {
                folder.graph.forgetEndedBy(batches.stream()
                        .skip(i)
                        .mapToLong(LoggedRows::acceptedAt)
                        .min()
                        .orElseThrow());
            }
            folder.graph.fold(batches.get(i), List.of(folds.get(chosen)));
        }
        return folds.stream().map(MegaGraph.Fold::finish).toList();
    }

    private final class Folder {
        final MegaGraph graph = new MergedPlans(PARTITIONS, sweepRules);
        private final Listener listener;

        Folder(Random dice) {
            listener = new Listener(dice);
        }

        void catchUp(long time) {
            listener.catchUp(time, change -> {
                if (change.ends) {
                    graph.end(change.query.registered.id(), change.time);
                } else {
                    graph.add(change.query.registered);
                }
            });
        }
    }

    private final class Owner {
        final int partition;
        private final Lane lane;
        private WindowShard shard;
        private Listener listener = new Listener(random);
        private long restoredAt;
        private long advancedTo;

        Owner(Lane lane, int partition) {
            this.lane = lane;
            this.partition = partition;
            shard = newShard(lane);
        }

        void take(long epochEnd, List<Bytes> partials) {
            long epochStart = lane.epochStart(epochEnd - 1);
            if (random.nextInt(3) == 0) {
                advanceTo(Math.max(advancedTo, epochStart - random.nextInt(300)));
            }
            listener.catchUp(epochEnd, this::tell);
            for (Bytes partial : partials) {
                if (random.nextBoolean()) {
                    shard.prepare(epochEnd);
                }
                shard.merge(epochEnd, partial);
            }
            advanceTo(epochEnd);
        }

        void advanceTo(long time) {
            listener.catchUp(time, this::tell);
            advancedTo = time;
            if (time < shard.nextWindowEnd() && random.nextBoolean()) {
                return;
            }
            Window.collect(shard.advanceTo(time), windows);
            shard.stops().forEach(stop -> stoppedAt.put(stop.queryId(), stop.at()));
            if (random.nextInt(10) == 0 && mayRestoreAt(time)) {
                Bytes checkpoint = shard.checkpoint();
                Map<Long, Long> faults = shard.arithmeticFaults();
                shard = newShard(lane);
                listener = new Listener(random);
                restoredAt = time;
                listener.catchUp(time, this::tell);
                shard.restore(checkpoint);
                assertThat(shard.arithmeticFaults()).isEqualTo(faults);
            }
        }

        /** Not for a while after an upgrade, so that a change of form can also run its course. */
        private boolean mayRestoreAt(long time) {
            return ninthAt == Long.MIN_VALUE || time < ninthAt + 300 || time > ninthAt + 4000;
        }

        private void tell(Change change) {
            RegisteredQuery query = change.query.registered;
            if (query.lane() != lane || query.partition() != partition || change.query.endsAt <= restoredAt) {
                return;
            }
            if (change.ends) {
                shard.end(query.id(), change.time);
            } else {
                shard.add(query);
            }
        }
    }
}

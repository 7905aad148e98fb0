package dev.millrace.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Long runs of windows of many sizes over groups that come and go, against a list of every row. */
class SlidingGroupsTest implements Sliding {
    private static final CellLayout LAYOUT = new CellLayout(List.of(StateKind.COUNT, StateKind.TEXT_MAX));
    private static final int STEPS = 1500;

    private record Reader(long slide, long size) {
        long startOfOpenWindow(long now) {
            return Math.floorDiv(now + slide - 1, slide) * slide - size;
        }
    }

    private record Row(long time, long key, String text) {}

    private final GroupScratch scratch = new GroupScratch(() -> Long.MAX_VALUE);
    private final List<Reader> readers = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private SlidingGroups groups = new SlidingGroups(LAYOUT, this);
    private long now;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("engine.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowHasItsRows(int seed) {
        Random random = new Random(seed);
        for (int i = random.nextInt(4); i >= 0; i--) {
            long slide = List.of(1, 1, 2, 7, 50, 170).get(random.nextInt(6));
            readers.add(new Reader(slide, 1 + random.nextInt(slide < 7 ? (random.nextBoolean() ? 9 : 150) : 900)));
        }
        int keys = 1 << random.nextInt(8);
        int drift = 1 << random.nextInt(10);
        int mostRows = 1 << random.nextInt(5);
        for (now = 1000; now < 1000 + STEPS; ) {
            for (int i = random.nextInt(mostRows + 1); i > 0; i--) {
                add(new Row(
                        now, (now / drift + random.nextInt(keys)) * 0x9E3779B97F4A7C15L, "t" + random.nextInt(1000)));
            }
            now++;
            long neededFrom = neededFrom();
            groups.tidy(now, true, scratch);
            rows.removeIf(row -> row.time < neededFrom);
            readers.stream()
                    .filter(reader -> now % reader.slide == 0)
                    .forEach(reader -> check(now - reader.size, random));
            if (random.nextInt(100) == 0) {
                restart(random.nextInt(4) == 0 ? new KeyRange(Bytes.EMPTY, keyOf(random.nextLong())) : KeyRange.ALL);
            }
        }
    }

    @Override
    public Grids grids() {
        return new Grids(readers.stream()
                .map(reader -> WindowGrid.of(new Cadence(reader.slide, reader.size, Timing.PLAIN)))
                .collect(Collectors.toSet()));
    }

    @Override
    public long queryStartBy(long time) {
        return Long.MIN_VALUE;
    }

    @Override
    public long seed() {
        return 7;
    }

    private long neededFrom() {
        return readers.stream()
                .mapToLong(reader -> reader.startOfOpenWindow(now))
                .min()
                .orElseThrow();
    }

    private void add(Row row) {
        rows.add(row);
        groups.moveTo(grids().at(now), Long.MIN_VALUE, scratch);
        ByteWriter body = new ByteWriter()
                .putBytes(new ByteWriter().putBytes(keyOf(row.key)).view());
        new BodyMerger()
                .merge(
                        new ByteReader(
                                body.putUnsigned(1).putByte(1).putText(row.text).view()),
                        groups);
    }

    private void check(long start, Random random) {
        if (random.nextBoolean()) {
            groups.prepareSince(start, scratch);
        }
        int[] order = groups.sort();
        WindowGroups window = groups.since(start, scratch);
        List<String> found = new ArrayList<>();
        ColumnVector[] key = {new ColumnVector(ColumnType.BIGINT, 1)};
        ColumnVector count = new ColumnVector(ColumnType.BIGINT, 1);
        ColumnVector text = new ColumnVector(ColumnType.VARCHAR, 1);
        for (int place = 0; place < window.size(); place++) {
            int group = order == null ? place : order[place];
            if (window.oneIfHasRows(group) == 1) {
                groups.readKeys(group, key, 0, new byte[Long.BYTES]);
                LAYOUT.finish(0, Aggregate.Kind.COUNT, window.totals(), new int[] {window.cellOf(group)}, 1, count);
                LAYOUT.finish(1, Aggregate.Kind.MAX, window.totals(), new int[] {window.cellOf(group)}, 1, text);
                found.add(key[0].longs[0] + " " + count.longs[0] + " " + text.texts[0]);
            }
        }
        List<String> expected = new ArrayList<>();
        rows.stream()
                .filter(row -> row.time >= start)
                .collect(Collectors.groupingBy(
                        Row::key, TreeMap::new, Collectors.mapping(Row::text, Collectors.toList())))
                .forEach((id, texts) -> expected.add(id + " " + texts.size() + " " + Collections.max(texts)));
        assertThat(found).as("from %d to %d, with %s", start, now, readers).isEqualTo(expected);
        if (start == neededFrom()) {
            groups.keepOnly(window, scratch);
        }
    }

    private void restart(KeyRange range) {
        ByteWriter saved = new ByteWriter();
        SavedGroups.write(groups, saved, scratch);
        groups = new SlidingGroups(LAYOUT, this);
        SavedGroups.read(Bytes.of(saved.toArray()), range, groups, scratch);
        rows.removeIf(row -> !range.contains(keyOf(row.key)));
    }

    private static Bytes keyOf(long number) {
        ByteWriter key = new ByteWriter();
        GroupKeys.putNumber(number, key);
        return key.view();
    }
}

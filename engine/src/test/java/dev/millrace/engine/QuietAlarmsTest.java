package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many alarms that are mostly quiet, whose ticks come as several partials in any order, against a plain model of each. */
class QuietAlarmsTest {
    private static final int SITES = 12;

    private static final class Model {
        final int site;
        final int clearsAbove;
        int level;
        final Set<Long> raised = new HashSet<>();
        final List<String> changes = new ArrayList<>();
        long faults;

        Model(int site, int level, int clearsAbove) {
            this.clearsAbove = clearsAbove;
            this.site = site;
            this.level = level;
        }

        void take(long key, long value) {
            boolean raises = value != 0 && 1000 / value > level;
            faults += (value == 0 ? 1 : 0) + (!raises && raised.contains(key) && value % 100 == 99 ? 1 : 0);
            if (raises ? raised.add(key) : value % 100 != 99 && value > clearsAbove && raised.remove(key)) {
                changes.add(key + (raised.contains(key) ? " raised" : " cleared"));
            }
        }
    }

    private final TestStream stream = TestStream.of(0, "site INT, k INT, v INT");
    private final MegaGraph graph = Engine.newGraph(1);
    private final WindowShard shard = Engine.newShard(Lane.ALERTS);
    private final List<Model> models = new ArrayList<>();
    private long offset;
    private int keyCount;

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 2", "3, 2", "4, 9", "5, 200"})
    void giveTheChangesAndFaultsOfAlarmsThatAreAlwaysWoken(int seed, int keys) {
        keyCount = keys;
        Random random = new Random(seed);
        Map<Long, List<Window>> windows = new HashMap<>();
        for (long time = 1000; time < 1400; time++) {
            List<Bytes> partials = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                partials.add(fold(time, random.nextInt(random.nextInt(20) == 0 ? 2000 : 30), random));
            }
            Collections.shuffle(partials, random);
            for (Bytes partial : partials) {
                shard.merge(time + 1, partial);
                if (random.nextInt(15) == 0) {
                    addAlarm(time + 1, random);
                }
            }
            Window.collect(shard.advanceTo(time + 1), windows);
            if (!models.isEmpty() && random.nextInt(10) == 0) {
                int id = random.nextInt(models.size());
                models.get(id).level = 10 + random.nextInt(100);
                shard.changeRule(id, time + 1, alarmOf(models.get(id), id, 0).encodedPlan());
            }
        }

        for (long id = 0; id < models.size(); id++) {
            Model model = models.get((int) id);
            assertThat(windows.getOrDefault(id, List.of()).stream()
                            .flatMap(window -> window.rows().stream())
                            .map(row -> row.get(0) + " " + row.get(1)))
                    .containsExactlyElementsOf(model.changes);
            assertThat(shard.arithmeticFaults().getOrDefault(id, 0L)).isEqualTo(model.faults);
        }
        assertThat(models.stream().mapToInt(model -> model.changes.size()).sum())
                .isGreaterThan(100);
    }

    private void addAlarm(long startsAt, Random random) {
        Model model = new Model(random.nextInt(SITES), 30 + random.nextInt(100), random.nextBoolean() ? 500 : 970);
        RegisteredQuery alarm = alarmOf(model, models.size(), startsAt);
        models.add(model);
        graph.add(alarm);
        shard.add(alarm);
    }

    private RegisteredQuery alarmOf(Model model, int id, long startsAt) {
        return stream.query(
                id,
                startsAt,
                1,
                "ON s PER k WHERE site = %d RAISE WHEN 1000 / v > %d CLEAR WHEN v + 0 / (v %% 100 - 99) > %d"
                        .formatted(model.site, model.level, model.clearsAbove),
                name -> stream.schema());
    }

    /** It is folded, and taken by the models, before any alarm that starts later is added. */
    private Bytes fold(long time, int count, Random random) {
        List<Object[]> rows = Stream.generate(
                        () -> new Object[] {random.nextLong(SITES), random.nextLong(keyCount), random.nextLong(1000)})
                .limit(1L + count)
                .toList();
        for (Object[] row : rows) {
            models.stream()
                    .filter(model -> model.site == (long) row[0])
                    .forEach(model -> model.take((long) row[1], (long) row[2]));
        }
        MegaGraph.Fold fold = graph.open(Lane.ALERTS, time + 1);
        graph.fold(new LoggedRows(0, stream.schema(), time, offset, stream.encode(rows), new int[0]), List.of(fold));
        offset += rows.size();
        return fold.finish().get(0);
    }
}

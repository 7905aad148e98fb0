package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.PlainAlarm.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Alarms over every kind of input are right, or are refused because they could not be. */
final class GeneratedAlarmsTest {
    private static final int CASES = 30 * Integer.getInteger("fuzz.times", 1);
    private static final long START = 1_800_000_000_000L;
    private static final long UNTIL = START + 100_000;
    private static final int KEYS = 4;

    @TempDir
    Path dir;

    private int changesSeen;

    @ParameterizedTest
    @EnumSource(AlarmInput.Kind.class)
    void eachIsRightOrRefused(AlarmInput.Kind kind) throws IOException {
        List<String> faults = new ArrayList<>();
        for (int seed = 0; seed < CASES; seed++) {
            Random random = new Random(new Random(seed).nextLong() + kind.name().hashCode());
            List<Row> records = records(random, kind == AlarmInput.Kind.DISTINCT);
            AlarmInput input = AlarmInput.draw(kind, records, random);
            PlainAlarm alarm = drawAlarm(input, random);
            String sql = input.before() + "CREATE ALARM a ON " + input.from() + " PER k " + alarm.sql()
                    + " REPORT k AS same";
            for (String fault : faultsOf(run(sql, records, random), input, alarm)) {
                faults.add("seed " + seed + ": " + sql + ": " + fault);
            }
        }
        assertThat(faults.stream().limit(3))
                .as("of %d cases, %d are wrong", CASES, faults.size())
                .isEmpty();
        assertThat(changesSeen).isGreaterThan(CASES);
    }

    private static PlainAlarm drawAlarm(AlarmInput input, Random random) {
        if (input.slideMs().applyAsLong(0) > 0 && random.nextInt(4) == 0) {
            return PlainAlarm.onSilence(random);
        }
        boolean addsUp = input.slideMs().applyAsLong(0) > 0 && input.value().equals("v") && random.nextInt(3) == 0;
        String value = addsUp ? "MIN(v)" : input.value();
        return PlainAlarm.onValue(value, value.startsWith("M") && random.nextBoolean(), random);
    }

    private List<String> faultsOf(CommandsTest.Outcome outcome, AlarmInput input, PlainAlarm alarm) {
        boolean canClear = alarm.clear().whenEmpty()
                || IntStream.range(0, 40)
                        .mapToObj(quarters -> new Row(0, 0, quarters / 4.0))
                        .anyMatch(row -> passes(row, input) && alarm.clear().isMetBy(row));
        boolean needsEveryWindow = alarm.raise().whenEmpty()
                || alarm.clear().whenEmpty()
                || alarm.raise().holdMs() + alarm.clear().holdMs() > 0;
        if (outcome.code() != 0) {
            boolean isDue = (!canClear && outcome.err().contains("could never clear"))
                    || (input.isUneven() && needsEveryWindow && outcome.err().contains("one slide"));
            return isDue ? List.of() : List.of("is refused: " + outcome.err());
        } else if (!canClear) {
            return List.of("is accepted, and can never clear");
        }
        List<String> faults = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            List<String> given = changesIn(outcome.out(), key);
            List<String> right = changesOf(key, input, alarm, true);
            changesSeen += given.size();
            if (!given.equals(right)) {
                faults.add("key " + key + " gives " + given + " for " + right);
            } else if (isKeptRaised(right, changesOf(key, input, alarm, false), alarm)
                    && !outcome.err().contains("stays raised")) {
                faults.add("HAVING keeps key " + key + " raised, and nobody is told");
            }
        }
        return faults.stream().limit(1).toList();
    }

    /** Whether a key that HAVING had let through when it was raised would first have cleared sooner without it. */
    private static boolean isKeptRaised(List<String> changes, List<String> withoutHaving, PlainAlarm alarm) {
        return !alarm.raise().whenEmpty()
                && !alarm.clear().whenEmpty()
                && !changes.isEmpty()
                && withoutHaving.size() > 1
                && alarm.clear().holdMs() == 0
                && changes.get(0).equals(withoutHaving.get(0))
                && !changes.contains(withoutHaving.get(1));
    }

    private static List<String> changesOf(int key, AlarmInput input, PlainAlarm alarm, boolean appliesHaving) {
        List<Row> rows = input.rows().stream()
                .filter(row -> row.key() == key && (!appliesHaving || passes(row, input)))
                .toList();
        long slideMs = input.slideMs().applyAsLong(key);
        return slideMs == 0 ? alarm.onRecords(rows, UNTIL) : alarm.onWindows(rows, slideMs, UNTIL);
    }

    private static boolean passes(Row row, AlarmInput input) {
        return input.having().test(Objects.requireNonNullElse(row.value(), Double.NaN));
    }

    /** Values stay for a while, and some are NULL. Key 0 is dense, 1 has holes, 2 dies, and 3 comes late. */
    private static List<Row> records(Random random, boolean hasRepeats) {
        List<Row> records = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            double value = random.nextInt(10);
            long last = key == 2 ? START + 50_000 : UNTIL + 20_000;
            for (long time = START + (key == 3 ? 30_000 : 0); time < last; ) {
                value = random.nextInt(key == 0 ? 12 : 6) == 0 ? random.nextInt(10) : value;
                Row record = new Row(time, key, random.nextInt(25) == 0 ? null : value);
                records.addAll(hasRepeats && random.nextInt(4) == 0 ? List.of(record, record) : List.of(record));
                int unitMs = random.nextBoolean() ? 100 : 1;
                time += unitMs * (1L + random.nextInt((key == 0 ? 500 : 1500) / unitMs));
                time += key == 1 && random.nextInt(12) == 0 ? 8_000 : 0;
            }
        }
        records.sort(Comparator.comparingLong(Row::time));
        return records;
    }

    private CommandsTest.Outcome run(String sql, List<Row> records, Random random) throws IOException {
        String stream =
                "CREATE STREAM s (ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '%d' SECOND);"
                        .formatted(random.nextInt(3));
        String lines = records.stream()
                .map(row -> row.time() + "," + row.key() + "," + Objects.toString(row.value(), ""))
                .collect(Collectors.joining("\n", "ts,k,v\n", "\n"));
        return CommandsTest.run(
                "run",
                Files.writeString(dir.resolve("a.sql"), stream + sql).toString(),
                Files.writeString(dir.resolve("s.csv"), lines).toString(),
                "-q",
                "a",
                "--as=csv");
    }

    private static List<String> changesIn(String csv, int key) {
        List<String> header = List.of(csv.lines().findFirst().orElse("").split(",", -1));
        int first = header.indexOf("k");
        return csv.lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .filter(fields -> fields[first].equals(String.valueOf(key)))
                .filter(fields -> Instant.parse(fields[first + 2]).toEpochMilli() < UNTIL)
                .map(fields -> fields[first + 1] + " "
                        + Instant.parse(fields[first + 2]).toEpochMilli())
                .toList();
    }
}

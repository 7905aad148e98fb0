package dev.millrace.simulator.doubt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.doubt.Comparison.Life;
import dev.millrace.simulator.doubt.Trial.Time;
import dev.millrace.simulator.doubt.Trial.Trouble;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares {@linkplain Trial trials} with an ideal run, which has every row, no stall, sound counters, and queries that began earlier. For every
 * consumer, each result that differs or is missing has a mark or a notice that covers it. An undisturbed run has none, however its rows are cut into
 * requests. {@code -Ddoubt.first=N} and {@code -Ddoubt.seeds=N} try other seeds.
 */
final class DoubtPropertyTest {
    /** Each trouble but the last, and none. */
    private static final int KINDS = Trouble.values().length;
    /** Seeds go in rounds of each kind on each time. Half of the troubles are followed by another. */
    private static final int ROUND = KINDS * Time.values().length;

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("doubt.first", 0), seed -> seed + 1)
                .limit(Long.getLong("doubt.seeds", ROUND));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatDiffersFromTheIdealRunIsTold(long seed, @TempDir Path dir) throws IOException {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Time time = List.of(Time.values()).get((int) (seed % ROUND / KINDS));
        List<Trouble> troubles = IntStream.of(
                        (int) (seed % KINDS),
                        seed % KINDS == 0 || random.nextBoolean() ? 0 : 1 + random.nextInt(KINDS - 1))
                .filter(kind -> kind > 0)
                .mapToObj(kind -> List.of(Trouble.values()).get(kind - 1))
                .toList();
        check(random, time, troubles, dir);
    }

    static LongStream seedsOfSources() {
        return seeds().limit(Long.getLong("doubt.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seedsOfSources")
    void alsoIfRulesChangeBeforeASourceReportsItsLoss(long seed, @TempDir Path dir) throws IOException {
        check(
                new Random(new SplittableRandom(seed).nextLong()),
                List.of(Time.values()).get((int) (seed % Time.values().length)),
                List.of(Trouble.SOURCE_LOSS, seed % 2 == 0 ? Trouble.REPLACEMENT : Trouble.REUSED_NAMES),
                dir);
    }

    private static void check(Random random, Time time, List<Trouble> troubles, Path dir) throws IOException {
        Trial trial = new Trial(random, time, troubles);
        Map<String, Map<String, Told>> consumers = consume(trial, random, dir);
        if (List.of(Trouble.COUNTER_FALLS, Trouble.LATE_ROWS).containsAll(troubles)) {
            consumers.put("run", run(time, trial.stacks.get(0), trial.log, dir));
        }

        List<String> wrong = new ArrayList<>();
        int results = 0;
        for (List<Life> stack : trial.stacks) {
            Map<String, Told> ideals = run(time == Time.ARRIVAL ? time : Time.DATA, stack, trial.idealRows, dir);
            for (Life life :
                    stack.stream().filter(each -> trial.hasIdeal(each.layer())).toList()) {
                String name = Trial.nameOf(life.layer());
                Told ideal = Objects.requireNonNull(ideals.get(name));
                results += ideal.rowsByEnd.size();
                Map<String, List<String>> faults = new LinkedHashMap<>();
                needless(ideal, trial.start, life)
                        .forEach(fault -> faults.put(fault, new ArrayList<>(List.of("the ideal run"))));
                consumers.forEach((consumer, all) -> {
                    Told told = Objects.requireNonNull(all.get(name));
                    Stream.concat(
                                    new Comparison(life, told, ideal)
                                            .untold().stream().limit(1),
                                    troubles.isEmpty() ? needless(told, trial.start, life) : Stream.of())
                            .forEach(fault -> faults.computeIfAbsent(fault, unseen -> new ArrayList<>())
                                    .add(consumer));
                });
                faults.forEach((fault, some) -> wrong.add(name + " " + fault + " for " + some));
            }
        }
        String stacks = trial.stacks.stream()
                .map(stack -> sqlOf(time, stack))
                .distinct()
                .collect(Collectors.joining());
        assertThat(String.join("\n", wrong))
                .as("%s on %s from %d:%n%s", troubles, time, trial.start, stacks)
                .isEmpty();
        assertThat(results).isGreaterThan(50);
    }

    private static Map<String, Map<String, Told>> consume(Trial trial, Random random, Path dir) {
        List<String> names = trial.names();
        long later = trial.start + random.nextInt(50_000);
        List<Integer> cuts = random.ints(2, 1, 150).boxed().toList();
        Map<String, Map<String, Told>> all = new LinkedHashMap<>();
        Map<String, Told> posted = new TreeMap<>();
        names.forEach(name ->
                posted.putAll(Told.ofLines(List.of(name), 0, trial.posted.getOrDefault(name, List.of()).stream())));
        all.put("a sink", posted);
        try (Front front = new Front(trial.world, trial.node())) {
            all.put("HTTP", front.follow(List.of(), url -> Consumers.http(url, names, 0)));
            all.put("HTTP after " + later, front.follow(List.of(), url -> Consumers.http(url, names, later)));
            all.put("Java", front.follow(cuts, url -> Consumers.javaClient(url, names)));
            all.put("tail", front.follow(cuts, url -> Consumers.tail(url, names, cuts.get(0), dir)));
            all.put("SELECT", front.serve(url -> Consumers.select(url, names, 0)));
            all.put("SELECT after " + later, front.serve(url -> Consumers.select(url, names, later)));
        }
        return all;
    }

    private static Map<String, Told> run(Time time, List<Life> stack, CharSequence rows, Path dir) throws IOException {
        List<String> names =
                stack.stream().map(life -> Trial.nameOf(life.layer())).toList();
        return stack.isEmpty()
                ? Map.of()
                : Consumers.run(time.streamSql() + sqlOf(time, stack), names, rows.toString(), dir);
    }

    private static String sqlOf(Time time, List<Life> stack) {
        return time.sqlOf(stack.stream().map(Life::layer).toList());
    }

    private static Stream<String> needless(Told told, long after, Life life) {
        return Stream.concat(told.marks.stream(), told.notices.stream())
                .filter(span -> span.from() > after && span.from() < life.through())
                .limit(1)
                .map(span -> "warns needlessly of " + span);
    }
}

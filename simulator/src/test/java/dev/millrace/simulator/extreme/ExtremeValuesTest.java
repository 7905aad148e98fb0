package dev.millrace.simulator.extreme;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Instants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No statement, row, cursor or retry ends a node, hangs it, or meets a bug. {@code -Dextreme.from} and {@code -Dextreme.seeds} try others. */
final class ExtremeValuesTest {
    private static final int STEPS = 250;
    private static final long[] FAR_TIMES = {
        Long.MIN_VALUE,
        Long.MIN_VALUE + 1,
        Instants.FIRST,
        -1,
        0,
        1,
        Instants.LAST,
        1L << 62,
        Long.MAX_VALUE - 1,
        Long.MAX_VALUE
    };
    private static final long[] NEAR_OFFSETS_MS = {0, 0, 0, 0, -100, -300, -3_000, 900, 50_000, -86_400_000, 86_400_000
    };

    private final List<String> statements = new ArrayList<>();
    private Random random;
    private WildSql sql;
    private World world;
    private Fleet fleet;
    private long requests;
    private int applied;

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("extreme.from", 1), seed -> seed + 1)
                .limit(Long.getLong("extreme.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void everyNodeGoesOnAndStartsAgain(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        sql = new WildSql(random);
        world = new World(seed);
        fleet = new Fleet(world, Shape.ofNodes(3), line -> {});
        awaitReady();
        while (answerTo(anyNode().sql(sql.draw("streams"), null)).isEmpty()) {
            world.runFor(1);
        }

        for (int step = 0; step < STEPS; step++) {
            sendStatement();
            Stream.of("plain", "clocked", "stamped").forEach(this::sendRows);
            askAsASource();
            read();
            world.runFor(random.nextInt(random.nextInt(30) == 0 ? 3_000 : 60));
        }
        fleet.hosts().forEach(host -> host.machine().kill());
        world.runFor(1_000);
        awaitReady();
        world.runFor(3_000);

        assertThat(applied).as("statements that were applied").isGreaterThan(STEPS / 10);
        assertThat(answerTo(anyNode().status())).isPresent();
    }

    /** One in five is a late retry. */
    private void sendStatement() {
        statements.add(sql.draw("statement"));
        int number = Math.max(0, statements.size() - 1 - (random.nextInt(5) == 0 ? random.nextInt(60) : 0));
        answerTo(anyNode().sql(statements.get(number), new ProducerNumber("sql", number)))
                .ifPresent(results -> applied++);
    }

    private void sendRows(String stream) {
        String rows = Stream.generate(() -> "{\"ts\": " + anyTime() + ", " + sql.draw("fields") + "}\n")
                .limit(1 + random.nextInt(4))
                .collect(Collectors.joining());
        Condition stated = switch (random.nextInt(20)) {
            case 0, 1 -> new Condition.Stated(new SentThrough(Math.max(0, anyTime())), null, true);
            case 2 -> new Condition.After(Math.max(0, requests - 1 - random.nextInt(100)), null, null);
            case 3 -> new Condition.Move(sql.draw("name"), random.nextBoolean() ? "" : "end", "end");
            default -> null;
        };
        ProducerNumber number = random.nextInt(20) > 0
                ? new ProducerNumber(stream, requests++, stated)
                : new ProducerNumber("far", Long.MAX_VALUE - random.nextInt(100), stated);
        answerTo(anyNode().ingest(stream, RecordFormat.NDJSON, Bytes.of(rows.getBytes(UTF_8)), number));
    }

    private void askAsASource() {
        Condition request = switch (random.nextInt(10)) {
            case 0 -> new Condition.Lost(Math.max(0, anyTime()));
            case 1 -> new Condition.Ask(sql.draw("name"));
            case 2 -> new Condition.AskNext(sql.draw("any"));
            default -> null;
        };
        if (request != null) {
            String stream = random.nextInt(4) == 0 ? "t" : sql.draw(random.nextBoolean() ? "stream" : "source");
            answerTo(anyNode()
                    .ingest(stream, RecordFormat.BINARY, Bytes.EMPTY, new ProducerNumber("position", 0, request)));
        }
    }

    private void read() {
        boolean raised = random.nextInt(8) == 0;
        Cursor cursor = new Cursor(
                sql.draw("any"),
                raised ? null : anyPosition(),
                raised,
                random.nextInt(8) == 0,
                anyPosition(),
                anyPosition());
        answerTo(anyNode().subscribe(List.of(cursor), (lines, sent) -> sent.run()))
                .ifPresent(subscription -> {
                    subscription.start();
                    world.after(random.nextInt(10_000), subscription::cancel);
                });
        switch (random.nextInt(10)) {
            case 0 -> answerTo(anyNode().raised(List.of()));
            case 1 -> answerTo(anyNode().status());
            case 2 -> answerTo(anyNode().keptResults(new Name(sql.draw("any"), false)));
            case 3 ->
                answerTo(anyNode().stream(sql.draw("stream")))
                        .ifPresent(stream -> answerTo(anyNode().read(stream, anyTime())));
            case 4 ->
                answerTo(anyNode().stream(random.nextBoolean() ? "clocked" : "stamped"))
                        .ifPresent(stream -> {
                            answerTo(anyNode().holds(stream));
                            answerTo(anyNode().onTime(stream));
                        });
            case 5 -> answerTo(anyNode().raised(List.of(sql.draw("any"))));
            case 6 -> answerTo(anyNode().table("t"));
            case 7 -> answerTo(anyNode().overview());
            default -> {}
        }
    }

    private Long anyPosition() {
        return random.nextInt(3) == 0 ? null : Long.valueOf(Math.max(0, anyTime()));
    }

    private long anyTime() {
        return random.nextInt(4) == 0
                ? FAR_TIMES[random.nextInt(FAR_TIMES.length)]
                : world.wallMs() + NEAR_OFFSETS_MS[random.nextInt(NEAR_OFFSETS_MS.length)];
    }

    private NodeApi anyNode() {
        return fleet.hosts().get(random.nextInt(3)).node();
    }

    private void awaitReady() {
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(fleet).whenReady(() -> ready.complete(true));
        answerTo(ready);
    }

    /** Empty if it is refused. */
    private <T> Optional<T> answerTo(CompletableFuture<T> reply) {
        assertThat(world.runUntil(reply::isDone, 60_000))
                .as("an answer, in %s", world)
                .isTrue();
        return reply.handle((value, failure) -> {
                    if (failure != null) {
                        assertThat(failure)
                                .as("%s", world)
                                .isInstanceOfSatisfying(
                                        MillraceException.class,
                                        refusal -> assertThat(refusal.code()).isNotEqualTo(ErrorCode.INTERNAL));
                    }
                    return Optional.ofNullable(value);
                })
                .join();
    }
}

package dev.millrace.simulator.measured;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.server.postgres.read.Context;
import dev.millrace.server.postgres.read.Interruption;
import dev.millrace.server.postgres.read.MemoryBudget;
import dev.millrace.server.postgres.read.SelectOnce;
import dev.millrace.server.runtime.ReplyBudget;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A SELECT with bounds, under a name whose queries have lost their results at different times. */
final class SelectAcrossLivesTest {
    private static final String STREAM =
            "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s') WITH (max_ahead = '1 second');";
    private static final String QUERY = " QUERY q WITH (retention = '%s') AS %s;";
    private static final String MEASURED =
            "SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end";

    private final Desk desk = new Desk(STREAM);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | SELECT kw FROM s
            true  | SELECT kw FROM s
            false | SELECT SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end
            false | SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end
            """)
    void aBoundBeforeADroppedQuerysDeletedResultIsRefused(boolean forgotten, String select) {
        desk.sql("CREATE" + QUERY.formatted("20 seconds", select));
        desk.world.runFor(3_000);
        long before = desk.now();
        send(100);
        long between = desk.now() - 1_000;
        desk.sql("DROP QUERY q; CREATE" + QUERY.formatted("1 hour", select));
        desk.world.runFor(3_000);
        send(1);
        assertThat(select("WHERE window_end > " + before)).containsExactly(100L, 1L);
        desk.world.runFor(90_000);
        if (forgotten) {
            crowdOutExpiredQueries();
        }

        for (String rest : List.of(
                "> 0",
                "> " + before,
                "> " + before + " ORDER BY window_end DESC",
                "BETWEEN " + before + " AND " + between)) {
            assertThatThrownBy(() -> select("WHERE window_end " + rest))
                    .isInstanceOfSatisfying(
                            MillraceException.class,
                            error -> assertThat(error.code()).isEqualTo(ErrorCode.PAST_RETENTION));
        }
        assertThat(select("WHERE window_end > " + between)).containsExactly(1L);
        assertThat(select("WHERE window_end <= " + desk.now())).containsExactly(1L);
        assertThat(select("")).containsExactly(1L);
    }

    @Test
    void aDroppedQueryThatGaveNothingRefusesNoBound() {
        desk.sql("CREATE" + QUERY.formatted("2 seconds", MEASURED));
        desk.world.runFor(3_000);
        desk.sql("DROP QUERY q; CREATE" + QUERY.formatted("1 hour", MEASURED));
        desk.world.runFor(3_000);
        send(1);
        desk.world.runFor(90_000);

        assertThat(select("WHERE window_end > 0")).containsExactly(1L);
    }

    @Test
    void keptWindowsOnMeasuredTimeAreGivenThoughTheNextQueryHasLostSome() {
        desk.sql("CREATE" + QUERY.formatted("1 hour", MEASURED));
        desk.world.runFor(3_000);
        long before = desk.now();
        send(100);
        String bounds = "WHERE window_end BETWEEN " + before + " AND " + (before + 2_000);
        send(10);
        desk.sql("DROP QUERY q; CREATE" + QUERY.formatted("2 seconds", MEASURED));
        desk.world.runFor(3_000);
        send(1);
        desk.world.runFor(60_000);

        assertThat(select(bounds)).containsExactly(100L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP QUERY q; CREATE | false | came late
            CREATE OR REPLACE    | false | came late
            CREATE OR REPLACE    | true  | lost
            """)
    void theyComeWithTheirNoticesOrWordThatThoseAreGone(String change, boolean isToldByTheNext, String words) {
        desk.sql("CREATE" + QUERY.formatted("1 hour", MEASURED));
        desk.world.runFor(3_000);
        long before = desk.now();
        send(100);
        if (!isToldByTheNext) {
            desk.send(before);
        }
        desk.sql(change + QUERY.formatted("2 seconds", MEASURED));
        desk.world.runFor(5_000);
        if (isToldByTheNext) {
            desk.send(before);
        }
        send(1);
        desk.world.runFor(60_000);

        assertThat(answer("WHERE window_end BETWEEN " + before + " AND " + (before + 2_000)))
                .satisfies(answer -> {
                    assertThat(Objects.requireNonNull(answer.listing()).rows()).containsExactly(List.of(100L));
                    assertThat(answer.notice()).contains(words);
                });
    }

    private void send(int kw) {
        desk.send(null, "{\"ts\":%d,\"kw\":%d}".formatted(desk.now(), kw));
        desk.world.runFor(4_000);
    }

    private void crowdOutExpiredQueries() {
        for (String each : List.of(
                "CREATE QUERY other%d WITH (retention = '1 second') AS SELECT kw FROM s;", "DROP QUERY other%d;")) {
            desk.sql(IntStream.range(0, 1_100).mapToObj(each::formatted).collect(Collectors.joining()));
        }
        assertThat(desk.world.runUntil(() -> desk.view(0).catalog().queries().size() == 1, 60_000))
                .isTrue();
    }

    private List<Long> select(String rest) {
        return Objects.requireNonNull(answer(rest).listing()).rows().stream()
                .map(row -> (Long) Objects.requireNonNull(row.get(0)))
                .toList();
    }

    private StatementResult answer(String rest) {
        MemoryAccount account = new MemoryAccount(1 << 30);
        return SelectOnce.answer(
                "SELECT kw FROM q " + rest,
                new Context(
                        session(),
                        new MemoryBudget(account.share(MemoryUse.SESSIONS), () -> {}),
                        new ReplyBudget(account).newReader(() -> {}),
                        new Interruption(),
                        notice -> {}));
    }

    /** A SELECT blocks its thread, so the world runs inside each call that it makes. */
    private Session session() {
        Class<?>[] parts = {Session.class};
        return (Session) Proxy.newProxyInstance(getClass().getClassLoader(), parts, (proxy, method, arguments) -> {
            try {
                Object reply = desk.await((CompletableFuture<?>) method.invoke(desk.nextNode(), arguments));
                return completedFuture(reply instanceof Subscription open ? driven(open) : reply);
            } catch (CompletionException refusal) {
                return failedFuture(Objects.requireNonNull(refusal.getCause()));
            }
        });
    }

    private Subscription driven(Subscription open) {
        return new Subscription() {
            @Override
            public void start() {
                open.start();
                askForProgress();
            }

            @Override
            public void askForProgress() {
                open.askForProgress();
                desk.world.runFor(200);
            }

            @Override
            public void cancel() {
                open.cancel();
            }
        };
    }
}

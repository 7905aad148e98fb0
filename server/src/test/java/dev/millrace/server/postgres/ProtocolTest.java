package dev.millrace.server.postgres;

import static dev.millrace.server.postgres.WireClient.STARTUP;
import static dev.millrace.server.postgres.WireClient.SYNC;
import static dev.millrace.server.postgres.WireClient.bind;
import static dev.millrace.server.postgres.WireClient.message;
import static dev.millrace.server.postgres.WireClient.parse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Codec;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The protocol's corners, on a node with one query whose results the test delivers by hand. */
@Timeout(60)
class ProtocolTest {
    private static final long NOW = 1000;
    private static final QueryPlan PLAN =
            new QueryPlan.Alert(Literals.TRUE, List.of(new Expr.Input(0, ColumnType.INT)));
    private static final QueryInfo QUERY = queryOf("q", PLAN, "k");
    private static final QueryInfo ALARM = queryOf(
            "a", new QueryPlan.Alarm(PLAN, new AlarmRule.OnSilence(1, null, 1000, null)), "k", "alarm", "at", "since");

    private record Feed(long after, Subscriber subscriber, CountDownLatch cancelled) implements Subscription {
        @Override
        public void start() {}

        @Override
        public void cancel() {
            cancelled.countDown();
        }

        void deliver(ResultLine... lines) {
            subscriber.deliver(List.of(lines), () -> {});
        }
    }

    private final BlockingQueue<Feed> feeds = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> requests = new LinkedBlockingQueue<>();
    private final EventLoopGroup loops = Sockets.newLoops("test", 1);
    private InetSocketAddress address;
    private WireClient client;
    private volatile RaisedNow raised = RaisedNow.NONE;

    @BeforeEach
    void start() throws IOException {
        PostgresServer server =
                new PostgresServer(fakeNode(), null, new MemoryAccount((100 << 20) / 3 + 1), (channel, caller) -> {});
        Channel listener =
                Sockets.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), loops, server::accept);
        Sockets.startAccepting(listener);
        address = (InetSocketAddress) listener.localAddress();
        client = new WireClient(address);
        assertThat(client.send(STARTUP).replies()).isEqualTo("R ZI");
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void anAnswerEndsOnlyWhenItIsProvedWhole() throws Exception {
        client.query("SELECT k FROM q WHERE window_end > 400");
        Feed feed = feeds.take();
        assertThat(feed.after()).isEqualTo(400);
        feed.deliver(window(500, 2), new ResultLine.Progress(NOW - 1));
        feed.deliver(window(NOW, 1), window(NOW + 1, 5));
        assertThat(client.replies()).isEqualTo("T D D D C ZI");
        feed.cancelled().await();

        client.query("SELECT k FROM q");
        feeds.take()
                .deliver(
                        window(500, 1), new ResultLine.Failed(new MillraceException(ErrorCode.UNAVAILABLE, "cut off")));
        assertThat(client.replies()).endsWith("57P03 ZI").doesNotContain("C");
        client.query("SELECT k FROM q");
        feeds.take().deliver(new ResultLine.Stopped(QUERY, "too many rows"));
        assertThat(client.replies()).isEqualTo("T 54000 ZI");
        client.query("SELECT k FROM q WHERE window_end > 1");
        feeds.take().deliver(new ResultLine.Failed(new MillraceException(ErrorCode.PAST_RETENTION, "deleted")));
        assertThat(client.replies()).isEqualTo("T 72000 ZI");
    }

    @Test
    void aStoppedReaderIsNotTakenForAQuietOne() throws Exception {
        assertThat(client.query("SELECT COUNT(*) FROM stopped WHERE window_end > " + 2 * NOW)
                        .replies())
                .endsWith("54000 ZI");
    }

    /** This cluster's time is in 1970. */
    @Test
    void nowIsTheClustersTimeWithNoFromToo() throws Exception {
        assertThat(client.query("SELECT 1 WHERE now() < TIMESTAMP '1971-01-01 00:00:00'")
                        .replies())
                .isEqualTo("T D C ZI");
    }

    @Test
    void aLossInTheRangeGivesOneNotice() throws Exception {
        client.query("SELECT k FROM q");
        feeds.take()
                .deliver(
                        new ResultLine.Lost(QUERY, 400, 500),
                        new ResultLine.Lost(QUERY, 500, 600),
                        window(700, 1),
                        new ResultLine.Progress(NOW));
        assertThat(client.replies()).isEqualTo("T N D C ZI");
    }

    @Test
    void anAlarmThatMayLackKeysGivesANoticeThoughNoneIsRaised() throws Exception {
        String select = "SELECT k FROM raised(a)";
        assertThat(client.query(select).replies()).isEqualTo("T C ZI");
        raised = RaisedNow.NONE.holdingBack(1);
        assertThat(client.query(select).replies()).isEqualTo("T N C ZI");
        raised = RaisedNow.NONE.withGap();
        assertThat(client.query(select).replies()).isEqualTo("T N C ZI");
    }

    @Test
    void resultsThatStandStillGiveAnErrorAndNotAStaleAnswer() throws Exception {
        client.query("SELECT k FROM q");
        feeds.take().deliver(window(500, 1), new ResultLine.Progress(NOW - 1));
        assertThat(client.replies()).isEqualTo("T D 57P03 ZI");
    }

    /** This node answers a listing with no result at all. */
    @Test
    void aBugFailsItsStatementAndTheSessionGoesOn() throws Exception {
        assertThat(client.query("SHOW QUERIES").replies()).isEqualTo("XX000 ZI");
        assertThat(client.query("SELECT 1").replies()).isEqualTo("T D C ZI");
    }

    @Test
    void onlyTheRightKeyCancelsAndTheSessionGoesOn() throws Exception {
        byte[] wrong = client.cancelRequest();
        wrong[wrong.length - 1]++;
        client.query("SELECT k FROM q");
        Feed feed = feeds.take();
        assertThat(once(wrong)).isEqualTo("closed");
        feed.deliver(new ResultLine.Progress(NOW));
        assertThat(client.replies()).isEqualTo("T C ZI");

        client.query("SELECT k FROM q");
        feed = feeds.take();
        assertThat(once(client.cancelRequest())).isEqualTo("closed");
        assertThat(client.replies()).isEqualTo("T 57014 ZI");
        feed.cancelled().await();

        assertThat(once(client.cancelRequest())).isEqualTo("closed");
        assertThat(client.query("SELECT 1; SET statement_timeout = '50ms'").replies())
                .isEqualTo("T D C C ZI");
        assertThat(client.query("SELECT k FROM q").replies()).endsWith("57014 ZI");
    }

    @Test
    void aClientThatLeavesEndsItsSubscriptionAndAppliesNothing() throws Exception {
        assertThat(client.send(message('Q', "BEGIN"), parse("", "SELECT k FROM q"), bind("p", ""))
                        .replies())
                .isEqualTo("C ZT");
        client.send(parse("", "DROP QUERY q"), bind("", ""), message('E', "", 0), message('E', "p", 0));
        Feed feed = feeds.take();
        client.close();
        feed.cancelled().await();
        assertThat(requests).isEmpty();
    }

    @Test
    void aSortPastTheBudgetIsRefusedAndOneWithALimitIsNot() throws Exception {
        for (int round = 0; round < 3; round++) {
            client.query("SELECT k FROM q ORDER BY k DESC");
            feeds.take().deliver(window(NOW, 100_000));
            assertThat(client.replies()).isEqualTo("T 53200 ZI");
            client.query("SELECT k FROM q ORDER BY k DESC LIMIT 2");
            feeds.take().deliver(window(NOW, 100_000));
            assertThat(client.replies()).isEqualTo("T D D C ZI");
        }
    }

    @Test
    void afterAnErrorEverythingIsSkippedUntilSync() throws Exception {
        byte[] run = message('E', "", 0);
        client.send(
                parse("", "DROP QUERY q"), bind("", ""), run, bind("", "missing"), run, message('Q', "SELECT 1"), SYNC);
        assertThat(client.replies()).isEqualTo("1 2 C 26000 ZI");
        assertThat(requests).isEmpty();
        client.send(parse("a", "DROP QUERY a"), bind("", "a"), run, parse("", "DROP QUERY b"), bind("", ""), run, SYNC);
        assertThat(client.replies()).isEqualTo("1 2 C 1 2 C ZI");
        assertThat(requests).containsExactly("DROP QUERY a;\nDROP QUERY b;\n");
        assertThat(client.send(parse("a", ""), SYNC).replies()).isEqualTo("42P05 ZI");
        assertThat(client.send(parse("", "SELECT 1; SELECT 2"), SYNC).replies()).isEqualTo("42601 ZI");
        assertThat(client.send(message('Q', new byte[] {-1, 0})).replies()).isEqualTo("22021 ZI");
        assertThat(client.query(" ; -- nothing").replies()).isEqualTo("I ZI");
    }

    @Test
    void aPortalGoesOnAcrossSyncsOnlyInATransaction() throws Exception {
        assertThat(client.query("BEGIN").replies()).isEqualTo("C ZT");
        client.send(parse("", "SELECT k FROM q"), bind("p", ""), message('D', 'P', "p"), message('E', "p", 2), SYNC);
        feeds.take().deliver(window(NOW, 3));
        assertThat(client.replies()).isEqualTo("1 2 T D D s ZT");
        assertThat(client.send(message('E', "p", 2), SYNC).replies()).isEqualTo("D C ZT");
        assertThat(client.query("COMMIT").replies()).isEqualTo("C ZI");
        assertThat(client.send(message('E', "p", 2), SYNC).replies()).isEqualTo("34000 ZI");
    }

    @Test
    void aLongPipelineIsAnsweredInFull() throws Exception {
        byte[][] messages =
                Collections.nCopies(5000, message('C', 'S', "x".repeat(40))).toArray(byte[][]::new);
        assertThat(client.send(messages).send(SYNC).replies()).isEqualTo("3 ".repeat(5000) + "ZI");
    }

    @Test
    void theOpeningIsNegotiatedOrRefused() throws Exception {
        byte[] tlsRequest = message('\0', 80877103);
        try (WireClient newer = new WireClient(address)) {
            assertThat(newer.send(message('\0', 80877104)).readByte()).isEqualTo('N');
            assertThat(newer.send(tlsRequest).readByte()).isEqualTo('N');
            assertThat(newer.send(message('\0', 3 << 16 | 2, "_pq_.x", "y", "")).replies())
                    .isEqualTo("v R ZI");
        }
        assertThat(once(tlsRequest, STARTUP)).isEqualTo("08P01 closed");
        assertThat(once(message('\0', 2 << 16))).isEqualTo("0A000 closed");
        assertThat(once(message('\0', 3 << 16, "client_encoding", "LATIN1", "")))
                .isEqualTo("0A000 closed");
        byte[] webRtcAllocation = {0, 3, 0, 8, 0x21, 0x12, (byte) 0xA4, 0x42};
        assertThat(once(webRtcAllocation, STARTUP, message('Q', "DROP QUERY q")))
                .isEqualTo("54000 closed");
        assertThat(client.send(new byte[] {'Q', 0, 0x10, 0, 1}).replies()).isEqualTo("54000 closed");
        assertThat(requests).isEmpty();
    }

    @Test
    void sessionsAreLimited() throws Exception {
        List<WireClient> others = new ArrayList<>();
        for (int count = 1; count < 8; count++) {
            others.add(new WireClient(address));
            assertThat(others.get(count - 1).send(STARTUP).replies()).isEqualTo("R ZI");
        }
        assertThat(once(STARTUP)).isEqualTo("53300 closed");
        assertThat(client.send(message('X')).replies()).isEqualTo("closed");
        assertThat(once(STARTUP)).isEqualTo("R ZI");
        for (WireClient other : others) {
            other.close();
        }
    }

    private String once(byte[]... messages) throws IOException {
        try (WireClient other = new WireClient(address)) {
            return other.send(messages).replies();
        }
    }

    private static ResultLine window(long end, int rows) {
        ByteWriter values = new ByteWriter();
        IntStream.range(0, rows)
                .forEach(k -> values.putByte(ResultValues.INTEGER).putSigned(k));
        return new ResultLine.Window(QUERY, end, rows, values.view());
    }

    private static QueryInfo queryOf(String name, QueryPlan plan, String... columns) {
        byte[] encoded = Codec.of(QueryPlan.class).encode(plan).toArray();
        return new QueryInfo(
                Name.unquoted(name),
                new RegisteredQuery(1, 0, Lane.ALERTS, 0, 0, encoded),
                List.of(columns),
                1,
                NOW,
                QueryInfo.NOT_DROPPED);
    }

    private Gate fakeNode() {
        Class<?>[] parts = {Gate.class, Session.class};
        return (Gate) Proxy.newProxyInstance(
                getClass().getClassLoader(), parts, (node, method, arguments) -> switch (method.getName()) {
                    case "admit" -> completedFuture(node);
                    case "caller" -> Caller.ANYONE;
                    case "time" -> completedFuture(NOW);
                    case "keptResults" ->
                        completedFuture(new KeptResults(
                                List.of(arguments[0].equals(ALARM.name()) ? ALARM : QUERY),
                                0,
                                0,
                                0,
                                NOW,
                                NOW,
                                KeptResults.LeftOut.NONE,
                                0,
                                arguments[0].equals(Name.unquoted("stopped"))
                                        ? new ResultLine.Stopped(QUERY, "too many rows")
                                        : null));
                    case "raised" -> completedFuture(List.of(new ResultLine.Raised(ALARM, NOW, raised)));
                    case "subscribe" -> {
                        Cursor cursor = (Cursor) ((List<?>) arguments[0]).get(0);
                        Feed feed = new Feed(cursor.after(), (Subscriber) arguments[1], new CountDownLatch(1));
                        feeds.add(feed);
                        yield completedFuture(feed);
                    }
                    case "sql" -> {
                        requests.add((String) arguments[0]);
                        yield completedFuture(List.of());
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}

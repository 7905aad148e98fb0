package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What clients that read slowly, or not at all, can cost a node. */
class ReadersTest extends HttpFixture {
    private static final QueryInfo QUERY = new QueryInfo(
            Name.unquoted("q"),
            new RegisteredQuery(1, 1, Lane.ALERTS, 0, 0, new byte[0]),
            List.of("n", "s"),
            1,
            1000,
            900);

    /** Every kind of character, and a pair of surrogates at each place where a piece could end. */
    private static final String LONG = "\u0001\"é\uD83D\uDE00\\x".repeat(300_000);

    private static final String LONG_JSON = "\"" + "\\u0001\\\"é\uD83D\uDE00\\\\x".repeat(300_000) + "\"";

    private final MemoryAccount memory = new MemoryAccount(100 << 20);
    private final MemoryAccount.Share replies = memory.share(MemoryUse.REPLIES);

    @Test
    void aLongRowThatIsNotReadHoldsOnlyAChunk() throws Exception {
        serve(HttpLimits.within(memory));
        client.request("POST /v1/subscribe", json("{'queries':[{'name':'q'}]}")).read();
        FakeNode.Feed feed = node.feeds.take();
        feed.started().await();
        Bytes rows = rowsOf(LONG, "short").values();
        feed.subscriber()
                .deliver(List.of(new ResultLine.Window(QUERY, 1, 2, false, 2, Bytes.EMPTY, rows.length())), () -> {});
        for (int at = 0; at < rows.length(); at += 100_003) {
            Bytes piece = rows.slice(at, Math.min(100_003, rows.length() - at));
            feed.subscriber().deliver(List.of(new ResultLine.MoreRows(piece)), () -> {});
        }
        await(() -> replies.usedBytes() > 0);
        assertThat(replies.usedBytes()).isLessThan(2 * LineStream.CHUNK_BYTES);

        feed.subscriber().deliver(List.of(new ResultLine.Failed(Requests.bad("the end"))), () -> {});
        assertSame(
                client.readChunks().get(0), json("'rows':[{'n':0,'s':") + LONG_JSON + json("},{'n':1,'s':'short'}]}"));
    }

    @Test
    void longValuesOfTablesLogsAndListingsComeWhole() throws IOException {
        node.table = tableOf(LONG, () -> true);
        client.sendHead("GET /v1/tables/t/rows").read();
        assertSame(client.readChunks().get(0), json("{'k':0,'s':") + LONG_JSON + "}");

        RowsWriter writer = new RowsWriter(FakeNode.SCHEMA.types());
        writer.putText(1, LONG);
        writer.endRow();
        LoggedRows batch =
                new LoggedRows(1, FakeNode.SCHEMA, 77, 0, writer.finish().bytes(), new int[0]);
        node.pages.put(0L, new LogPage(List.of(batch), 1, 1));
        client.sendHead("GET /v1/streams/s/records").read();
        assertSame(client.readChunks().get(0), LONG_JSON + json(",'_offset':0,'accepted_at':77}"));

        node.results = List.of(StatementResult.of(rowsOf("a", LONG)).withNotice("mind"), StatementResult.of(rowsOf()));
        assertThat(client.request("POST /v1/sql", "SHOW").read().headers())
                .containsEntry("content-type", "application/json");
        assertSame(
                client.readChunks().get(0) + "\n",
                new String(Json.toBytes(SqlReply.of(node.results)), StandardCharsets.UTF_8));
    }

    @Test
    void anUnreadListIsInTheAccountAndMakesWay() throws Exception {
        serve(HttpLimits.within(memory));
        Bytes rows = rowsOf(LONG, LONG, LONG).values();
        node.raised = List.of(new ResultLine.Raised(QUERY, 5, new RaisedNow(3, rows)));
        assertThat(client.sendHead("GET /v1/alarms").read().status()).isEqualTo(200);
        await(() -> replies.usedBytes() >= rows.length());
        assertThat(connect().sendHead("GET /v1/ready").read().status()).isEqualTo(200);

        await(() -> replies.usedBytes() == 0);
        assertThat(client.readChunks()).last().asString().endsWith("(cut)");
    }

    @Test
    void aStalledReaderCannotKeepATableThatIsGone() throws Exception {
        serve(HttpLimits.within(memory));
        AtomicBoolean isKept = new AtomicBoolean(true);
        node.table = tableOf(LONG.repeat(3), isKept::get);
        client.sendHead("GET /v1/tables/t/rows").read();
        await(() -> replies.usedBytes() > 0);
        assertThat(replies.isFull()).isFalse();

        isKept.set(false);
        await(() -> replies.usedBytes() == 0);
        assertThat(client.readChunks()).last().asString().endsWith("(cut)");
    }

    @Test
    void pipelinedRequestsAreNotRunWhileRepliesGoUnread() throws Exception {
        serve(HttpLimits.within(memory));
        node.results = List.of(StatementResult.of(rowsOf("x".repeat(30_000))));
        int requests = 2000;
        client.send("POST /v1/sql HTTP/1.1\r\nContent-Length: 1\r\n\r\nx".repeat(requests));
        await(() -> replies.usedBytes() > 30_000);
        assertThat(connect().sendHead("GET /v1/ready").read().status()).isEqualTo(200);
        assertThat(node.calls.size()).isLessThan(requests / 2);
        for (int count = 0; count < requests; count++) {
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    @Test
    void noMoreThanTheLimitOfRequestsIsDecoded() throws Exception {
        client.send((INGEST + " HTTP/1.1\r\n" + CSV + "\r\n\r\n").repeat(2000));
        await(() -> node.ingests.size() >= HttpLimits.PIPELINED_REQUESTS);
        assertThat(connect().sendHead("GET /v1/ready").read().status()).isEqualTo(200);
        assertThat(node.ingests).hasSize(HttpLimits.PIPELINED_REQUESTS);
    }

    @Test
    void aBodyIsNotTakenWhileItsTokenIsLookedUp() throws Exception {
        serve(HttpLimits.within(memory));
        node.admission = new CompletableFuture<>();
        client.sendHead("POST /v1/sql", "Content-Length: 30000", "Expect: 100-continue")
                .read();
        client.send(new byte[20_000]);
        await(() -> replies.usedBytes() > 0 || memory.share(MemoryUse.BODIES).usedBytes() > 0);
        assertThat(memory.share(MemoryUse.BODIES).usedBytes()).isZero();
        node.admission.complete(node);
        assertThat(client.send(new byte[10_000]).read().status()).isEqualTo(200);
        assertThat(node.calls.remove()).hasSize(30_000);
    }

    @Test
    void aBodyThatNoEndpointWantsIsNotInflatedAndHeadersAreCounted() throws IOException {
        assertThat(client.request("GET /v1/ready", "not gzip", "Content-Encoding: gzip")
                        .read()
                        .status())
                .isEqualTo(200);
        assertError(client.send("GET /v1/ready HTTP/1.1\r\n" + "a:\r\n".repeat(4000) + "\r\n"), 400, "200 headers");
    }

    @Test
    void aStepThatFailsDoesNotEndTheOthersTurns() throws InterruptedException {
        EventLoopGroup loops = Sockets.newLoops("turns", 1);
        CountDownLatch ran = new CountDownLatch(1);
        loops.execute(() -> {
            ThreadTurns turns = ThreadTurns.forWriting(loops.next());
            turns.await(new ThreadTurns.Taker(() -> {
                throw new OutOfMemoryError("as told");
            }));
            turns.await(new ThreadTurns.Taker(ran::countDown));
        });
        ran.await();
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** A failure would otherwise print megabytes. */
    private static void assertSame(String line, String ending) {
        assertThat(line.endsWith(ending)).as(line.substring(0, 100)).isTrue();
    }

    private static Listing rowsOf(String... texts) {
        Listing.Builder rows =
                new Listing.Builder().columns(ColumnType.BIGINT, "n").columns(ColumnType.VARCHAR, "s");
        IntStream.range(0, texts.length).forEach(row -> rows.add((long) row, texts[row]));
        return rows.build();
    }

    private static TableVersion tableOf(String text, BooleanSupplier isKept) {
        Schema schema = Schema.ofTable(
                List.of(
                        new Column(Name.unquoted("k"), ColumnType.BIGINT),
                        new Column(Name.unquoted("s"), ColumnType.VARCHAR)),
                false,
                List.of(0));
        RowsWriter row = new RowsWriter(schema.types());
        row.putLong(0, 0);
        row.putText(1, text);
        row.putLong(2, 0);
        row.endRow();
        return new TableVersion(
                Table.empty(schema).with(TableChange.of(1, row.finish().bytes())), 1, isKept);
    }
}

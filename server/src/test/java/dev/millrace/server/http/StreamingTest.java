package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class StreamingTest extends HttpFixture {
    private static final String SUBSCRIBE = "POST /v1/subscribe";
    private static final QueryInfo QUERY = new QueryInfo(
            Name.unquoted("Q"),
            new RegisteredQuery(1, 1, Lane.ALERTS, 0, 150, new byte[0]),
            List.of("n", "a\"b"),
            100,
            1000,
            900);
    private static final ResultLine CUT_OFF =
            new ResultLine.Failed(new MillraceException(ErrorCode.UNAVAILABLE, "cut off"));

    @Test
    void writesEachKindOfLine() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q','after':5},{'after':null,'name':'p'},{'name':'r'}]}");
        assertThat(feed.cursors()).containsExactly(new Cursor("q", 5L), new Cursor("p", null), new Cursor("r", null));
        feed.subscriber().deliver(List.of(window(200, 2), new ResultLine.Progress(200), window(300, 1)), () -> {});
        feed.subscriber().deliver(List.of(), () -> {});
        feed.subscriber().deliver(List.of(new ResultLine.Lost(QUERY, 300, 400)), () -> {});
        feed.subscriber()
                .deliver(List.of(new ResultLine.Ended(QUERY), new ResultLine.Stopped(QUERY, "big"), CUT_OFF), () -> {});
        assertThat(client.readChunks())
                .containsExactly(
                        json(
                                "{'query':'Q','window_start':100,'window_end':200,'partial':true,'rows':[{'n':0,'a\\'b':0.5},{'n':1,'a\\'b':0.5}]}"),
                        json("{'progress':200}"),
                        json("{'query':'Q','window_start':200,'window_end':300,'rows':[{'n':0,'a\\'b':0.5}]}"),
                        json("{'query':'Q','lost':{'from':300,'to':400}}"),
                        json("{'query':'Q','ends_at':900}"),
                        json(
                                "{'query':'Q','error':{'code':'limit_exceeded','message':'big','retryable':false,'retry_after_ms':0}}"),
                        json(
                                "{'error':{'code':'unavailable','message':'cut off','retryable':true,'retry_after_ms':0}}"));
        assertThat(client.sendHead("GET /v1/ready").read().status()).isEqualTo(200);
    }

    @Test
    void aNodeThatStopsAnswersWhatItTookAndThenCutsOffItsSubscribers() throws Exception {
        subscribe("{'queries':[{'name':'q'}]}");
        RawClient idle = connect();
        idle.sendHead("GET /v1/ready").read();
        RawClient producer = connect().request(INGEST, "k", CSV);
        FakeNode.Ingest taken = node.ingests.take();

        CompletableFuture<Void> gone = CompletableFuture.runAsync(() -> server.sendClientsAway(60_000));
        assertThat(idle.wasClosedByServer()).isTrue();
        taken.ack().complete(ACK);
        assertThat(producer.read().status()).isEqualTo(200);
        assertThat(producer.wasClosedByServer()).isTrue();
        gone.join();
        assertThat(client.wasClosedByServer()).isTrue();
        assertThatThrownBy(this::connect).isInstanceOf(IOException.class);
    }

    @Test
    void itAlsoAnswersARequestThatItsThreadIsStillHandingOver() throws Exception {
        node.afterIngest = () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
        aNodeThatStopsAnswersWhatItTookAndThenCutsOffItsSubscribers();
    }

    @Test
    void oneThatWaitsForAReceiverSendsOnlyItsSubscribersAway() throws Exception {
        subscribe("{'queries':[{'name':'q'}]}").subscriber().deliver(List.of(CUT_OFF), () -> {});
        client.readChunks();
        RawClient subscriber = connect();
        subscriber.request(SUBSCRIBE, json("{'queries':[{'name':'q'}]}")).read();
        FakeNode.Feed open = node.feeds.take();

        server.sendSubscribersAway();
        assertThat(subscriber.wasClosedByServer()).isTrue();
        open.cancelled().await();
        assertError(connect().request(SUBSCRIBE, json("{'queries':[{'name':'q'}]}")), 503, "stopping");
        node.feeds.take().cancelled().await();
        assertError(client.sendHead("GET /v1/ready"), 503, "stopping");
        client.request(INGEST, "k", CSV);
        node.ingests.take().ack().complete(ACK);
        assertThat(client.read().status()).isEqualTo(200);
    }

    @Test
    void aHugeWindowCountsAsSentOnlyOnceTheClientReadsIt() throws Exception {
        serve(HttpLimits.within(new MemoryAccount(8L << 30)));
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        AtomicBoolean sent = new AtomicBoolean();
        ResultLine huge = window(300, Limits.WINDOW_ROWS);
        feed.subscriber().deliver(List.of(huge, huge, huge), () -> sent.set(true));
        feed.subscriber().deliver(List.of(CUT_OFF), () -> {});
        assertThat(connect().sendHead("GET /v1/ready").read().status()).isEqualTo(200);
        assertThat(sent).isFalse();
        String line = client.readChunks().get(2);
        assertThat(line.chars().filter(character -> character == '{').count()).isEqualTo(1 + Limits.WINDOW_ROWS);
        assertThat(line.substring(line.lastIndexOf('{'))).isEqualTo(json("{'n':999999,'a\\'b':0.5}]}"));
        assertThat(sent).isTrue();
    }

    @Test
    void aSubscriptionThatHasFailedStillGivesItsLastLinesToASlowReader() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        feed.subscriber().deliver(List.of(window(300, 300_000), CUT_OFF), () -> {});
        Thread.sleep(2500);
        assertThat(client.readChunks()).hasSize(2).last().asString().contains("cut off");
    }

    @Test
    void oneThatDoesNotReadThemIsEndedOnceMemoryIsShort() throws Exception {
        MemoryAccount memory = new MemoryAccount(100 << 20);
        serve(HttpLimits.within(memory));
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        feed.subscriber().deliver(List.of(window(300, Limits.WINDOW_ROWS), CUT_OFF), () -> {});
        feed.cancelled().await();
        await(() -> memory.share(MemoryUse.REPLIES).usedBytes() == 0);
    }

    @Test
    void aWindowInPiecesIsOneLine() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        ResultLine.Window whole = (ResultLine.Window) window(300, 200);
        feed.subscriber().deliver(List.of(whole, headOf(whole)), () -> {});
        for (int at = 0; at < whole.rows().length(); at += 7) {
            Bytes piece = whole.rows().slice(at, Math.min(7, whole.rows().length() - at));
            feed.subscriber().deliver(List.of(new ResultLine.MoreRows(piece)), () -> {});
        }
        feed.subscriber().deliver(List.of(CUT_OFF), () -> {});
        List<String> lines = client.readChunks();
        assertThat(lines).hasSize(3);
        assertThat(lines.get(1)).isEqualTo(lines.get(0));
    }

    @Test
    void aFailureInsideAWindowClosesTheConnection() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        feed.subscriber().deliver(List.of(headOf((ResultLine.Window) window(300, 200)), CUT_OFF), () -> {});
        assertThat(client.wasClosedByServer()).isTrue();
    }

    private static ResultLine headOf(ResultLine.Window whole) {
        return new ResultLine.Window(
                QUERY,
                whole.start(),
                whole.end(),
                false,
                whole.rowCount(),
                Bytes.EMPTY,
                whole.rows().length());
    }

    @Test
    void progressOnSeveralClocksSaysWhereTheOthersBegin() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'measured'},{'name':'q'}]}");
        feed.subscriber()
                .deliver(List.of(new ResultLine.Progress(5, 90L, List.of(new Cursor("q", 90L))), CUT_OFF), () -> {});
        assertThat(client.readChunks()).startsWith(json("{'progress':5,'log_progress':90,'after':{'q':90}}"));
    }

    @Test
    void aClientThatLeavesIsUnsubscribed() throws Exception {
        FakeNode.Feed feed = subscribe("{'queries':[{'name':'q'}]}");
        client.close();
        do {
            feed.subscriber().deliver(List.of(new ResultLine.Progress(1)), () -> {});
        } while (!feed.cancelled().await(20, TimeUnit.MILLISECONDS));
    }

    @Test
    void aBadSubscriptionNamesThePlace() throws IOException {
        for (String body : List.of(
                "",
                "[]",
                "{}",
                "{'queries':[]}",
                "{'queries':[{}]}",
                "{'queries':['q']}",
                "{'queries':[{'name':1}]}",
                "{'queries':[{'name':'q','afer':1}]}",
                "{'queries':[{'name':'q','after':1.5}]}",
                "{'queries':[{'name':'q','after':-1}]}",
                "{'queries':[{'name':'q','after':99999999999999999999}]}",
                "{'queries':[{'name':'q'}",
                "{'queries':[{'name':'q'}]} 1")) {
            assertError(client.request(SUBSCRIBE, json(body)), 400, "line 1, column");
        }
        assertThat(node.feeds).isEmpty();
    }

    @Test
    void readsTheLogAcrossPagesWithoutRepeatsUpToItsFirstEnd() throws IOException {
        node.pages.put(1L, new LogPage(List.of(batch(0, 0, 3), batch(3, 10, 5000, 0, 2, 3, 4999)), 5, 7));
        node.pages.put(5L, new LogPage(List.of(batch(5, 20, 9)), 14, 99));
        assertThat(client.sendHead("GET /v1/streams/s/records?from=1").read().status())
                .isEqualTo(200);
        assertThat(client.readChunks())
                .containsExactly(line(1, 1), line(2, 2), line(12, 3), line(5009, 4), line(20, 5), line(21, 6));
        client.sendHead("GET /v1/streams/s/records?from=1&limit=2").read();
        assertThat(client.readChunks()).containsExactly(line(1, 1), line(2, 2));
    }

    @Test
    void aNodeThatIsBehindReadsTheLogWithEveryColumn() throws IOException {
        node.lacksNewestColumn = true;
        node.pages.put(0L, new LogPage(List.of(batch(0, 0, 1)), 1, 1));
        client.sendHead("GET /v1/streams/s/records").read();
        assertThat(client.readChunks()).containsExactly(line(0, 0));
    }

    @Test
    void readingPastTheEndGivesNothing() throws IOException {
        node.pages.put(50L, new LogPage(List.of(), 50, 7));
        client.sendHead("GET /v1/streams/s/records?from=50").read();
        assertThat(client.readChunks()).isEmpty();
    }

    @Test
    void aReadThatBreaksOffDoesNotLookWhole() throws IOException {
        assertError(client.sendHead("GET /v1/streams/s/records"), 410, "past_retention");
        node.pages.put(0L, new LogPage(List.of(batch(0, 0, 1)), 1, 7));
        client.sendHead("GET /v1/streams/s/records").read();
        List<String> lines = client.readChunks();
        assertThat(lines).hasSize(3).startsWith(line(0, 0)).endsWith("(cut)");
        assertThat(lines.get(1)).contains("past_retention");
    }

    private FakeNode.Feed subscribe(String body) throws Exception {
        assertThat(client.request(SUBSCRIBE, json(body)).read().headers())
                .containsEntry("content-type", "application/x-ndjson");
        FakeNode.Feed feed = node.feeds.take();
        feed.started().await();
        return feed;
    }

    private static ResultLine window(long end, int rows) {
        ByteWriter values = new ByteWriter();
        for (int row = 0; row < rows; row++) {
            values.putByte(ResultValues.INTEGER)
                    .putSigned(row)
                    .putByte(ResultValues.DOUBLE)
                    .putDouble(0.5);
        }
        return new ResultLine.Window(QUERY, end, rows, values.view());
    }

    private static LoggedRows batch(long firstOffset, long firstKey, int rows, int... skipped) {
        RowsWriter writer = new RowsWriter(FakeNode.SCHEMA.types());
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, firstKey + row);
            writer.endRow();
        }
        return new LoggedRows(
                1, FakeNode.SCHEMA, 77, firstOffset, writer.finish().bytes(), skipped);
    }

    private static String line(long key, long offset) {
        return json("{'k':" + key + ",'Note':null,'_offset':" + offset + ",'accepted_at':77}");
    }
}

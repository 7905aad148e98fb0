package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ResultValues;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(FakeNode.PATIENCE_S)
class SubscriptionTest {
    private final List<String> events = new CopyOnWriteArrayList<>();

    private final SubscriptionListener recorder = new SubscriptionListener() {
        @Override
        public void onWindow(Window window) {
            events.add(window.query() + " " + window.end() + (window.partial() ? " partial " : " ") + window.rows());
        }

        @Override
        public void onLoss(String query, long from, long to) {
            events.add(query + " lost " + from + " " + to);
        }

        @Override
        public void onQueryEnded(String query, long endsAt) {
            events.add(query + " ended " + endsAt);
        }

        @Override
        public void onQueryReplaced(String query, long endsAt) {
            events.add(query + " replaced " + endsAt);
        }

        @Override
        public void onQueryError(String query, MillraceException error) {
            events.add(query + " stopped " + error.code());
        }

        @Override
        public void onStale(String reason) {
            events.add("stale");
        }

        @Override
        public void onLive() {
            events.add("live");
        }
    };

    private static String window(String query, long end) {
        return "{'query':'%s','window_start':0,'window_end':%d,'rows':[{'n':1}]}\n".formatted(query, end);
    }

    /** On a slow machine a question may go unanswered. Without any, successive subscriptions would take turns at the nodes. */
    @Test
    void amongManyNodesItBeginsAtTheOneThatIsNamedOrAnywhereIfNoneIs() throws Exception {
        try (FakeCluster cluster = new FakeCluster(33)) {
            nodeOfANewSubscription(cluster);

            FakeNode home = cluster.nodes.get(7);
            cluster.nodes.forEach(node -> node.nameFirstHome(home));
            int inARow = 0;
            for (int tries = 0; tries < 20 && inARow < 3; tries++) {
                inARow = nodeOfANewSubscription(cluster).equals(home) ? inARow + 1 : 0;
            }
            assertThat(inARow).isEqualTo(3);
        }
    }

    private FakeNode nodeOfANewSubscription(FakeCluster cluster) throws InterruptedException {
        Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("a")), recorder);
        Received request = cluster.next();
        subscription.close();
        assertThat(request.path()).isEqualTo("/v1/subscribe");
        return request.node();
    }

    @Test
    void framesStandBetweenLinesHoweverTheyAreSplit() throws Exception {
        Bytes row = new ByteWriter()
                .putByte(ResultValues.INTEGER)
                .putSigned(5)
                .putByte(ResultValues.TEXT)
                .putText("\n")
                .putByte(ResultValues.DOUBLE)
                .putDouble(0.5)
                .putByte(ResultValues.NULL)
                .view();
        ByteWriter reply = new ByteWriter();
        new WindowFrames.Query("q", List.of("n", "s", "d", "x")).write(reply);
        new WindowFrames.Head(0, 0, 10, true, false, 1).write(row.length(), reply);
        reply.putRaw(row).putRaw(Bytes.of("{\"query\":\"q\",\"ends_at\":10}\n".getBytes(StandardCharsets.UTF_8)));
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("q")), recorder);
            Received request = cluster.next();
            assertThat(request.header("Accept")).contains(WindowFrames.MEDIA_TYPE);
            request.write("");
            for (byte each : reply.toArray()) {
                request.exchange().getResponseBody().write(each);
                request.exchange().getResponseBody().flush();
            }
            subscription.await();
            assertThat(events).containsExactly("q 10 partial [{n=5, s=\n, d=0.5, x=null}]", "q ended 10");
        }
    }

    @Test
    void noticesComeOnceAndTheirPositionsAndLivesAreResumedFrom() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            String late = "{'query':'a','short':{'cause':'late','from':1,'to':2,'count':3},'at':70}\n";
            String stall = "{'stream':'s','short':{'cause':'delayed','from':%d,'to':%d}}\n";
            cluster.next()
                    .write("{'progress':5,'notice_progress':50,'notices_after':{'b':60},'lives':{'a':4}}\n" + late
                            + stall.formatted(10, 20) + stall.formatted(20, 30)
                            + Received.error(ErrorCode.UNAVAILABLE));
            Received second = cluster.next();
            second.write(late + stall.formatted(10, 30)
                    + "{'stream':'s','short':{'cause':'lost','from':10,'to':15},'queries':['b']}\n"
                    + "{'query':'a','ends_at':80}\n{'query':'b','ends_at':80}\n");
            subscription.await();

            assertThat(second.json())
                    .isEqualTo("{'queries':[{'name':'a','after':5,'notices_after':70,'life':4},"
                            + "{'name':'b','after':5,'notices_after':60}]}");
            assertThat(events)
                    .filteredOn(event -> event.contains("lost"))
                    .containsExactly(
                            "a lost 1 2",
                            "a lost 10 20",
                            "b lost 10 20",
                            "a lost 20 30",
                            "b lost 20 30",
                            "b lost 10 15");
        }
    }

    @Test
    void valuesKeepTheirKindsHoweverTheLineIsSplit() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("LOAD"), Cursor.after("b", 5)), recorder);
            Received request = cluster.next();
            request.write(
                    "{'news':[1]}\n{'query':'Load','window_start':0,'window_end':10,'partial':true,'rows':[{'id':9007");
            request.write("199254740993,'kw':2.0,'s':'é','on':true},{'id':null,'kw':1E-7,'s':'','on':false}]}\n");
            request.write("{'query':'Load','ends_at':12}\n{'query':'b','error':{'code':'limit_exceeded'}}\n");
            subscription.await();

            assertThat(request.json()).isEqualTo("{'queries':[{'name':'LOAD','after':0},{'name':'b','after':5}]}");
            assertThat(events)
                    .containsExactly(
                            "LOAD 10 partial [{id=9007199254740993, kw=2.0, s=é, on=true}, {id=null, kw=1.0E-7, s=, on=false}]",
                            "LOAD ended 12",
                            "b stopped LIMIT_EXCEEDED");
        }
    }

    @Test
    void aLossIsToldOnceAndMovesTheCursor() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("q")), recorder);
            String loss = "{'query':'q','lost':{'from':7,'to':8}}\n";
            cluster.next().write(loss + Received.error(ErrorCode.UNAVAILABLE));
            Received second = cluster.next();
            second.write(loss + "{'query':'q','ends_at':9}\n");
            subscription.await();

            assertThat(second.json()).isEqualTo("{'queries':[{'name':'q','after':8}]}");
            assertThat(events).containsExactly("q lost 7 8", "stale", "q ended 9");
        }
    }

    @Test
    void aWatermarkThatStandsStillIsNeitherStaleNorACursorForOtherQueries() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromNow("replay"), Cursor.fromNow("live")), recorder);
            cluster.next()
                    .write("{'progress':10,'log_progress':900,'after':{'live':900}}\n"
                            + Received.error(ErrorCode.UNAVAILABLE));

            Received second = cluster.next();
            second.write(
                    "{'progress':10,'log_progress':950}\n{'query':'replay','ends_at':960}\n{'query':'live','ends_at':960}\n");
            subscription.await();

            assertThat(second.json())
                    .isEqualTo("{'queries':[{'name':'replay','after':10},{'name':'live','after':900}]}");
            assertThat(events).containsExactly("stale", "live", "replay ended 960", "live ended 960");
        }
    }

    /** If this thread stalls, the node is silent indeed. So it tries until it sees a subscription wait. */
    @Test
    void waitsLongerForANodeThatAnswersOtherRequests() throws Exception {
        for (long waitedMs = 0; waitedMs < 900; ) {
            try (FakeCluster cluster = new FakeCluster(1)) {
                BlockingQueue<String> reasons = new LinkedBlockingQueue<>();
                cluster.client.subscribe(List.of(Cursor.fromNow("b")), new SubscriptionListener() {
                    @Override
                    public void onWindow(Window window) {}

                    @Override
                    public void onStale(String reason) {
                        reasons.add(reason);
                    }
                });
                cluster.next().write("{'progress':1}\n");
                String reason = null;
                while (reason == null) {
                    cluster.client.describe("s");
                    reason = reasons.poll(5, TimeUnit.MILLISECONDS);
                }
                assertThat(reason).contains("has sent nothing for");
                waitedMs = Long.parseLong(reason.replaceAll(".* for (\\d+) ms", "$1"));
            }
        }
    }

    @Test
    void resumesElsewhereAfterAnErrorASilenceAndABrokenLine() throws Exception {
        try (FakeCluster cluster = new FakeCluster(3)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromNow("a"), Cursor.fromNow("b")), recorder);
            Received first = cluster.next();
            assertThat(first.json()).isEqualTo("{'queries':[{'name':'a'},{'name':'b'}]}");
            first.write("{'progress':10}\n" + window("a", 20) + Received.error(ErrorCode.UNAVAILABLE));

            Received second = cluster.next();
            assertThat(second.node()).isNotSameAs(first.node());
            assertThat(second.json()).isEqualTo("{'queries':[{'name':'a','after':20},{'name':'b','after':10}]}");
            second.write(window("b", 20) + "{'progress':25}\n{'query':'b','ends_at':25}\n");

            Received third = cluster.next();
            assertThat(third.node()).isNotSameAs(second.node());
            assertThat(third.json()).isEqualTo("{'queries':[{'name':'a','after':25},{'name':'b','after':25}]}");
            third.reply(200, window("a", 30).substring(0, 50));

            Received fourth = cluster.next();
            assertThat(fourth.json()).isEqualTo(third.json());
            assertThat(subscription.isStale()).isTrue();
            assertThat(subscription.cursors()).containsExactly(Cursor.after("a", 25), Cursor.after("b", 25));
            fourth.write("{'query':'b','ends_at':25}\n" + window("a", 20) + window("a", 30)
                    + "{'query':'a','ends_at':30}\n");
            subscription.await();

            assertThat(String.join("; ", events))
                    .isEqualTo(
                            "a 20 [{n=1}]; stale; live; b 20 [{n=1}]; b ended 25; stale; live; a 30 [{n=1}]; a ended 30");
        }
    }

    @Test
    void leavesANodeWhoseProgressStandsStill() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("a")), recorder);
            Received stuck = cluster.next();
            assertThatThrownBy(() -> {
                        while (true) {
                            stuck.write("{'progress':10}\n");
                            Thread.sleep(50);
                        }
                    })
                    .isInstanceOf(IOException.class);
            assertThat(cluster.next().node()).isNotSameAs(stuck.node());
            assertThat(subscription.isStale()).isTrue();
        }
    }

    @Test
    void aFinalErrorOrTheListenersOwnEndsIt() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription tooOld = cluster.client.subscribe(List.of(Cursor.fromStart("a")), recorder);
            cluster.next().refuse(ErrorCode.PAST_RETENTION);
            assertThatThrownBy(tooOld::await)
                    .isInstanceOf(MillraceException.class)
                    .hasMessage("as told");

            Subscription mistaken =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a")), window -> window.getText(0, 0));
            cluster.next().write(window("a", 20));
            assertThatThrownBy(mistaken::await).hasMessage("n in row 0 is LONG, not TEXT");
            assertThat(mistaken.cursors()).containsExactly(Cursor.fromStart("a"));
        }
    }

    /** The second reply does not tell of a's end again, since the name has a new query. */
    @Test
    void aNameThatWasCreatedAgainAndIsQuietIsAwaitedAfterResuming() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            cluster.next()
                    .write("{'query':'a','ends_at':15}\n{'progress':20}\n" + Received.error(ErrorCode.UNAVAILABLE));
            Received resumed = cluster.next();
            assertThat(subscription.cursors()).extracting(Cursor::query).containsExactly("a", "b");
            resumed.write("{'query':'b','ends_at':25}\n{'query':'a','ends_at':35}\n");
            subscription.await();
            assertThat(events)
                    .filteredOn(event -> event.contains(" ended "))
                    .containsExactly("a ended 15", "b ended 25", "a ended 35");
        }
    }

    @Test
    void aStoppedQueryThatIsReplacedIsNotSaidToBeDropped() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("a")), recorder);
            cluster.next().write("""
                    {'query':'a','error':{'code':'limit_exceeded'},'going_on':['a']}
                    {'query':'a','ends_at':15,'going_on':['a']}
                    {'query':'a','ends_at':25,'going_on':['a']}
                    {'query':'a','ends_at':35}
                    """);
            subscription.await();

            assertThat(events)
                    .filteredOn(event -> event.contains(" "))
                    .containsExactly("a stopped LIMIT_EXCEEDED", "a replaced 15", "a ended 25", "a ended 35");
        }
    }

    @Test
    void progressPassesNoWindowOfANameThatTheClusterHadForgotten() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            String resume = Received.error(ErrorCode.UNAVAILABLE);
            cluster.next().write("{'query':'a','ends_at':15}\n{'progress':20}\n" + resume);
            cluster.next().refuse(ErrorCode.UNKNOWN_QUERY);
            cluster.next().write("{'progress':90}\n" + resume);
            Received last = cluster.next();
            last.write("{'progress':20,'going_on':['a']}\n" + window("a", 50) + window("b", 80) + window("b", 100)
                    + "{'query':'a','ends_at':105}\n{'query':'b','ends_at':105}\n");
            subscription.await();

            assertThat(last.json())
                    .isEqualTo("{'queries':[{'name':'a','after':0,'ended':true},{'name':'b','after':90}]}");
            assertThat(events)
                    .filteredOn(event -> event.contains("n=1"))
                    .containsExactly("a 50 [{n=1}]", "b 100 [{n=1}]");
        }
    }

    @Test
    void aLaterQuerysStopIsToldThoughItReadsLikeAnEarlierOne() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            cluster.next().write("""
                    {'query':'a','error':{'code':'limit_exceeded'},'life':1}
                    {'query':'a','ends_at':15}
                    {'progress':10,'going_on':['a']}
                    {'query':'a','error':{'code':'limit_exceeded'},'life':2}
                    {'query':'b','ends_at':25}
                    """);
            subscription.await();

            assertThat(events)
                    .filteredOn(event -> event.contains(" "))
                    .containsExactly("a stopped LIMIT_EXCEEDED", "a stopped LIMIT_EXCEEDED", "b ended 25");
        }
    }

    @Test
    void resultsThatExpiredUnseenEndItThoughTheirNameSeemedOver() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            cluster.next().write("{'query':'a','ends_at':15}\n" + Received.error(ErrorCode.UNAVAILABLE));
            cluster.next().refuse(ErrorCode.PAST_RETENTION);

            assertThat(subscription.done())
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withCauseInstanceOf(MillraceException.class);
        }
    }

    @Test
    void aNameIsFollowedFromQueryToQueryEvenOnceTheClusterHasForgottenIt() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            String end = "{'query':'b','ends_at':15}\n";
            cluster.next().write(window("b", 10) + end + Received.error(ErrorCode.UNAVAILABLE));
            cluster.next()
                    .write(end + window("b", 20) + "{'query':'b','ends_at':25}\n"
                            + Received.error(ErrorCode.UNAVAILABLE));
            cluster.next().refuse(ErrorCode.UNKNOWN_QUERY);
            Received last = cluster.next();
            last.write("{'query':'a','error':{'code':'limit_exceeded'},'going_on':['a']}\n" + window("a", 30)
                    + "{'query':'a','ends_at':35}\n");
            subscription.await();

            assertThat(last.json())
                    .isEqualTo("{'queries':[{'name':'a','after':0},{'name':'b','after':20,'ended':true}]}");
            assertThat(events)
                    .filteredOn(event -> event.contains(" "))
                    .containsExactly(
                            "b 10 [{n=1}]",
                            "b ended 15",
                            "b 20 [{n=1}]",
                            "b ended 25",
                            "a stopped LIMIT_EXCEEDED",
                            "a 30 [{n=1}]",
                            "a ended 35");
        }
    }

    @Test
    void anEndedNamesCursorRestsSoThatItsNextQueryMayBeginBehindProgress() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Subscription subscription =
                    cluster.client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), recorder);
            String end = "{'query':'a','ends_at':15";
            cluster.next()
                    .write("{'progress':10,'notice_progress':12}\n" + end + "}\n{'progress':90,'notice_progress':95}\n"
                            + Received.error(ErrorCode.UNAVAILABLE));
            Received resumed = cluster.next();
            resumed.write(end + ",'going_on':['a']}\n" + window("a", 50)
                    + "{'query':'a','short':{'cause':'late','from':1,'to':2,'count':1},'at':60}\n"
                    + "{'query':'a','ends_at':105}\n{'query':'b','ends_at':105}\n");
            subscription.await();

            assertThat(resumed.json())
                    .isEqualTo(
                            "{'queries':[{'name':'a','after':10,'notices_after':12},{'name':'b','after':90,'notices_after':95}]}");
            assertThat(events).contains("a 50 [{n=1}]");
            assertThat(subscription.cursor("a")).isEqualTo(Cursor.after("a", 50).withNoticesAfter(60));
        }
    }

    @Test
    void aCursorFromWhatIsRaisedKeepsItsPositionAmongNotices() throws Exception {
        Cursor cursor = Cursor.fromRaised("a").withNoticesAfter(7);
        try (FakeCluster cluster = new FakeCluster(1);
                Subscription subscription = cluster.client.subscribe(List.of(cursor), recorder)) {
            assertThat(cluster.next().json()).isEqualTo("{'queries':[{'name':'a','raised':true,'notices_after':7}]}");
            assertThat(subscription.cursors()).containsExactly(cursor);
        }
    }
}

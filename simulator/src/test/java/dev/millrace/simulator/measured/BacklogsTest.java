package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways measure twice a second and send in order. After an outage, one takes long to catch up. */
final class BacklogsTest {
    private static final long PERIOD_MS = 500;

    private Desk desk;
    private long start;

    @ParameterizedTest
    @CsvSource({
        "false, 25000, 200, slow",
        "false, 25000, 200,",
        "false, 8000, 400, slow",
        "true, 8000, 200, slow",
        "true, 25000, 200, slow"
    })
    void noWindowIsShortAndUnmarkedAfterAPauseOfAllNodes(
            boolean followsData, long outageMs, long roundTripMs, @Nullable String id) {
        begin(followsData);
        new Gateway(id, 1, roundTripMs, 0).send(0);
        pauseAll(outageMs);
        desk.world.runFor(80_000);

        assertWholeOrMarked();
    }

    @ParameterizedTest
    @ValueSource(longs = {8_000, 25_000})
    void norWhenEachRequestHasAFreshRowBesideTheBacklog(long outageMs) {
        begin(false);
        Gateway slow = new Gateway("slow", 1, 300, 0);
        slow.addsFreshRows = true;
        slow.send(0);
        pauseAll(outageMs);
        desk.world.runFor(80_000);

        assertWholeOrMarked();
    }

    @Test
    void metersThatUploadOldReadingsInTurnKeepNoMarkGoing() {
        begin(false);
        int[] uploads = {0};
        desk.world.every(1_500, () -> {
            String meter = "meter" + uploads[0]++;
            sendOnce(0, new ProducerNumber(meter, 0), desk.now() - 12_000);
            desk.world.after(100, () -> sendOnce(0, new ProducerNumber(meter, 1), desk.now() - 6_000));
        });
        pauseAll(25_000);
        desk.world.runFor(45_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now() - 20_000);
    }

    @Test
    void norWhenTheGatewayGoesOnThroughAnotherNodeAsItCatchesUp() {
        begin(false);
        Gateway slow = new Gateway("slow", 1, 300, 0);
        slow.send(0);
        pauseAll(25_000);
        desk.world.runFor(20_000);
        slow.entry = desk.fleet.hosts().get(0);
        desk.world.runFor(60_000);

        assertWholeOrMarked();
    }

    @ParameterizedTest
    @CsvSource({"slow, slow", ",", "slow, renamed"})
    void norWhenThatNodeHasKnownItOrItTakesANewId(@Nullable String id, @Nullable String laterId) {
        begin(false);
        Gateway slow = new Gateway(id, 2, 350, 0);
        slow.send(0);
        desk.world.runFor(5_000);
        slow.entry = desk.fleet.hosts().get(1);
        pauseAll(15_000);
        desk.world.runFor(26_000);
        slow.entry = desk.fleet.hosts().get(2);
        slow.id = laterId;
        desk.world.runFor(40_000);

        assertWholeOrMarked();
    }

    @Test
    void metersThatUploadOldReadingsToEachNodeInTurnKeepNoMarkGoing() {
        begin(false);
        int[] uploads = {0};
        desk.world.every(1_000, () -> {
            int round = uploads[0] / 40;
            String meter = "meter" + uploads[0]++ % 40;
            sendOnce(round % 3, new ProducerNumber(meter, 2L * round), desk.now() - 12_000);
            desk.world.after(
                    100, () -> sendOnce(round % 3, new ProducerNumber(meter, 2L * round + 1), desk.now() - 6_000));
        });
        desk.world.runFor(35_000);
        pauseAll(5_000);
        desk.world.runFor(45_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now() - 20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenItGainsNothingForAWhile(boolean followsData) {
        begin(followsData);
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        pauseAll(25_000);
        slow.roundTripMs = PERIOD_MS;
        desk.world.runFor(10_000);
        slow.roundTripMs = 200;
        desk.world.runFor(70_000);

        assertWholeOrMarked();
    }

    @ParameterizedTest
    @CsvSource({"false, 500", "false, 1500", "true, 500", "true, 1500"})
    void norWhenItFallsFurtherBehindAfterARestartBesideAStraggler(boolean followsData, long roundTripMs) {
        assertWholeOrMarkedAfterARestart(followsData, roundTripMs);
    }

    @Test
    void norWhenItsRequestsAreFiveSecondsApart() {
        assertWholeOrMarkedAfterARestart(false, 5_000);
    }

    @Test
    void norThenOnAWatermarkThatFollowsTheData() {
        assertWholeOrMarkedAfterARestart(true, 5_000);
    }

    private void assertWholeOrMarkedAfterARestart(boolean followsData, long roundTripMs) {
        begin(followsData);
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        sendStragglers(6_000);
        restartAll(15_000);
        desk.world.runFor(4_000);
        slow.roundTripMs = roundTripMs;
        desk.world.runFor(30_000);
        slow.roundTripMs = 100;
        desk.world.runFor(40_000);

        assertWholeOrMarked();
    }

    @Test
    void norWhenItStaysJustAsLateAsAStraggler() {
        begin(false);
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        sendStragglers(9_000);
        desk.world.runFor(2_000);
        pauseAll(8_500);
        slow.roundTripMs = PERIOD_MS - 30;
        desk.world.runFor(30_000);
        slow.roundTripMs = 100;
        desk.world.runFor(20_000);

        assertWholeOrMarked();
    }

    @Test
    void subscribersAreToldWhenAllStayBehindTogetherAndOneThenCatchesUpFirst() {
        define(true);
        List<Gateway> both = List.of(new Gateway("one", 0, 100, 0), new Gateway("other", 1, 100, 0));
        both.forEach(gateway -> gateway.send(0));
        pauseAll(10_000);
        both.forEach(gateway -> gateway.roundTripMs = PERIOD_MS);
        desk.world.runFor(10_000);
        for (Gateway gateway : both) {
            gateway.roundTripMs = 100;
            desk.world.runFor(20_000);
        }

        // While both are behind, each is on time by a watermark that follows them.
        assertWholeMarkedOrTold();
    }

    @ParameterizedTest
    @ValueSource(longs = {8_000, 60_000})
    void metersThatShareAStampAndSendItInTurnAreNotBehind(long periodMs) {
        define(true);
        desk.world.every(500, () -> {
            long now = desk.now();
            sendOnce(0, new ProducerNumber("meter" + now % periodMs / 500, now / periodMs), now - now % periodMs);
        });
        desk.world.runFor(2 * periodMs - desk.now() % periodMs - 4_000);
        pauseAll(3_000);
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isZero();
    }

    @Test
    void aFleetWithSomeLateReadingsBeginsNoHoldByItself() {
        begin(false);
        Random random = new Random(1);
        int[] sent = {0};
        desk.world.every(40, () -> {
            long ageMs = random.nextInt(100) < 5 ? 3_000 + random.nextInt(6_000) : random.nextInt(1_000);
            sendOnce(0, new ProducerNumber("meter" + random.nextInt(400), sent[0]++), desk.now() - ageMs);
        });
        desk.world.runFor(25_000);
        pauseAll(1_000);
        desk.world.runFor(40_000);

        assertThat(desk.view(0).spells(0).holds().lastUntil()).isLessThan(desk.now() - 30_000);
    }

    @Test
    void norWhenABalancerSpreadsItsSlowRequests() {
        begin(false);
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        pauseAll(25_000);
        desk.world.runFor(1_000);
        slow.roundTripMs = 4_500;
        for (int turn = 0; turn < 6; turn++) {
            slow.entry = desk.fleet.hosts().get((turn + 2) % 3);
            desk.world.runFor(4_550);
        }
        slow.roundTripMs = 100;
        desk.world.runFor(40_000);

        assertWholeOrMarked();
    }

    @Test
    void subscribersAreToldOnceItHasGainedNothingForTenMinutes() {
        begin(false);
        gainNothingFor(620_000);

        assertWholeMarkedOrTold();
        assertThat(shortAndUnmarked()).allMatch(window -> window.start() > start + 590_000);
    }

    @Test
    void norWhenItGainsNothingAndSomeOfItsRowsWereAlreadyThatLate() {
        begin(false);
        desk.world.every(3_000, () -> sendOnce(1, null, desk.now() - 10_000));
        gainNothingFor(20_000);

        assertWholeOrMarked();
    }

    private void gainNothingFor(long forMs) {
        Gateway slow = new Gateway(null, 1, 200, 0);
        slow.send(0);
        pauseAll(10_000);
        slow.roundTripMs = PERIOD_MS;
        desk.world.runFor(forMs);
        slow.roundTripMs = 100;
        desk.world.runFor(30_000);
    }

    @Test
    void aLoneProducerThatStaysBehindItsOwnWatermarkMarksNothing() {
        define(true);
        Gateway lone = new Gateway("lone", 1, 100, 0);
        lone.send(0);
        pauseAll(8_000);
        lone.roundTripMs = PERIOD_MS;
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isZero();
    }

    @Test
    void aGatewayThatNeverCatchesUpIsGivenTenMinutes() {
        begin(false);
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        pauseAll(8_000);
        slow.roundTripMs = 2 * PERIOD_MS;
        // And the pause has set back some meters' clocks.
        int[] sent = {0};
        desk.world.every(
                1_000,
                () -> sendOnce(0, new ProducerNumber("meters", sent[0]), desk.now() - (4_000L << sent[0]++ % 4)));
        desk.world.runFor(590_000);
        assertThat(desk.view(0).spells(0).markedBefore()).isGreaterThan(desk.now());
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now() - 10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowClockKeepsNoMarkGoingAfterARestart(boolean followsData) {
        begin(followsData);
        sendStragglers(6_000);
        restartAll(25_000);
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now() - 15_000);
    }

    @Test
    void norWhenTheyCannotBeToldApart() {
        define(false);
        new Gateway(null, 1, 50, 0).send(0);
        new Gateway(null, 1, 300, 0).send(0);
        pauseAll(25_000);
        desk.world.runFor(80_000);

        assertWholeOrMarked();
    }

    @Test
    void norWhenOnlyTheirAddressesTellThemApartAndTheSlowOneRests() {
        define(false);
        new Gateway(null, 1, 0, 0).send(0);
        Gateway slow = new Gateway(null, 1, 200, 0);
        slow.address = "192.0.2.2";
        slow.send(0);
        pauseAll(8_000);
        slow.roundTripMs = 7_000;
        desk.world.runFor(25_000);
        assertThat(desk.status().problems()).singleElement().asString().contains("still behind after a stall: 1.");
        slow.roundTripMs = 100;
        desk.world.runFor(40_000);

        assertWholeOrMarked();
    }

    @Test
    void aProducerThatEndedInTheStallIsWaitedForFifteenSecondsAndMarksNothing() {
        begin(false);
        Gateway ending = new Gateway("ending", 1, 200, 0);
        ending.send(0);
        pauseAll(2_000);
        ending.roundTripMs = 3_600_000;
        long resumedAt = desk.now();
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).holds().lastUntil() - resumedAt).isBetween(15_000L, 20_000L);
        assertThat(desk.view(0).spells(0).markedBefore()).isZero();
    }

    @Test
    void aThousandProducersThatComeAndGoBeginNoHold() {
        define(false);
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            for (int producer = 25 * round; producer < 25 * round + 1_000; producer++) {
                long ageMs = random.nextInt(100) < 5 ? 5_000 : random.nextInt(500);
                sendOnce(producer % 3, new ProducerNumber("meter" + producer, round), desk.now() - ageMs);
                desk.world.runFor(producer % 2);
            }
        }

        assertThat(desk.view(0).nextOffset(0)).isGreaterThan(39_000);
        assertThat(desk.view(0).spells(0).holds().all()).isEmpty();
        assertThat(desk.view(0).spells(0).delayedBefore()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAfterTheReturnOfTheOnlyNodeThatTheGatewayKnows(boolean followsData) {
        begin(followsData);
        new Gateway("slow", 1, 200, 0).send(0);
        desk.world.runFor(5_000);
        Host only = desk.fleet.hosts().get(1);
        only.hold();
        only.machine().kill();
        desk.world.runFor(40_000);
        only.release();
        desk.world.runFor(80_000);

        assertWholeOrMarked();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayThatIsAlwaysLateKeepsNoMarkGoing(boolean followsData) {
        begin(followsData);
        new Gateway("straggler", 1, 0, 6_000).send(0);
        desk.world.runFor(5_000);
        pauseAll(25_000);
        desk.world.runFor(30_000);

        assertThat(desk.view(0).spells(0).markedBefore()).isLessThan(desk.now() - 20_000);
    }

    @ParameterizedTest
    @CsvSource({"10000, 6000", "900000, 6000", "10000, 25000"})
    void norWhenLiveDataThatIsAlwaysBehindTheClockWaitsInOneNode(long ageMs, long outageMs) {
        define(true);
        start -= ageMs;
        new Gateway("quick", 0, 0, ageMs).send(0);
        new Gateway("slow", 1, 200, ageMs).send(0);
        desk.world.runFor(15_000);
        Host entry = desk.fleet.hosts().get(1);
        entry.machine().pause();
        desk.world.runFor(outageMs);
        entry.machine().resume();
        desk.world.runFor(60_000);

        assertWholeOrMarked(ageMs);
    }

    @Test
    void windowsByArrivalAreMarkedWhileTheBacklogLandsInThem() {
        begin(false);
        assertArrivalsAreMarked(slow -> pauseAll(15_000));
    }

    @Test
    void soAreThoseOfAStreamWithNoWatermark() {
        beginWith("");
        assertArrivalsAreMarked(slow -> pauseAll(15_000));
    }

    @Test
    void andOfOneWithALongDelay() {
        beginWith(", WATERMARK FOR ts AS accepted_at - INTERVAL '1' MINUTE");
        assertArrivalsAreMarked(slow -> pauseAll(15_000));
    }

    @Test
    void alsoAfterARestartAndAMove() {
        beginWith("");
        assertArrivalsAreMarked(slow -> {
            restartAll(15_000);
            desk.world.runFor(7_000);
            slow.entry = desk.fleet.hosts().get(2);
        });
    }

    @Test
    void alsoIfTheBacklogLandsOnlyAfterAWhileAndTellsItsAge() {
        beginWith("");
        assertArrivalsAreMarked(slow -> {
            slow.tellsAge = true;
            landLate(slow);
        });
    }

    @Test
    void anAgeThatNoStallExplainsMarksNothing() {
        beginWith("");
        desk.sql(count("arrived", "TUMBLE(s, accepted_at, INTERVAL '2 s')"));
        Gateway old = new Gateway("old", 1, 200, 3_000);
        old.tellsAge = true;
        old.send(0);
        desk.world.runFor(20_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("arrived", 0L))))
                .isNotEmpty()
                .noneMatch(ResultLine.Window::gap);
    }

    @Test
    void aWriterThatIsAlwaysBehindKeepsAStallsMarksForTenMinutesAtMost() {
        desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw INT)");
        start = desk.now();
        Gateway old = new Gateway("old", 1, 200, 5_000);
        old.tellsAge = true;
        old.send(0);
        desk.world.runFor(10_000);
        pauseAll(1_000);
        long stalledAt = desk.now();
        desk.world.runFor(630_000);

        assertThat(desk.view(0).spells(0).delayedBefore() - stalledAt).isBetween(590_000L, 610_000L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ", WATERMARK FOR ts AS accepted_at - INTERVAL '2 s'",
                ", WATERMARK FOR ts AS accepted_at - INTERVAL '1 minute'"
            })
    void aWindowThatHoldsAStallButNotItsSlowBacklogIsMarked(String watermark) {
        desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw INT" + watermark + ")");
        desk.sql(count("arrived", "HOP(s, accepted_at, INTERVAL '5 s', INTERVAL '30 s')"));
        start = desk.now();
        boolean leads = desk.fleet.hosts().get(1).address().equals(desk.status().leader());
        Gateway slow = new Gateway("slow", leads ? 2 : 1, 440, 0);
        slow.send(0);
        desk.world.runFor(32_000);
        long stalledAt = desk.now();
        slow.entry.machine().pause();
        desk.world.runFor(5_000);
        slow.entry.machine().resume();
        desk.world.runFor(30_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("arrived", 0L))))
                .filteredOn(window ->
                        window.end() > stalledAt && Desk.valuesOf(window).get(0) < 58)
                .hasSizeGreaterThan(3)
                .as("the short windows")
                .allMatch(ResultLine.Window::gap);
    }

    @Test
    void whichAWatermarkShows() {
        begin(false);
        assertArrivalsAreMarked(this::landLate);
    }

    /** With no stamps to go by, it must land within as long again as the stall. */
    @Test
    void evenWithNoWatermark() {
        beginWith("");
        assertArrivalsAreMarked(slow -> {
            landLate(slow);
            slow.roundTripMs = 50;
        });
    }

    private void landLate(Gateway slow) {
        pauseAll(15_000);
        slow.roundTripMs = PERIOD_MS;
        desk.world.runFor(10_000);
        slow.roundTripMs = 200;
    }

    @Test
    void marksByArrivalEndAfterAsLongAgainAsTheStall() {
        beginWith("");
        desk.world.every(100, () -> desk.sendThrough(desk.fleet.hosts().get(2)));
        restartAll(15_000);
        long restartedAt = desk.now();
        desk.world.runFor(40_000);

        // Starting takes a few seconds, which count twice.
        assertThat(desk.view(0).spells(0).delayedBefore() - restartedAt).isBetween(15_000L, 23_000L);
    }

    @Test
    void statusSaysUntilWhenALongShutdownMarksThem() {
        beginWith("");
        restartAll(70_000);
        desk.world.runFor(10_000);
        String problem = String.join(" ", desk.status().problems());
        desk.world.runFor(80_000);

        Instant until = Instant.parse(problem.replaceAll(".*accepted_at are marked until (\\S+),.*", "$1"));
        assertThat(desk.view(0).spells(0).delayedBefore() - until.toEpochMilli())
                .isBetween(0L, 4_000L);
        assertThat(desk.status().problems()).isEmpty();
    }

    @Test
    void norDoMetersThatSendAtRandom() {
        beginWith("");
        Random random = new Random(1);
        int[] sent = {0};
        desk.world.every(50, () -> sendOnce(0, new ProducerNumber("meter" + random.nextInt(150), sent[0]++), 0));
        desk.world.runFor(20_000);
        pauseAll(1_000);
        desk.world.runFor(12_000);

        assertThat(desk.view(0).spells(0).delayedBefore()).isLessThan(desk.now() - 7_000);
    }

    private void beginWith(String watermark) {
        desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw INT" + watermark + ")");
        start = desk.now() + 2_000;
        new Gateway("quick", 0, 0, 0).send(0);
    }

    private void assertArrivalsAreMarked(Consumer<Gateway> outage) {
        desk.sql(count("arrived", "TUMBLE(s, accepted_at, INTERVAL '2 s')"));
        Gateway slow = new Gateway("slow", 1, 200, 0);
        slow.send(0);
        outage.accept(slow);
        desk.world.runFor(40_000);

        List<ResultLine.Window> windows = Desk.only(ResultLine.Window.class, desk.follow(new Cursor("arrived", 0L)));
        long usualRows = 2 * 2_000 / PERIOD_MS;
        List<ResultLine.Window> swollen = windows.stream()
                .filter(window -> Desk.valuesOf(window).get(0) > usualRows)
                .toList();
        assertThat(swollen).allMatch(ResultLine.Window::gap);
        assertThat(swollen.stream()
                        .mapToLong(window -> Desk.valuesOf(window).get(0) - usualRows)
                        .sum())
                .as("the rows that landed late, of the 60 that were held up")
                .isGreaterThanOrEqualTo(60 - usualRows);
        assertThat(windows).last().matches(window -> !window.gap());
    }

    @Test
    void aSecondStallSetsTheGatewayBackAndEndsNoMark() {
        begin(false);
        new Gateway("slow", 1, 300, 0).send(0);
        pauseAll(25_000);
        pauseAll(8_000);
        desk.world.runFor(90_000);

        assertWholeOrMarked();
    }

    /** Stragglers of every age leave only the gateway's gains to go by. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void norDoesOneThatIsLongerThanAHold(boolean restarts, boolean hasStragglers) {
        begin(false);
        new Gateway(null, 1, 200, 0).send(0);
        for (long ageMs = 3_000; hasStragglers && ageMs < 60_000; ageMs += ageMs / 3) {
            long age = ageMs;
            desk.world.every(3_000, () -> sendOnce(1, null, desk.now() - age));
        }
        for (int outage = 0; outage < 2; outage++) {
            if (restarts) {
                restartAll(25_000);
            } else {
                pauseAll(25_000);
            }
        }
        desk.world.runFor(60_000);

        assertWholeOrMarked();
    }

    /** Each request is a minute of data, so a hold that stopped this watermark would keep hours of windows open. */
    @Test
    void aHoldDoesNotPileUpTheWindowsOfABackfill() {
        define(true);
        desk.sendThrough(desk.fleet.hosts().get(2));
        long stamp = start - 20 * 3_600_000;
        for (int request = 0; request < 200; request++, stamp += 60_000) {
            if (request == 50) {
                desk.fleet.hosts().get(2).machine().pause();
            }
            Bytes rows = Bytes.of(("{\"ts\":" + stamp + "}\n").repeat(20).getBytes(StandardCharsets.UTF_8));
            desk.await(Objects.requireNonNull(desk.fleet.hosts().get(0).node())
                    .ingest("s", RecordFormat.NDJSON, rows, new ProducerNumber("backfill", request)));
            desk.world.runFor(50);
            assertThat(stamp - desk.view(0).watermarks(0).at(desk.view(0).time()))
                    .isLessThan(5 * 60_000);
        }
        assertThat(desk.view(0).spells(0).holds().lastUntil()).isGreaterThan(desk.now());
    }

    private void begin(boolean followsData) {
        define(followsData);
        new Gateway("quick", 0, 0, 0).send(0);
    }

    private void define(boolean followsData) {
        desk = new Desk(
                (followsData ? ON_DATA : ON_CLOCK) + count("q", "TUMBLE(s, ts, INTERVAL '1 s') WHERE kw IS NULL"));
        start = desk.now() - desk.now() % 1_000 + 2_000;
        Repeatable.watch(desk.fleet);
    }

    private void sendOnce(int entry, @Nullable ProducerNumber number, long stamp) {
        Bytes row = Bytes.of(("{\"kw\":1,\"ts\":" + stamp + "}").getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest",
                desk.fleet.hosts().get(entry),
                node -> node.ingest("s", RecordFormat.NDJSON, row, number),
                ack -> {},
                error -> {});
    }

    /** Those that an outage refuses are not sent again. */
    private void sendStragglers(long ageMs) {
        int[] sent = {0};
        desk.world.every(
                PERIOD_MS,
                () -> sendOnce(0, new ProducerNumber("straggler" + sent[0] % 2, sent[0]++ / 2), desk.now() - ageMs));
    }

    private void restartAll(long outageMs) {
        desk.world.runFor(8_000);
        desk.fleet.hosts().forEach(Host::hold);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(outageMs);
        desk.fleet.hosts().forEach(Host::release);
    }

    private void pauseAll(long outageMs) {
        desk.world.runFor(5_000);
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(outageMs);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
    }

    private void assertWholeOrMarked() {
        assertWholeOrMarked(0);
    }

    private void assertWholeOrMarked(long ageMs) {
        assertThat(shortAndUnmarked())
                .extracting(window -> window.end() - start)
                .isEmpty();
        assertMarksHaveEnded(ageMs);
    }

    private void assertWholeMarkedOrTold() {
        List<Notice> notices = desk.notices("q");
        assertThat(shortAndUnmarked())
                .allMatch(window -> notices.stream()
                        .anyMatch(notice -> notice.cause() == Notice.Cause.LATE
                                && notice.from() < window.end()
                                && window.start() < notice.to()));
        assertMarksHaveEnded(0);
    }

    private void assertMarksHaveEnded(long ageMs) {
        assertThat(windows()).last().matches(window -> !window.gap() && window.end() > desk.now() - ageMs - 5_000);
    }

    private List<ResultLine.Window> shortAndUnmarked() {
        return windows().stream()
                .filter(window -> !window.gap() && Desk.valuesOf(window).get(0) != 4)
                .toList();
    }

    private List<ResultLine.Window> windows() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", start)));
    }

    private final class Gateway {
        @Nullable
        String id;

        String address = "192.0.2.1";
        Host entry;
        long roundTripMs;
        private final long ageMs;
        boolean addsFreshRows;
        boolean tellsAge;

        Gateway(@Nullable String id, int node, long roundTripMs, long ageMs) {
            this.id = id;
            entry = desk.fleet.hosts().get(node);
            this.roundTripMs = roundTripMs;
            this.ageMs = ageMs;
        }

        void send(long number) {
            long stamp = start + number * PERIOD_MS;
            String text = "{\"ts\":" + stamp + "}\n" + (addsFreshRows ? "{\"kw\":1,\"ts\":" + desk.now() + "}" : "");
            Bytes rows = Bytes.of(text.getBytes(StandardCharsets.UTF_8));
            send(number, rows, Math.max(roundTripMs, stamp + ageMs - desk.now()));
        }

        private void send(long number, Bytes rows, long waitMs) {
            ProducerNumber numbered = id == null ? null : new ProducerNumber(id, number);
            desk.world.after(
                    waitMs,
                    () -> desk.fleet.call(
                            "ingest",
                            entry,
                            node -> {
                                if (tellsAge) {
                                    node.noteAge("s", desk.now() - (start + number * PERIOD_MS));
                                }
                                return ((Backend) node)
                                        .ingest("s", RecordFormat.NDJSON, rows, numbered, new Client(address, false));
                            },
                            ack -> send(number + 1),
                            error -> send(number, rows, 100 + roundTripMs)));
        }
    }
}

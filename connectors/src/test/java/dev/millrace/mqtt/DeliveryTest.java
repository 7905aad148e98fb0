package dev.millrace.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Outage;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryTest implements Delivery.Ledger {
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Integer> saved = new ArrayList<>();
    private final List<String> losses = new ArrayList<>();
    private final List<String> doubts = new ArrayList<>();
    private ModelBroker broker = new ModelBroker(random, 20, true);
    private Bookmark bookmark = Bookmark.NONE;
    private double killsPerSave;
    private long time;
    private long lostSince;
    private long heardAsOf;
    private int published;
    private int doubted;

    @ParameterizedTest
    @CsvSource({
        "1, true, true, 5, 2000",
        "20, true, true, 100, 2000",
        "16384, true, false, 200000, 8",
        "16384, true, true, 200000, 8",
        "1, false, false, 5, 2000",
        "20, false, false, 100, 2000"
    })
    void aKillBeforeOrAfterAnySaveLosesNothingAndRepeatsNothingUntold(
            int window, boolean countsUp, boolean areAlike, int mostInBurst, int bursts) {
        broker = new ModelBroker(random, window, countsUp);
        publish(50, areAlike);
        drain();
        killsPerSave = 0.1;
        for (int burst = 0; burst < bursts; burst++) {
            publish(1 + random.nextInt(mostInBurst), areAlike);
            drain();
        }

        assertThat(saved.stream()
                        .distinct()
                        .toList()
                        .equals(IntStream.range(0, published).boxed().toList()))
                .isTrue();
        assertThat(saved.size() - published).isLessThanOrEqualTo(countsUp ? 0 : doubted);
        assertThat(countsUp ? doubts : List.of()).isEmpty();
        assertThat(losses).isEmpty();
    }

    /** A checksum fits only if the broker has read each write of acknowledgments whole or not at all, and tells no equal messages apart. */
    @ParameterizedTest
    @CsvSource({
        "true, false, true, false, 0",
        "true, false, true, true, 0",
        "true, true, false, false, 1",
        "true, true, false, true, 100",
        "false, false, false, false, 100",
        "false, false, true, false, 100",
    })
    void whateverOrderAndIdsAResendHasNothingIsLostAndEachRepeatIsTold(
            boolean countsUp, boolean renumbers, boolean shuffles, boolean areAlike, int mostPercentRepeated) {
        bookmark = bookmark.inNewSessionAt(0);
        broker = new ModelBroker(random, 50, countsUp);
        broker.renumbers = renumbers;
        broker.shuffles = shuffles;
        broker.readsWholeWrites = renumbers && !areAlike;
        broker.mostInATake = 30;
        for (int burst = 0; burst < 1000; burst++) {
            killsPerSave = burst < 2 && areAlike ? 0 : 0.1;
            publish(1 + random.nextInt(100), areAlike);
            drain();
        }

        assertThat(saved.stream().distinct().count()).isEqualTo(published);
        assertThat(saved.size() - published)
                .as("repeats")
                .isLessThanOrEqualTo(doubted)
                .isLessThanOrEqualTo(published * mostPercentRepeated / 100);
        if (countsUp && !renumbers) {
            assertThat(saved).isSorted();
            assertThat(losses).isEmpty();
        }
    }

    /** An id that is late looks like one that was skipped, and so does the gap between two random ones. */
    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, true", "false, true, false", "false, false, false"})
    void aBrokerThatPausesLosesNothingAndRepeatsNothingUntold(boolean areRandom, boolean renumbers, boolean shuffles) {
        broker = new ModelBroker(random, 20, !areRandom);
        broker.takesRandomIds = areRandom;
        broker.renumbers = renumbers;
        broker.shuffles = shuffles;
        broker.pauses = true;
        broker.mostInATake = 4;
        killsPerSave = 0.1;
        for (int burst = 0; burst < 3000; burst++) {
            int count = 1 + random.nextInt(30);
            saved.clear();
            doubted = 0;
            publish(count, false);
            drain();

            assertThat(saved.stream().distinct().filter(number -> number >= published - count))
                    .as("saved of burst %d", burst)
                    .hasSize(count);
            assertThat(saved.size() - count).as("repeats in burst %d", burst).isLessThanOrEqualTo(doubted);
        }
    }

    /** Equal messages cannot be told apart, so only how many of each kind are saved counts. */
    @Test
    void aChecksumThatFitsByChanceLosesNothingAndRepeatsNothingUntold() {
        broker = new ModelBroker(random, 5, true);
        broker.renumbers = true;
        for (int burst = 0; burst < 3000; burst++) {
            killsPerSave = burst < 2 ? 0 : 0.2;
            int first = published;
            int[] kinds = random.ints(1 + random.nextInt(30), 0, 3).toArray();
            int[] surplus = new int[3];
            for (int kind : kinds) {
                broker.publish(published++, new byte[] {(byte) kind});
                surplus[kind]--;
            }
            saved.clear();
            doubted = 0;
            drain();
            saved.forEach(number -> surplus[kinds[number - first]]++);

            assertThat(IntStream.of(surplus)).as("burst %d", burst).allMatch(each -> each >= 0);
            assertThat(IntStream.of(surplus).sum()).as("burst %d", burst).isLessThanOrEqualTo(doubted);
        }
    }

    @Test
    void aKillSoonAfterADropRepeatsNothing() {
        broker = new ModelBroker(random, 20, true);
        publish(50, false);
        drain();
        publish(5, false);
        broker.drop(100);
        publish(5, false);
        broker.connect();
        Delivery delivery = new Delivery(broker, this);
        while (saved.size() < published) {
            delivery.step();
        }
        drain();

        assertThat(saved).hasSize(published);
    }

    @Test
    void aNewMessageWithTheIdAndContentOfTheLastIsNeverDropped() {
        broker = new ModelBroker(random, 1, false);
        publish(2, true);
        drain();
        killsPerSave = 0.2;
        publish(1000, true);
        drain();

        assertThat(saved.stream().distinct().count()).isEqualTo(published);
    }

    @Test
    void aDropIsToldFromBeforeItHappenedThoughOnlyALaterMessageShowsIt() {
        publish(5, false);
        drain();
        long stoppedAt = time;
        publish(1000, false);
        broker.drop(65_000);
        drain();
        publish(1, false);
        drain();

        assertThat(saved).hasSize(published);
        assertThat(losses).singleElement().asString().contains("skipped 65000 packet ids");
        assertThat(lostSince).isLessThanOrEqualTo(stoppedAt);
    }

    @Test
    @KnownBug(value = "XZ15", shows = "losses told")
    void aDropIsToldThoughNoLaterMessageComes() {
        bookmark = bookmark.inNewSessionAt(0);
        publish(50, false);
        broker.drop(30);
        drain();

        assertThat(losses).as("losses told").isNotEmpty();
    }

    @Test
    void aLinkThatAnswersNoPingDoesNotCountAsCaughtUp() {
        broker.connect();
        Delivery delivery = new Delivery(broker, this);
        long frozenAt = time;
        IntStream.range(0, 20).forEach(take -> delivery.step());
        publish(5, false);
        delivery.step();
        broker.drop(100);
        publish(1, false);
        drain();

        assertThat(losses).hasSize(1);
        assertThat(lostSince).isLessThanOrEqualTo(frozenAt);
    }

    @Test
    void whatIsReadAfterAPauseDoesNotShowThatTheLinkLivedThroughIt() {
        broker.connect();
        Delivery delivery = new Delivery(broker, this);
        time = 1_000;
        delivery.step();
        broker.acknowledge(new long[0]);
        broker.finish();

        time += 100_000;
        IntStream.range(0, 5).forEach(take -> delivery.step());

        assertThat(heardAsOf).isEqualTo(1_000);
    }

    @Test
    void aDropBeforeASessionsFirstMessageIsTold() {
        bookmark = bookmark.inNewSessionAt(0);
        broker.drop(3);
        publish(1, false);
        drain();

        assertThat(losses).singleElement().asString().contains("skipped 3 packet ids");
    }

    @Test
    void aLongBacklogOnASlowLinkDoesNotCountAsCaughtUp() {
        broker = new ModelBroker(random, Integer.MAX_VALUE, true);
        broker.mostInATake = 500;
        publish(200_000, false);
        broker.drop(100);
        publish(1, false);
        drain();

        assertThat(losses).hasSize(1);
        assertThat(lostSince).isZero();
    }

    @Test
    void messagesThatOnlySeemedSavedAreReadAgain() {
        publish(10, false);
        broker.connect();
        bookmark = Bookmark.parse("5 00000000ffff0005 HELD 4 true 0", "");
        drain();

        assertThat(saved).hasSize(10);
        assertThat(losses).hasSize(1);
    }

    /** That release stretched its reach by a round of ids for each one that was out of turn. */
    @Test
    void aReachOfAnEarlierReleaseProvesNothingOutOfTurn() {
        broker.drop(20_000);
        broker.shuffles = true;
        publish(10, false);
        broker.connect();
        bookmark = Bookmark.parse("5 00000000ffff4e25 HELD 131070 true 0", "");
        drain();

        assertThat(saved).hasSize(10);
    }

    @Test
    void theLastSavedMessageMayExpire() {
        publish(1, false);
        broker.connect();
        new Delivery(broker, this).step();
        publish(3, false);
        broker.connect();
        broker.forget(0);
        drain();

        assertThat(saved).containsExactly(0, 1, 2, 3);
        assertThat(losses).isEmpty();
    }

    private void publish(int count, boolean areAlike) {
        for (int end = published + count; published < end; published++) {
            broker.publish(published, (areAlike ? "pulse" : "n" + published).getBytes(StandardCharsets.UTF_8));
        }
    }

    private void drain() {
        broker.connect();
        Delivery delivery = new Delivery(broker, this);
        for (boolean isDrained = false; !isDrained; ) {
            try {
                isDrained = delivery.step() && (!broker.pauses || broker.isEmpty());
            } catch (Outage ended) {
                broker.connect();
                delivery = new Delivery(broker, this);
            }
        }
    }

    @Override
    public Bookmark bookmark() {
        return bookmark;
    }

    @Override
    public long savedAt() {
        return time;
    }

    @Override
    public void save(List<Message> messages, Bookmark next) {
        maybeDie();
        messages.forEach(message -> saved.add(broker.numberOf(message)));
        bookmark = Bookmark.parse(next.text(), next.proofs());
        time++;
        maybeDie();
    }

    @Override
    public void onHeardAsOf(long at) {
        heardAsOf = at;
    }

    @Override
    public void tellOfLoss(String what) {
        losses.add(what);
        lostSince = bookmark.completeAt();
    }

    @Override
    public void tell(String what) {
        doubts.add(what);
        doubted += Integer.parseInt(what.replaceAll("\\D", ""));
    }

    @Override
    public <T> T whileWaiting(Supplier<T> wait) {
        return wait.get();
    }

    private void maybeDie() {
        if (random.nextDouble() < killsPerSave / 2) {
            throw new Outage("killed");
        }
    }
}

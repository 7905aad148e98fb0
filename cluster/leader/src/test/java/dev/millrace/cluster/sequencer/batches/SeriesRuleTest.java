package dev.millrace.cluster.sequencer.batches;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.RefusedLines;
import dev.millrace.records.RefusedLines.Cause;
import dev.millrace.records.Schema;
import dev.millrace.records.text.LineProtocol;
import dev.millrace.records.text.Precision;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bodies go through the real reader. Stamps are in seconds. */
class SeriesRuleTest {
    private static final Name M = Name.unquoted("m");
    private static final List<Column> COLUMNS = List.of("k", "a", "b", "c").stream()
            .map(name -> new Column(Name.unquoted(name), ColumnType.BIGINT))
            .toList();
    private static final long NOW_S = 1_800_000_000;

    private record Judged(int taken, List<RefusedLines> refused) {}

    private RecentPoints others = new RecentPoints();
    private Conditions conditions = new Conditions(others);
    private SeriesRule.Target target = new SeriesRule.Target(3, false, true);
    private SeriesRule.Moment now = new SeriesRule.Moment(0, 1000 * NOW_S);
    private long deliveries;

    @Test
    void aSeriesHasOneRowForEachStampAndEveryOtherLineIsARepeatOrRefused() {
        assertThat(send("m,k=1 a=3 10\nm,k=2 a=3 10")).isEqualTo(taken(2));
        restart();
        assertThat(send("m,k=1 a=3i 10\nm,k=1 a=3 9\nm,k=2 a=4 10")).isEqualTo(refused(1, 2, 3, Cause.TAKEN));
        assertThat(send("m,k=1 b=1 10")).isEqualTo(refused(0, 0, 1, Cause.TAKEN));
        assertThat(send("m,k=1 b=1 10")).as("its retry").isEqualTo(refused(0, 0, 1, Cause.TAKEN));
        target = new SeriesRule.Target(4, false, true);
        assertThat(send("m,k=1 b=1 10")).as("in another stream").isEqualTo(taken(1));
    }

    @Test
    void theLinesOfASplitPointAreRepeatsHoweverTheyAreCut() {
        assertThat(send("m a=1 10\nm b=2 10\nm a=1 11\nm c=3 10")).isEqualTo(taken(2));
        restart();
        assertThat(send("m c=3 10\nm b=2 10")).isEqualTo(taken(0));
        assertThat(send("m a=1 10")).isEqualTo(taken(0));
        assertThat(send("m a=1 11\nm b=2 11\nm a=1 12")).isEqualTo(refused(1, 1, 2, Cause.TAKEN));
    }

    @Test
    void aPointGainsEachFieldOnceWhereverItsLinesAreCut() {
        target = new SeriesRule.Target(3, false, false, 0, 0, true);
        assertThat(send("m,k=1 a=1 10\nm,k=2 a=1 10")).isEqualTo(taken(2));
        restart();
        assertThat(send("m,k=1 b=2 10\nm,k=3 a=1 10")).isEqualTo(taken(2));
        restart();
        assertThat(send("m,k=1 b=2 10\nm,k=1 a=1 10")).as("a retry").isEqualTo(taken(0));
        assertThat(send("m,k=1 a=1 10")).as("a retry of its first line").isEqualTo(taken(0));
        assertThat(send("m,k=1 b=3 10")).isEqualTo(refused(0, 0, 1, Cause.TAKEN));
        assertThat(send("m,k=1 a=1,c=3 10")).isEqualTo(refused(0, 0, 1, Cause.TAKEN));
        assertThat(send("m,k=1 b=2 10\nm,k=1 c=3 10")).isEqualTo(refused(0, 1, 2, Cause.ADDS_FIELDS));
        assertThat(send("m,k=1 c=3 10")).isEqualTo(taken(1));
        forgetAll();
        assertThat(send("m,k=2 b=2 10")).isEqualTo(refused(0, 0, 1, Cause.FORGOTTEN));
    }

    @Test
    void aTablesPointGainsFieldsOnlyWhileItIsTheNewest() {
        target = new SeriesRule.Target(3, true, false, 0, 0, true);
        assertThat(send("m,k=1 a=1 10")).isEqualTo(taken(1));
        assertThat(send("m,k=1 b=2 10")).isEqualTo(taken(1));
        assertThat(send("m,k=1 a=5 11")).isEqualTo(taken(1));
        assertThat(send("m,k=1 c=3 10")).isEqualTo(refused(0, 0, 1, Cause.SUPERSEDED));
    }

    @Test
    void aPointFromBeforeItsFieldsWereNotedGainsNone() {
        assertThat(send("m,k=1 a=1 10")).isEqualTo(taken(1));
        target = new SeriesRule.Target(3, false, false, 0, 0, true);
        assertThat(send("m,k=2 a=1 10\nm,k=1 a=2 10")).isEqualTo(refused(1, 1, 2, Cause.TAKEN));
    }

    @Test
    void aRetryThatIsCutAnewAfterTheLimitIsRefusedAndAWholeOneIsARepeat() {
        String body = "m,k=0 a=1 10\nm,k=0 a=1 11";
        send(body);
        sendAll(Limits.REMEMBERED_POINTS + 10_000, point -> "m,k=" + point % 1000 + " a=1 " + (20 + point / 1000));
        restart();
        assertThat(send(body)).isEqualTo(taken(0));
        assertThat(send(body + "\nm,k=0 a=1 9000\nm,k=1 a=1 10")).isEqualTo(refused(2, 0, 2, Cause.FORGOTTEN));
    }

    @Test
    void writersOfManyStretchesOfHistoryAllGoInBesideLivePoints() {
        for (int step = 0; step < 300; step++) {
            for (int writer = 0; writer < 64; writer++) {
                long stamp = NOW_S - 300L * writer + (writer % 2 == 0 ? step : 299 - step);
                assertThat(send("m,k=1 a=1 " + stamp + "\nm,k=2 a=1 " + stamp)).isEqualTo(taken(2));
            }
            if (step % 5 == 0 && step < 280) {
                forgetAll();
            }
        }
    }

    @Test
    void stampsFromAWrongClockCloseNoHoleOverThePresent() {
        sendAll(2000, point -> "m a=1 " + (NOW_S + (point - 1000) * 86_400L + 600));
        forgetAll();
        assertThat(send("m a=1 " + NOW_S)).isEqualTo(taken(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noPointIsTakenTwiceWhateverIsForgotten(int seed) {
        Random random = new Random(seed);
        Set<String> taken = new HashSet<>();
        for (int round = 0; round < 20_000; round++) {
            String series = "m,k=" + random.nextInt(3);
            int stamp = random.nextInt(20_000);
            Judged judged = send(series + " a=" + round + " " + stamp);
            assertThat(judged.taken() + judged.refused().size()).isOne();
            assertThat(judged.taken() == 0 || taken.add(series + " " + stamp)).isTrue();
            if (round % 1000 == 999) {
                forgetAll();
                restart();
            }
        }
        assertThat(taken).hasSizeGreaterThan(2000);
    }

    @Test
    void pastTheLimitOfSeriesNewerPointsStillGoInAndNoneCountsTwice() {
        int series = Limits.REMEMBERED_SERIES + 1000;
        for (int stamp = 10; stamp < 13; stamp++) {
            String rest = " a=1 " + stamp;
            sendAll(series, k -> "m,k=" + k + rest);
            forgetAll();
        }
        restart();
        assertThat(send("m,k=0 a=1 10\nm,k=400000 a=1 11\nm,k=" + (series - 1) + " a=1 12\nm,k=0 a=1 13"))
                .isEqualTo(refused(1, 0, 3, Cause.FORGOTTEN));
    }

    @Test
    void aTableTakesNoPointThatIsOlderThanItsKeysNewest() {
        target = new SeriesRule.Target(3, true, true);
        assertThat(send("m k=1,a=16 10\nm k=1,a=18 12")).isEqualTo(taken(2));
        restart();
        assertThat(send("m k=1,a=16 10\nm k=1,a=17 11\nm k=2,a=17 11")).isEqualTo(refused(1, 1, 2, Cause.SUPERSEDED));
    }

    @Test
    void anUnstampedPointBarsOlderOnesForItsKey() {
        target = new SeriesRule.Target(3, true, true);
        send("m k=1,a=18");
        restart();
        assertThat(send("m k=1,a=17 %d\nm k=2,a=17 10\nm k=1,a=19 %d".formatted(NOW_S - 1, NOW_S)))
                .isEqualTo(refused(2, 0, 1, Cause.SUPERSEDED));
    }

    @Test
    void rowsThatWereNotSeenBarOlderPointsButNoRetryOrLaterPoint() {
        target = new SeriesRule.Target(3, true, true);
        send("m k=1,a=16 10");
        conditions.series().noteUnseenRows(3, now);
        restart();
        assertThat(send("m k=1,a=16 10\nm k=2,a=17 %d\nm k=1,a=19 %d".formatted(NOW_S - 1, NOW_S)))
                .isEqualTo(refused(1, 1, 2, Cause.SUPERSEDED));
    }

    @Test
    void theUpgradeBarsOlderPointsOfATableThatExists() {
        target = new SeriesRule.Target(3, true, false);
        ClusterView view = new ClusterView();
        view.apply(new Tick(1, now.time(), List.of(), List.of(), List.of()));
        view.apply(new Change.TableChanged(TableInfo.created(3, 0)));
        conditions.series().onChange(new Change.EditionBegun(Edition.SEVENTH, now.time()), view);
        assertThat(send("m k=1,a=17 %d\nm k=1,a=19 %d".formatted(NOW_S - 1, NOW_S)))
                .isEqualTo(refused(1, 0, 1, Cause.SUPERSEDED));
    }

    @Test
    void aStampFromFarAheadDoesNotFreezeATablesKey() {
        target = new SeriesRule.Target(3, true, true);
        send("m k=1,a=1 " + (NOW_S + 9_000_000));
        assertThat(send("m k=1,a=2 " + (NOW_S + 8_999_990))).isEqualTo(refused(0, 0, 1, Cause.SUPERSEDED));
        assertThat(send("m k=1,a=3 " + NOW_S)).isEqualTo(taken(1));
    }

    @Test
    void aBreakersSecondTripCountsThoughItsLineCameBefore() {
        for (String state : List.of("m,k=7 a=1", "m,k=7 a=0", "m,k=7 a=1")) {
            assertThat(send(state)).isEqualTo(taken(1));
            restart();
        }
    }

    @Test
    void anEarlierReleasesRepeatedLineIsRefusedUntilTheUpgradeIsFinalized() {
        StreamInfo stream = new StreamInfo(3, M, new Schema(COLUMNS, false), 0, 0);
        ClusterView view = new ClusterView();
        view.apply(new Change.EditionBegun(Edition.SEVENTH, 1));
        assertThat(SeriesRule.Target.of(stream, view).checksUnstamped()).isFalse();
        view.apply(new Change.EditionBegun(Edition.EIGHTH, 2));
        target = SeriesRule.Target.of(stream, view);
        assertThat(sendAsEarlierRelease("m a=1\nm a=1")).isEqualTo(taken(2));
        forgetAll();
        restart();
        assertThat(sendAsEarlierRelease("m a=1")).isEqualTo(refused(0, 0, 1, Cause.MAY_BE_RETRY));

        Change ninth = new Change.EditionBegun(Edition.NINTH, 3);
        view.apply(ninth);
        conditions.series().onChange(ninth, view);
        target = SeriesRule.Target.of(stream, view);

        assertThat(sendAsEarlierRelease("m a=1")).isEqualTo(taken(1));
        assertThat(conditions.series().snapshot().unstamped()).isEmpty();
    }

    @Test
    void aStampFromWhileAnEarlierReleaseFedTheStreamCannotBeChecked() {
        StreamInfo stream = new StreamInfo(3, M, new Schema(COLUMNS, false), 0, 0);
        ClusterView view = new ClusterView();
        view.apply(new Change.EditionBegun(Edition.SEVENTH, 20_000));
        target = SeriesRule.Target.of(stream, view, now.time());
        conditions.sift(read("m a=1 10", 0, false).lines(), target, now);
        assertThat(send("m a=1 18")).as("before the upgrade is finalized").isEqualTo(taken(1));
        view.apply(new Change.EditionBegun(Edition.EIGHTH, 20_000));
        target = SeriesRule.Target.of(stream, view, 30_000);
        assertThat(send("m a=1 19")).as("a collector's backlog").isEqualTo(taken(1));

        target = SeriesRule.Target.of(stream, view, now.time());

        assertThat(send("m a=2 10")).isEqualTo(refused(0, 0, 1, Cause.FORGOTTEN));
        assertThat(send("m a=2 20")).isEqualTo(taken(1));
    }

    /** That release kept only a hash of the whole line. */
    @Test
    void aCorrectionOfHistoryThatAnEarlierReleaseTookIsRefused() {
        ClusterView view = new ClusterView();
        for (Edition edition : List.of(Edition.SEVENTH, Edition.EIGHTH, Edition.NINTH)) {
            view.apply(new Change.EditionBegun(edition, 20_000));
        }
        Schema schema = new Schema(COLUMNS, false);
        target = SeriesRule.Target.of(new StreamInfo(3, M, schema, 15_000, 0), view, now.time());
        conditions.sift(read("m a=1 10", 0, false).lines(), target, now);

        assertThat(send("m a=2 10")).as("the correction").isEqualTo(refused(0, 0, 1, Cause.FORGOTTEN));
        assertThat(send("m a=2 20")).as("a live point").isEqualTo(taken(1));
        target = SeriesRule.Target.of(new StreamInfo(4, M, schema, 20_000, 0), view, now.time());
        assertThat(send("m a=2 10")).as("history in a later stream").isEqualTo(taken(1));
    }

    @Test
    void oneFastClockBarsOnlyItsOwnKeyWhenTheSeriesAreTooMany() {
        target = new SeriesRule.Target(3, true, true);
        String key = "m," + COLUMNS.get(0).name().written() + "=";
        send(key + "-1 a=1 " + (NOW_S + 7200));
        sendAll(Limits.REMEMBERED_SERIES + 10, meter -> key + meter + " a=1 " + (NOW_S - 5));
        restart();

        assertThat(send(key + "1 a=2 " + (NOW_S - 1))).isEqualTo(taken(1));
        assertThat(send(key + "2 a=2 " + (NOW_S - 6) + "\n" + key + "-1 a=2 " + NOW_S))
                .isEqualTo(refused(0, 0, 2, Cause.SUPERSEDED));
    }

    @Test
    void aRepeatDoesNotSpeakForItsStampAgain() {
        send("m a=1 3600");
        StampSummary.Run sound = new StampSummary.Run(10_000, 10_000, 1);
        StampSummary whole = new StampSummary(List.of(sound, new StampSummary.Run(3_600_000, 3_600_000, 1)), 2, 10_000);
        Sifting sifting = conditions.sift(read("m a=1 10\nm a=1 3600", 9, false), target, now);

        assertThat(sifting.narrow(whole, new long[] {10_000, 3_600_000}).runs())
                .filteredOn(run -> run.rows() > 0)
                .containsExactly(sound);
    }

    @Test
    void aNumberTellsARetryFromANewReading() {
        assertThat(judge(read("m a=1", 1, true))).isEqualTo(taken(1));
        assertThat(judge(read("m a=1", 2, true))).isEqualTo(taken(1));
        assertThat(judge(read("m a=1", 1, true))).isEqualTo(taken(0));
    }

    @Test
    void thereIsNoLimitOnDifferentUnstampedLines() {
        sendAll(260_000, point -> "m a=" + point);
    }

    @Test
    void aLineThatAnEarlierReleaseTookIsARepeat() {
        conditions.sift(read("m a=1 10\nm a=1 11", 0, false).lines(), target, now);
        assertThat(send("m a=1 10\nm a=1 12\nm a=1 11\nm b=1 11")).isEqualTo(refused(1, 3, 4, Cause.TAKEN));
    }

    private static Judged taken(int rows) {
        return new Judged(rows, List.of());
    }

    private static Judged refused(int rowsTaken, int from, int to, Cause cause) {
        return new Judged(rowsTaken, List.of(new RefusedLines(from, to, cause)));
    }

    private void sendAll(int count, IntFunction<String> line) {
        for (int from = 0; from < count; from += 10_000) {
            int to = Math.min(count, from + 10_000);
            assertThat(send(IntStream.range(from, to).mapToObj(line).collect(Collectors.joining("\n"))))
                    .isEqualTo(taken(to - from));
        }
    }

    private Judged send(String body) {
        return judge(read(body, ++deliveries, false));
    }

    private Judged sendAsEarlierRelease(String body) {
        Condition.SeriesPoints read = read(body, ++deliveries, false);
        return judge(new Condition.SeriesPoints(read.lines(), null, read.places(), read.joined(), true));
    }

    private Condition.SeriesPoints read(String body, long id, boolean isNumbered) {
        Schema schema = target.isTable() ? Schema.ofTable(COLUMNS, false, List.of(0)) : new Schema(COLUMNS, false);
        LineProtocol.Delivery delivery = new LineProtocol.Delivery(
                Bytes.of(body.getBytes(UTF_8)), Precision.SECONDS, "test", new UUID(id, id), isNumbered);
        return LineProtocol.sort(delivery, Map.of("m", new LineProtocol.Target(M, schema)), 0)
                .rows()
                .get(M)
                .condition();
    }

    private Judged judge(Condition.SeriesPoints request) {
        Sifting sifting = conditions.sift(request, target, now);
        int taken = request.rowCount();
        for (int pair = 0; pair < sifting.rows().size(); pair += 2) {
            taken -= sifting.rows().getInt(pair + 1) - sifting.rows().getInt(pair);
        }
        return new Judged(taken, new ArrayList<>(sifting.refused()));
    }

    private void forgetAll() {
        now = new SeriesRule.Moment(now.tickIndex() + RecentPoints.KEPT_TICKS + 1, now.time());
        conditions.forgetOld(now);
    }

    private void restart() {
        Codec<SeriesRule.Saved> codec = Codec.of(SeriesRule.Saved.class);
        Bytes series = codec.encode(conditions.series().snapshot());
        Conditions.Saved bodies = conditions.snapshot();
        List<RecentPoints.SavedBlock> lines = others.snapshot();
        others = new RecentPoints();
        others.restore(lines);
        conditions = new Conditions(others);
        conditions.restore(bodies);
        conditions.series().restore(codec.decode(series));
    }
}

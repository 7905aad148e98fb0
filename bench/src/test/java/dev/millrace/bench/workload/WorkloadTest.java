package dev.millrace.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private final Workload workload = Workload.of(11, new Load(2_000_000, 10_000, 50_000, 1000, 20, 100));

    @Test
    void offersTheCalmRateAndThenFiveTimesIt() {
        assertThat((double) workload.schedule().totalRows())
                .isCloseTo(10 * 400_000 + 50 * 2_000_000, within(200_000.0));
    }

    @Test
    void aShuffleGivesEachMeterOneProducerAndKeepsTheRateAndTheSkew() {
        Workload shuffled = Workload.of(11, new Load(2_000_000, 0, 1000, 0, 0, 1000, 100, 100, true));
        int[] owners = new int[Grid.REGIONS * Grid.METERS_PER_REGION];
        long[] byFeeder = new long[Grid.FEEDERS];
        Readings readings = new Readings();
        for (int producer = 0; producer < 1000; producer++) {
            BitSet regions = new BitSet();
            for (long beat = 0; beat < 10; beat++) {
                shuffled.generator()
                        .fill(shuffled.schedule().requests(producer, beat).get(0), 0, readings);
                for (int row = 0; row < readings.count; row++) {
                    int meter = readings.region[row] * Grid.METERS_PER_REGION + readings.meter[row];
                    owners[meter] = owners[meter] == 0 || owners[meter] == producer + 1 ? producer + 1 : -1;
                    byFeeder[meter / Grid.METERS_PER_FEEDER]++;
                    regions.set(readings.region[row]);
                }
            }
            assertThat(regions.cardinality()).isEqualTo(Grid.REGIONS);
        }

        assertThat(IntStream.of(owners).min()).hasValue(0);
        assertThat(LongStream.of(byFeeder).sum()).isCloseTo(2_000_000, within(5000L));
        // Under Zipf(1.0), the first of 250 feeders has 16.4% of the storm.
        assertThat(LongStream.of(byFeeder).max().orElseThrow()).isCloseTo(262_000, within(4000L));
    }

    @Test
    void movesTheStormAmongFourRegions() {
        List<Integer> visited = LongStream.of(9_999, 10_000, 20_000, 30_000, 40_000, 50_000)
                .mapToObj(workload.schedule()::stormRegionAt)
                .toList();

        assertThat(visited.get(0)).isEqualTo(Schedule.NO_REGION);
        assertThat(visited.subList(1, 5))
                .doesNotHaveDuplicates()
                .isEqualTo(workload.schedule().stormRegions());
        assertThat(visited.get(5)).isEqualTo(visited.get(1));
    }

    @Test
    void splitsALargeBeatWithoutLosingRows() {
        Schedule schedule = new Schedule(5, new Load(100_000_000, 0, 1000, 40, 100, 100), Schedule.MAX_REQUEST_ROWS);

        List<Request> parts = schedule.requests(schedule.stormRegions().get(0), 3);

        assertThat(parts).allMatch(part -> part.rows() <= Schedule.MAX_REQUEST_ROWS);
        assertThat(parts.stream().mapToLong(Request::calmRows).sum()).isEqualTo(50_000);
        assertThat(parts.stream().mapToLong(Request::stormRows).sum()).isEqualTo(8_000_000);
        assertThat(parts.stream().map(Request::number)).doesNotHaveDuplicates();
        assertThat(schedule.mostRequestsIn(300, schedule.stormRegions().get(0))).isEqualTo(4 * parts.size());
    }

    @Test
    void drawsTheTableOfQueriesAtAnyScale() {
        for (QueryKind kind : QueryKind.MIXED) {
            assertThat(workload.queries().standing(40_000))
                    .filteredOn(query -> query.kind() == kind)
                    .hasSize(kind.inFullMix());
        }
        assertThat(workload.queries().standing(100).stream().map(StormQuery::kind))
                .hasSize(100)
                .containsAll(QueryKind.MIXED);
    }

    @Test
    void drawsReadingsAsTheStormIsDefined() {
        Request second = new Request(3, 9, 0, 10_000, 1_600_000);
        Readings readings = new Readings();
        double[] kwByMeter = new double[Grid.METERS_PER_REGION];
        int[] rowsByFeeder = new int[Grid.FEEDERS_PER_REGION];
        int sags = 0;
        int aboveMedian = 0;
        for (int done = 0; done < second.rows(); done += readings.count) {
            workload.generator().fill(second, done, readings);
            for (int row = 0; row < readings.count; row++) {
                kwByMeter[readings.meter[row]] += readings.kw[row];
                rowsByFeeder[readings.meter[row] / Grid.METERS_PER_FEEDER]++;
                sags += readings.voltage[row] <= 215 ? 1 : 0;
                aboveMedian += readings.kw[row] > 2 ? 1 : 0;
            }
        }
        Arrays.sort(rowsByFeeder);
        double threshold = workload.queries().standing(40_000).get(0).threshold();

        assertThat(sags).isCloseTo(1610, within(150));
        assertThat(aboveMedian).isCloseTo(805_000, within(15_000));
        assertThat((double) rowsByFeeder[249] / rowsByFeeder[240]).isCloseTo(10, within(0.3));
        assertThat(Arrays.stream(kwByMeter).filter(sum -> sum > threshold).count())
                .isCloseTo(500, within(40L));
    }
}

package dev.millrace.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.QueryKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VariedMixTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aRecordMatchesAboutThirtyQueriesAndOnlyThoseThatNameItsSite(long seed) {
        Mix mix = VariedMix.of(seed);
        NaivePass pass = NaivePass.over(mix.layout(), queriesOf(mix, seed), 1500, seed);

        assertThat(pass.surprises()).isEmpty();
        assertThat(pass.matchesForARecord()).isBetween(27.0, 33.0);
    }

    @Test
    void someSitesHaveAFewQueriesAndOthersAboutTwoHundred() {
        int[] bySite = new int[Grid.FEEDERS];
        queriesOf(VariedMix.of(1), 1)
                .forEach(query -> IntStream.of(((MixQuery) query).sites).forEach(site -> bySite[site]++));

        assertThat(IntStream.of(bySite).filter(queries -> queries <= 2).count()).isGreaterThan(100);
        assertThat(IntStream.of(bySite).max().orElseThrow()).isGreaterThan(200);
    }

    @Test
    void mostQueriesHaveASelectListOfTheirOwn() {
        List<String> lists = queriesOf(VariedMix.of(1), 1).stream()
                .map(query -> query.definition("s").replaceFirst(" FROM .*", ""))
                .toList();

        assertThat(lists.stream().distinct().count()).isGreaterThan(lists.size() / 2);
    }

    private static List<Query> queriesOf(Mix mix, long seed) {
        return IntStream.range(0, QueryKind.FULL_MIX)
                .mapToObj(id -> mix.standing(seed, id))
                .toList();
    }
}

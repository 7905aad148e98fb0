package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Seeds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Every query tried on a sample of records. The reference tries a query only on the sites that it names, and this shows
 * that it matches no others.
 */
public record NaivePass(double matchesForARecord, List<String> surprises) {
    private static final int MOST_SURPRISES = 10;

    public static NaivePass over(Layout layout, List<Query> queries, int records, long seed) {
        Random random = Seeds.random(seed, "sample");
        List<Row> rows = new ArrayList<>();
        while (rows.size() < records) {
            Row row = layout.newRow();
            layout.draw(
                    random.nextInt(Grid.REGIONS), random.nextInt(Grid.METERS_PER_REGION), random.nextLong(), 0, row);
            rows.add(row);
        }
        record Match(MixQuery query, int site) {}
        List<Match> matches = queries.parallelStream()
                .map(MixQuery.class::cast)
                .flatMap(query -> rows.stream().filter(query.filter::holds).map(row -> new Match(query, row.site)))
                .toList();
        List<String> surprises = matches.stream()
                .filter(match -> Arrays.binarySearch(match.query.sites, match.site) < 0)
                .limit(MOST_SURPRISES)
                .map(match -> "the reference would not try site " + match.site + ", which matches " + match.query)
                .toList();
        return new NaivePass((double) matches.size() / records, surprises);
    }
}

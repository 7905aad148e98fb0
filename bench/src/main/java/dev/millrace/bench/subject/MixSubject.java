package dev.millrace.bench.subject;

import dev.millrace.bench.mix.LateRecords;
import dev.millrace.bench.mix.Mix;
import dev.millrace.bench.mix.MixReference;
import dev.millrace.bench.mix.NaivePass;
import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Seeds;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.records.ColumnBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A mix, sent on the storm's schedule. Each feeder of the storm is a site of the mix. */
public final class MixSubject implements Subject {
    /** How many pairs of a record and a query the naive pass tries. */
    private static final long SAMPLED_PAIRS = 100_000_000;

    private final Mix mix;
    private final ReadingGenerator generator;
    private final long seed;
    private final int nearMisses;

    public MixSubject(Mix mix, ReadingGenerator generator, long seed, int nearMisses) {
        this.mix = mix;
        this.generator = generator;
        this.seed = Seeds.random(seed, "mix").nextLong();
        this.nearMisses = nearMisses;
    }

    @Override
    public List<StreamColumn> columns() {
        return mix.layout().columns();
    }

    @Override
    public String streamDefinition() {
        return mix.layout().streamDefinition();
    }

    @Override
    public List<String> tableStatements(String stream) {
        return mix.layout().tableStatements(stream);
    }

    @Override
    public void fill(Readings readings, long dueAt, ColumnBatch into) {
        mix.layout().fill(readings, dueAt, into);
    }

    /** The near misses come after the others, which are the same with them and without. */
    @Override
    public List<Query> standing(int count) {
        return IntStream.range(0, count + nearMisses)
                .<Query>mapToObj(id -> id < count ? mix.standing(seed, id) : mix.nearMiss(seed, id))
                .toList();
    }

    @Override
    public Query passing(int id) {
        return mix.passing(seed, id);
    }

    @Override
    public Query ofNewShape(int id) {
        return mix.ofNewShape(seed, id);
    }

    @Override
    public List<String> labels() {
        return mix.labels();
    }

    @Override
    public Reference reference(int region, List<LiveQuery> queries, long startedAt, Consumer<ExpectedWindow> out) {
        return new MixReference(mix.layout(), region, queries, generator, startedAt, out);
    }

    @Override
    public boolean canBeLate(AcceptedRequest accepted, long startedAt) {
        return accepted.late() == LateRecords.countIn(accepted, mix.layout(), generator, startedAt);
    }

    @Override
    public List<String> falseAssumptions(List<Query> queries) {
        int records = (int) Math.min(Grid.FEEDERS, SAMPLED_PAIRS / Math.max(1, queries.size()));
        return NaivePass.over(mix.layout(), queries, records, seed).surprises();
    }
}

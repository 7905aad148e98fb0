import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.patterns.PatternMaker;
import dev.millrace.simulator.patterns.PatternSpec;
import dev.millrace.simulator.patterns.PatternSpec.Event;
import dev.millrace.simulator.patterns.SerialPattern;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.StoredPlan;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;

/**
 * Gives the same MATCH_RECOGNIZE clauses and rows to Millrace's engine and to Flink SQL, each with one thread for its operators. Its arguments are
 * {@code answers FIRST_SEED COUNT} or {@code speed PATTERNS ROWS}.
 */
public final class AgainstFlink {
    private static final Lane LANE = Lane.LONG_PANES;
    private static final long START = 1_000_000;
    private static final Queue<String> FROM_FLINK = new ConcurrentLinkedQueue<>();

    /** Row {@code id} of a run. Where {@code sags} is set they are readings, and one in a thousand is low. */
    record Rows(long seed, long count, int keys, boolean sags) implements Serializable {
        Event get(long id) {
            SplittableRandom random = new SplittableRandom(seed * 1_000_000_007 + id);
            if (sags) {
                return new Event(START + id * 1000 / keys, id % keys, id, random.nextInt(1000) == 0 ? random.nextLong(180, 215) : 230);
            }
            return new Event(START + 10 * id, random.nextInt(keys), id, random.nextInt(20) == 0 ? null : (Long) random.nextLong(10));
        }
    }

    public static void main(String[] arguments) throws Exception {
        int first = Integer.parseInt(arguments[1]);
        int second = Integer.parseInt(arguments[2]);
        if (arguments[0].equals("answers")) {
            compareAnswers(first, second);
        } else {
            compareSpeed(first, second);
        }
    }

    private static void compareAnswers(long firstSeed, int count) throws Exception {
        Map<String, IntSummaryStatistics> verdicts = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + count; seed++) {
            boolean isExclusive = seed % 2 == 0;
            PatternSpec spec = PatternMaker.drawPlain(new Dice(new SplittableRandom(seed)), isExclusive);
            Rows rows = new Rows(seed, 1000, 4, false);
            List<String> own = millrace(List.of(spec.sql("ts")), rows);
            List<String> standard = SerialPattern.run(spec, LongStream.range(0, rows.count).mapToObj(rows::get).toList())
                    .byEnd().values().stream()
                    .flatMap(List::stream)
                    .map(match -> 0 + " " + match.values())
                    .sorted()
                    .toList();
            if (!own.equals(standard)) {
                throw new AssertionError("Millrace differs from backtracking at seed " + seed);
            }
            String verdict;
            String detail;
            try {
                List<String> theirs = flink(List.of(spec.sql("ts")), rows);
                verdict = own.equals(theirs) ? "same" : "different";
                detail = "only Millrace: " + someNotIn(own, theirs) + "\n  only Flink: " + someNotIn(theirs, own);
            } catch (Exception failure) {
                Throwable cause = failure;
                while (cause.getCause() != null) {
                    cause = cause.getCause();
                }
                verdict = "failed in Flink";
                detail = cause.toString().lines().findFirst().orElseThrow();
            }
            verdicts.computeIfAbsent((isExclusive ? "No row fits two variables, " : "Some rows fit several, ") + verdict, absent -> new IntSummaryStatistics())
                    .accept(own.size());
            if (!verdict.equals("same")) {
                System.out.printf("seed %d, %s: %s%n  %s%n", seed, verdict, spec.sql("ts"), detail);
            }
        }
        verdicts.forEach((verdict, matches) -> System.out.printf("%s: %d patterns, %d matches%n", verdict, matches.getCount(), matches.getSum()));
    }

    private static String someNotIn(List<String> some, List<String> others) {
        List<String> extra = some.stream().filter(row -> !others.contains(row)).toList();
        return extra.size() + " of " + some.size() + " " + extra.stream().limit(2).toList();
    }

    /** The first round warms both up. */
    private static void compareSpeed(int patterns, int rowCount) throws Exception {
        List<String> clauses = IntStream.range(0, patterns)
                .mapToObj(number -> """
                        MATCH_RECOGNIZE (PARTITION BY k ORDER BY ts MEASURES S.id AS began, MIN(L.x) AS lowest, E.id AS ended
                        AFTER MATCH SKIP PAST LAST ROW PATTERN (S L* E) DEFINE S AS S.x < 207 AND MOD(S.k, %d) = %d, L AS L.x <= 212, E AS E.x > 212)
                        """.formatted(patterns, number))
                .toList();
        for (int round = 0; round < 3; round++) {
            Rows rows = new Rows(round, rowCount, 100_000, true);
            List<String> own = timed("Millrace", rowCount, () -> millrace(clauses, rows));
            List<String> theirs = timed("Flink", rowCount, () -> flink(clauses, rows));
            System.out.println(own.size() + " matches, " + (own.equals(theirs) ? "the same" : "DIFFERENT"));
        }
    }

    private static List<String> timed(String name, long rowCount, Callable<List<String>> run) throws Exception {
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long began = system.getProcessCpuTime();
        List<String> matches = run.call();
        System.out.printf("%s: %,d ns of CPU a row. ", name, (system.getProcessCpuTime() - began) / rowCount);
        return matches;
    }

    private static List<String> millrace(List<String> clauses, Rows rows) {
        List<Statement> statements = SqlCompiler.compile(
                "CREATE STREAM s (ts TIMESTAMP, k BIGINT, id BIGINT, x BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '200 ms');"
                        + IntStream.range(0, clauses.size())
                                .mapToObj(number -> "CREATE QUERY q" + number + " AS SELECT * FROM s " + clauses.get(number) + ";")
                                .collect(Collectors.joining()),
                name -> null);
        Schema schema = ((Statement.CreateStream) statements.get(0)).schema();
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(LANE);
        for (int id = 0; id < clauses.size(); id++) {
            byte[] plan = StoredPlan.bare(((Statement.CreateQuery) statements.get(id + 1)).plan()).encode();
            RegisteredQuery query = new RegisteredQuery(id, 0, LANE, 0, 0, plan);
            graph.add(query);
            shard.add(query);
        }
        int width = ((Statement.CreateQuery) statements.get(1)).columnNames().size();
        RowsWriter batch = new RowsWriter(schema.types());
        List<String> matches = new ArrayList<>();
        for (long end = START + 200, next = 0; end < rows.get(rows.count).time() + 10_000; end += 200) {
            long first = next;
            for (Event row; next < rows.count && (row = rows.get(next)).time() < end; next++) {
                batch.putLong(0, row.time());
                batch.putLong(1, row.key());
                batch.putLong(2, row.id());
                if (row.x() != null) {
                    batch.putLong(3, row.x());
                }
                batch.endRow();
            }
            if (next > first) {
                MegaGraph.Fold fold = graph.open(LANE, end);
                graph.fold(new LoggedRows(0, schema, end - 1, first, batch.finish().bytes(), new int[0], end - 201), List.of(fold));
                shard.merge(end, fold.finish().get(0));
            }
            ResultBlock block = shard.advanceTo(end);
            for (int window = 0; window < block.windowCount(); window++) {
                for (ByteReader in = new ByteReader(block.rowsOf(window)); in.remaining() > 0; ) {
                    matches.add(block.queryIds()[window] + " " + IntStream.range(0, width).mapToObj(column -> ResultValues.read(in)).toList());
                }
            }
        }
        return matches.stream().sorted().toList();
    }

    private static List<String> flink(List<String> clauses, Rows rows) throws Exception {
        Configuration settings = new Configuration();
        for (String key : List.of(
                "rest.address", "rest.bind-address", "jobmanager.bind-host", "jobmanager.rpc.address", "taskmanager.host", "taskmanager.bind-host")) {
            settings.setString(key, "127.0.0.1");
        }
        for (String key : List.of("rest.bind-port", "blob.server.port")) {
            settings.setString(key, System.getProperty("ports", "0"));
        }
        settings.setString("pipeline.object-reuse", "true");
        settings.setString("pipeline.auto-watermark-interval", "20 ms");
        StreamExecutionEnvironment streams = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
        StreamTableEnvironment tables = StreamTableEnvironment.create(streams);
        tables.createTemporaryView(
                "s",
                streams.fromSequence(0, rows.count - 1)
                        .map(id -> {
                            Event row = rows.get(id);
                            return Row.of(row.time(), row.key(), row.id(), row.x());
                        })
                        .returns(Types.ROW_NAMED(new String[] {"ms", "k", "id", "x"}, Types.LONG, Types.LONG, Types.LONG, Types.LONG)),
                org.apache.flink.table.api.Schema.newBuilder()
                        .columnByExpression("ts", "TO_TIMESTAMP_LTZ(ms, 3)")
                        .watermark("ts", "ts - INTERVAL '0.2' SECOND")
                        .build());
        FROM_FLINK.clear();
        for (int number = 0; number < clauses.size(); number++) {
            String label = number + " ";
            tables.toDataStream(tables.sqlQuery("SELECT * FROM s " + clauses.get(number)))
                    .map(row -> FROM_FLINK.add(label + IntStream.range(0, row.getArity()).mapToObj(row::getField).toList()))
                    .sinkTo(new DiscardingSink<>());
        }
        streams.execute();
        return FROM_FLINK.stream().sorted().toList();
    }
}

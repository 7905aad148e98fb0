package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.table.Saved;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * SQLite is the serial reference: it takes each second's changes and then joins that second's records. The engine folds
 * every batch late, from tables that have moved on since, and have been rebuilt and saved meanwhile.
 */
class JoinTest {
    private static final int SECONDS = 40;
    private static final int MOST_SECONDS_LATE = 6;
    private static final int METERS = 300;
    private static final String RECORDS = "id BIGINT, m BIGINT, name VARCHAR, kw INT";
    private static final String TABLES = """
            CREATE TABLE meters (m BIGINT PRIMARY KEY, feeder INT, label VARCHAR, factor DOUBLE, live BOOLEAN);
            CREATE TABLE feeders (feeder INT PRIMARY KEY, station VARCHAR);
            CREATE TABLE caps (name VARCHAR, feeder INT, cap BIGINT, PRIMARY KEY (name, feeder))""";

    private static final List<String> JOINS = List.of(
            "JOIN meters t ON t.m = s.m",
            "LEFT JOIN meters t ON s.m = t.m",
            "JOIN meters t ON t.m = s.m % 50",
            "LEFT JOIN meters t ON t.m = s.m AND t.feeder > kw % 5",
            "JOIN meters t ON t.m = s.m AND t.live",
            "JOIN meters t USING (m) JOIN feeders f ON f.feeder = t.feeder AND station <> 'n1'",
            "LEFT JOIN meters t USING (m) JOIN caps c ON c.name = s.name AND c.feeder = t.feeder AND kw > cap",
            "JOIN meters u ON u.m = s.m LEFT JOIN meters t ON t.m = u.feeder");
    private static final List<String> FILTERS = List.of(
            "1 = 1",
            "t.feeder = 3",
            "t.feeder IN (1, 2) AND kw > 40",
            "t.feeder IN (1, 2) AND kw > 70",
            "t.feeder IS NULL",
            "t.label = 'n2' OR kw < 10",
            "t.label LIKE '%1' AND t.factor * kw > 20",
            "t.factor >= 1.5",
            "COALESCE(t.feeder, 0) = 0");

    private final Map<String, Schema> schemas = new HashMap<>();
    private final Map<String, Table> tables = new HashMap<>();
    private final TestStream stream = TestStream.of(0, RECORDS);
    private final MegaGraph graph = Engine.newGraph(1);
    private final Map<Lane, WindowShard> shards = new EnumMap<>(Lane.class);
    private final Map<RegisteredQuery, String> live = new LinkedHashMap<>();
    private final Map<Long, List<Window>> expected = new TreeMap<>();
    private final Map<Long, List<Window>> actual = new TreeMap<>();
    private final Deque<LoggedRows> unfolded = new ArrayDeque<>();
    private Random random = new Random(0);
    private long nextQueryId;
    private long nextRecordId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void eachRecordSeesTheTablesOfItsOwnTime(long seed) throws SQLException {
        random = new Random(seed);
        List.of(Lane.ALERTS, Lane.WHOLE_SECONDS).forEach(lane -> shards.put(lane, Engine.newShard(lane)));
        try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:");
                java.sql.Statement reference = sqlite.createStatement()) {
            createTables(reference);
            for (long time = 1000; time <= 1000L * SECONDS; time += 1000) {
                changeTables(time, reference);
                changeQueries(time);
                accept(time, reference);
                while (unfolded.size() > MOST_SECONDS_LATE) {
                    fold(unfolded.remove());
                }
            }
            unfolded.forEach(this::fold);
        }
        assertThat(actual).isEqualTo(expected).hasSizeGreaterThan(SECONDS);
    }

    private void createTables(java.sql.Statement reference) throws SQLException {
        reference.executeUpdate(TABLES + "; CREATE TABLE s (" + RECORDS + ")");
        schemas.put("s", stream.schema());
        for (Statement statement : compile(TABLES)) {
            Statement.CreateStream table = (Statement.CreateStream) statement;
            schemas.put(table.name().key(), table.schema());
            tables.put(table.name().key(), Table.empty(table.schema()));
        }
    }

    private void changeTables(long time, java.sql.Statement reference) throws SQLException {
        for (int i = random.nextInt(150); i > 0; i--) {
            String sql = drawChange();
            reference.executeUpdate(sql.replace("UPSERT", "REPLACE"));
            Statement.WriteRows write = (Statement.WriteRows) compile(sql).get(0);
            tables.compute(
                    write.name().key(),
                    (name, table) -> table.with(new TableChange(time, write.rows(), new int[0], write.kept())));
        }
    }

    private String drawChange() {
        int meter = random.nextInt(METERS);
        int feeder = random.nextInt(6);
        String name = "'n" + random.nextInt(4) + "'";
        return switch (random.nextInt(12)) {
            case 0 -> "DELETE FROM meters WHERE m IN (%d, %d)".formatted(meter, meter + 1);
            case 1, 2 ->
                "UPDATE meters SET feeder = %s, live = TRUE WHERE m = %d OR m = 7".formatted(orNull(feeder), meter);
            case 3 -> "UPSERT INTO feeders VALUES (%d, %s)".formatted(feeder, orNull(name));
            case 4 ->
                "UPSERT INTO caps (cap, feeder, name) VALUES (%d, %d, %s)".formatted(random.nextInt(60), feeder, name);
            case 5 -> "DELETE FROM caps WHERE feeder = %d AND name IN (%s, 'none')".formatted(feeder, name);
            default ->
                "UPSERT INTO meters VALUES (%d, 0, 'first', 0, FALSE), (%d, %s, %s, %s, %s)"
                        .formatted(
                                meter,
                                meter,
                                orNull(feeder),
                                orNull(name),
                                orNull(random.nextInt(8) / 4.0),
                                orNull(random.nextBoolean()));
        };
    }

    private void changeQueries(long time) {
        for (RegisteredQuery query : List.copyOf(live.keySet())) {
            if (random.nextInt(4) == 0) {
                live.remove(query);
                graph.end(query.id(), time);
                shards.get(query.lane()).end(query.id(), time);
            }
        }
        for (int i = random.nextInt(6); i > 0; i--) {
            String rest = oneOf(JOINS) + " WHERE " + oneOf(FILTERS);
            if (random.nextBoolean()) {
                String select = "SELECT id, t.feeder, t.label, t.factor FROM s " + rest;
                register(time, select, select + " ORDER BY id");
            } else {
                String select = "SELECT t.label, t.feeder, COUNT(*), SUM(kw * t.factor), MAX(t.m)";
                register(
                        time,
                        select + TestStream.hop(1000, 1000) + rest + " GROUP BY window_end, 1, 2",
                        select + " FROM s " + rest + " GROUP BY 1, 2 ORDER BY 1, 2");
            }
        }
    }

    private void register(long time, String select, String forSqlite) {
        RegisteredQuery query = stream.query(nextQueryId++, time, 1, select, name -> schemas.get(name.key()));
        live.put(query, forSqlite);
        graph.add(query);
        shards.get(query.lane()).add(query);
    }

    /** At the very instant of the second's changes, or just before those of the next. */
    private void accept(long time, java.sql.Statement reference) throws SQLException {
        long acceptedAt = time + (random.nextBoolean() ? 0 : 999);
        long firstId = nextRecordId;
        List<Object[]> records = new ArrayList<>();
        for (int i = random.nextInt(8) == 0 ? 2500 : 60; i > 0; i--) {
            records.add(new Object[] {
                nextRecordId++,
                orNull((long) random.nextInt(METERS)),
                orNull("n" + random.nextInt(4)),
                (long) random.nextInt(100)
            });
        }
        unfolded.add(new LoggedRows(0, stream.schema(), acceptedAt, firstId, stream.encode(records), new int[0]));
        reference.executeUpdate("DELETE FROM s; INSERT INTO s VALUES "
                + records.stream()
                        .map(record -> "(%s, %s, NULLIF('%s', 'null'), %s)".formatted(record))
                        .collect(Collectors.joining(",")));
        for (Map.Entry<RegisteredQuery, String> query : live.entrySet()) {
            List<List<Object>> rows = rowsOf(reference.executeQuery(query.getValue()));
            if (!rows.isEmpty()) {
                expected.computeIfAbsent(query.getKey().id(), id -> new ArrayList<>())
                        .add(new Window(query.getKey().lane().epochEnd(acceptedAt), rows));
            }
        }
    }

    private void fold(LoggedRows batch) {
        graph.forgetEndedBy(batch.acceptedAt());
        tables.replaceAll((name, table) -> table.forgettingBefore(batch.acceptedAt()));
        if (random.nextInt(12) == 0) {
            tables.replaceAll((name, table) -> Table.decode(table.schema(), new ByteReader(Saved.bytesOf(table))));
        }
        shards.forEach((lane, shard) -> {
            long end = lane.epochEnd(batch.acceptedAt());
            MegaGraph.Fold fold = graph.open(lane, end);
            graph.fold(batch, new Tables(tables), List.of(fold));
            shard.merge(end, fold.finish().get(0));
            Window.collect(shard.advanceTo(end), actual);
        });
    }

    private static List<List<Object>> rowsOf(ResultSet results) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        while (results.next()) {
            List<Object> row = new ArrayList<>();
            for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                Object value = results.getObject(column);
                row.add(value instanceof Integer small ? Long.valueOf(small) : value);
            }
            rows.add(row);
        }
        return rows;
    }

    private List<Statement> compile(String sql) {
        return SqlCompiler.compile(sql, name -> schemas.get(name.key()));
    }

    private Object orNull(Object value) {
        return random.nextInt(8) == 0 ? null : value;
    }

    private String oneOf(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

package dev.millrace.bench.driver;

import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.client.StatementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates and drops the storm's stream and queries, and tells the ledger. Short retentions bound the nodes' disks. */
final class Catalog {
    private static final int STATEMENTS_PER_REQUEST = 50_000;

    private final Session session;

    Catalog(Session session) {
        this.session = session;
    }

    void createStream() {
        session.client.sql("CREATE STREAM %s (%s) WITH (retention = '10 seconds')"
                .formatted(session.stream(), BodyEncoder.COLUMNS_SQL));
    }

    /** Apart from {@link #create}, so that writing the text is not timed as registration. */
    List<String> createStatements(List<StormQuery> queries) {
        return queries.stream()
                .map(query -> "CREATE QUERY " + session.nameOf(query) + " WITH (retention = '2 minutes') AS "
                        + query.select(session.stream()))
                .toList();
    }

    List<LiveQuery> create(List<StormQuery> queries, List<String> statements) {
        List<StatementResult> results = run(statements);
        List<LiveQuery> created = IntStream.range(0, queries.size())
                .mapToObj(index -> new LiveQuery(
                        queries.get(index), results.get(index).startsAt().orElseThrow(), LiveQuery.NOT_DROPPED))
                .toList();
        created.forEach(session.ledger::addQuery);
        return created;
    }

    List<LiveQuery> drop(List<LiveQuery> queries) {
        List<StatementResult> results = run(queries.stream()
                .map(live -> "DROP QUERY " + session.nameOf(live.query()))
                .toList());
        List<LiveQuery> dropped = IntStream.range(0, queries.size())
                .mapToObj(index ->
                        queries.get(index).droppedAt(results.get(index).endsAt().orElseThrow()))
                .toList();
        dropped.forEach(session.ledger::addQuery);
        return dropped;
    }

    private List<StatementResult> run(List<String> statements) {
        List<StatementResult> results = new ArrayList<>();
        for (int from = 0; from < statements.size(); from += STATEMENTS_PER_REQUEST) {
            List<String> request = statements.subList(from, Math.min(statements.size(), from + STATEMENTS_PER_REQUEST));
            results.addAll(session.client.sql(String.join(";\n", request)));
        }
        return results;
    }
}

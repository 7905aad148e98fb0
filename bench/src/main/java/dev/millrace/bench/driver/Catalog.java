package dev.millrace.bench.driver;

import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.client.StatementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates and drops the storm's stream and queries, and tells the ledger. Short retentions bound the nodes' disks. */
final class Catalog {
    private static final int STATEMENTS_PER_REQUEST = 50_000;

    /** Half of what a node takes. */
    private static final int CHARACTERS_PER_REQUEST = 16 << 20;

    private final Session session;

    Catalog(Session session) {
        this.session = session;
    }

    void createStream() {
        session.client.sql("CREATE STREAM %s (%s) WITH (retention = '10 seconds')"
                .formatted(session.stream(), session.subject.streamDefinition()));
        session.subject.tableStatements(session.stream()).forEach(session.client::sql);
    }

    /** Apart from {@link #create}, so that writing the text is not timed as registration. */
    List<String> createStatements(List<Query> queries) {
        return queries.stream()
                .map(query -> "CREATE " + query.noun() + " " + session.nameOf(query)
                        + " WITH (retention = '2 minutes') " + query.definition(session.stream()))
                .toList();
    }

    List<LiveQuery> create(List<Query> queries, List<String> statements) {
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
                .map(live -> "DROP " + live.query().noun() + " " + session.nameOf(live.query()))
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
        List<String> request = new ArrayList<>();
        int characters = 0;
        for (String statement : statements) {
            request.add(statement);
            characters += statement.length();
            boolean full = request.size() == STATEMENTS_PER_REQUEST || characters >= CHARACTERS_PER_REQUEST;
            if (full || results.size() + request.size() == statements.size()) {
                results.addAll(session.client.sql(String.join(";\n", request)));
                request.clear();
                characters = 0;
            }
        }
        return results;
    }
}

package dev.millrace.cli.client;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.StatementResult;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which of some queries' columns are times. Results give those as plain numbers. */
final class TimeColumns {
    static final TimeColumns NONE = new TimeColumns();

    private final Map<String, Set<String>> byQuery = new HashMap<>();

    private TimeColumns() {}

    static TimeColumns ask(MillraceClient client, List<String> queries) {
        TimeColumns known = new TimeColumns();
        for (int from = 0; from < queries.size(); from += Limits.INQUIRIES) {
            known.learn(client, queries.subList(from, Math.min(queries.size(), from + Limits.INQUIRIES)));
        }
        return known;
    }

    Set<String> of(String query) {
        return byQuery.getOrDefault(query.toLowerCase(Locale.ROOT), Set.of());
    }

    private void learn(MillraceClient client, List<String> queries) {
        List<StatementResult> answers;
        try {
            answers = client.sql(queries.stream()
                    .map(query -> "DESCRIBE QUERY " + new Name(query.toLowerCase(Locale.ROOT), true).sql())
                    .collect(Collectors.joining(";")));
        } catch (MillraceException refusal) {
            // A dropped query still has results, but no description.
            if (refusal.code() == ErrorCode.UNKNOWN_QUERY) {
                return;
            }
            throw refusal;
        }
        for (int index = 0; index < queries.size(); index++) {
            byQuery.put(
                    queries.get(index).toLowerCase(Locale.ROOT),
                    answers.get(index).listing().orElseThrow().rows().stream()
                            .filter(column -> ColumnType.TIMESTAMP.name().equals(column.get(1)))
                            .map(column -> String.valueOf(column.get(0)))
                            .collect(Collectors.toSet()));
        }
    }
}

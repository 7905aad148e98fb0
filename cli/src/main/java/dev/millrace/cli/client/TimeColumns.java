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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Which of some queries' columns are times. Results give those as plain numbers. */
final class TimeColumns {
    static final TimeColumns NONE = new TimeColumns();

    private static final int MOST_ASKED_SINGLY = 100;

    private final Map<String, Set<String>> byQuery = new HashMap<>();

    private TimeColumns() {}

    static TimeColumns ask(MillraceClient client, List<String> queries) {
        TimeColumns known = new TimeColumns();
        for (int from = 0; from < queries.size(); from += Limits.INQUIRIES) {
            List<String> some = queries.subList(from, Math.min(queries.size(), from + Limits.INQUIRIES));
            if (!known.learn(client, some, TimeColumns::folded) && queries.size() <= MOST_ASKED_SINGLY) {
                // As in a subscription, a name is sought as it is, and then in lower case.
                for (String query : some) {
                    if (!known.learn(client, List.of(query), UnaryOperator.identity())) {
                        known.learn(client, List.of(query), TimeColumns::folded);
                    }
                }
            }
        }
        return known;
    }

    Set<String> of(String query) {
        return byQuery.getOrDefault(folded(query), Set.of());
    }

    private static String folded(String query) {
        return query.toLowerCase(Locale.ROOT);
    }

    /** False if any of them has no description under that spelling. */
    private boolean learn(MillraceClient client, List<String> queries, UnaryOperator<String> spelling) {
        List<StatementResult> answers;
        try {
            answers = client.sql(queries.stream()
                    .map(query -> "DESCRIBE QUERY " + new Name(spelling.apply(query), true).sql())
                    .collect(Collectors.joining(";")));
        } catch (MillraceException refusal) {
            // A dropped query still has results, but no description.
            if (refusal.code() == ErrorCode.UNKNOWN_QUERY) {
                return false;
            }
            throw refusal;
        }
        for (int index = 0; index < queries.size(); index++) {
            byQuery.put(
                    folded(queries.get(index)),
                    answers.get(index).listing().orElseThrow().rows().stream()
                            .filter(column -> ColumnType.TIMESTAMP.name().equals(column.get(1)))
                            .map(column -> String.valueOf(column.get(0)))
                            .collect(Collectors.toSet()));
        }
        return true;
    }
}

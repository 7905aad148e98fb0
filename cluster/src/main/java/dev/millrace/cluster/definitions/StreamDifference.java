package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.syntax.Rule;
import dev.millrace.sql.syntax.RuleSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Difference} that is about streams and tables. They hold records, so none is ever dropped to change it. */
final class StreamDifference {
    /** A stream as all its rules leave it. */
    private record Wanted(List<Rule> rules, StreamInfo stream) {}

    private final Deployed deployed;
    private final Map<String, Wanted> wanted = new LinkedHashMap<>();

    /** The columns in each CREATE. An export has the later ones in ALTER statements. */
    private final Map<String, List<String>> createdWith = new HashMap<>();

    StreamDifference(RuleSet all, Deployed deployed) {
        this.deployed = deployed;
        List<Rule> rules = all.of(Rule.Kind.STREAM, Rule.Kind.STREAM_CHANGE);
        Set<String> declared =
                all.of(Rule.Kind.STREAM).stream().map(rule -> rule.name().key()).collect(Collectors.toSet());
        Iterator<Statement> meanings = Edits.meaningOf(
                        rules, name -> declared.contains(name.key()) ? null : deployed.known.stream(name))
                .iterator();
        Map<String, Long> setRetentions = new HashMap<>();
        for (Rule rule : rules) {
            String key = rule.name().key();
            Wanted before = wanted.get(key);
            List<Rule> own = before == null ? new ArrayList<>() : before.rules;
            own.add(rule);
            Statement meaning = meanings.next();
            if (WrittenRows.replacementIn(meaning) != null) {
                throw rule.refusal(
                        ErrorCode.BAD_SQL,
                        "a table's rows are no definition; replace them with 'millrace ingest --replace'");
            } else if (meaning instanceof Statement.SetRetention set) {
                if (setRetentions.computeIfAbsent(key, none -> set.retentionMs()) != set.retentionMs()) {
                    throw rule.refusal(
                            ErrorCode.NAME_IN_USE,
                            "another ALTER STREAM gives " + rule.name().written()
                                    + " a different retention; keep only one of them");
                }
            } else if (meaning instanceof Statement.CreateStream create) {
                createdWith.put(key, shapesOf(create.schema()));
            }
            wanted.put(key, new Wanted(own, after(meaning, before == null ? deployed.stream(key) : before.stream)));
        }
    }

    /** Whether a name in FROM means a stream or a table once the rules are applied. */
    boolean has(String key) {
        return wanted.containsKey(key) || deployed.stream(key) != null;
    }

    /** Whether a query was planned on its stream or a table without a column that the rules give that. */
    Predicate<RegisteredQuery> lacksColumns() {
        Map<StreamInfo, IntPredicate> byStream = new HashMap<>();
        wanted.forEach((key, each) -> {
            StreamInfo live = deployed.stream(key);
            if (live != null) {
                List<String> present = shapesOf(live.schema());
                int width = !gainsColumns(live, each.stream)
                        ? 1
                                + createdWith.getOrDefault(key, List.of()).stream()
                                        .mapToInt(present::indexOf)
                                        .max()
                                        .orElse(0)
                        : Integer.MAX_VALUE;
                if (declaredAt(0, live) < width) {
                    byStream.put(live, version -> declaredAt(version, live) < width);
                }
            }
        });
        return plannedOn(byStream);
    }

    private static int declaredAt(int version, StreamInfo live) {
        return live.schema().widthAt(version) - (live.schema().isTable() ? 1 : 0);
    }

    /** Whether a query reads one of these streams or joins one of these tables, in a version that passes its test. */
    private static Predicate<RegisteredQuery> plannedOn(Map<StreamInfo, IntPredicate> tests) {
        Map<Integer, IntPredicate> streams = new HashMap<>();
        Map<String, IntPredicate> tables = new HashMap<>();
        tests.forEach((stream, test) -> {
            if (stream.schema().isTable()) {
                tables.put(stream.name().key(), test);
            } else {
                streams.put(stream.id(), test);
            }
        });
        IntPredicate never = version -> false;
        return query -> streams.getOrDefault(query.streamId(), never).test(query.schemaVersion())
                || (!tables.isEmpty()
                        && query.tableVersions().entrySet().stream()
                                .anyMatch(joined -> tables.getOrDefault(joined.getKey(), never)
                                        .test(joined.getValue())));
    }

    /** Whether the rules add a column to a query's stream, or to a table that it joins. */
    Predicate<RegisteredQuery> gainsColumns() {
        Map<StreamInfo, IntPredicate> gaining = new HashMap<>();
        wanted.forEach((key, each) -> {
            StreamInfo live = deployed.stream(key);
            if (live != null && gainsColumns(live, each.stream)) {
                gaining.put(live, version -> true);
            }
        });
        return plannedOn(gaining);
    }

    private static boolean gainsColumns(StreamInfo live, StreamInfo wanted) {
        return !shapesOf(live.schema()).containsAll(shapesOf(wanted.schema()));
    }

    void addTo(Edits edits) {
        wanted.forEach((key, each) -> {
            StreamInfo live = deployed.stream(key);
            Rule first = each.rules.get(0);
            if (live == null) {
                each.rules.forEach(edits::add);
                edits.report(ApplyPlan.Action.CREATED, first, null);
                return;
            }
            if (each.stream.retentionMs() < live.retentionMs() && !live.schema().isTable()) {
                // A file that is out of date must not delete records.
                throw first.refusal(
                        ErrorCode.NAME_IN_USE,
                        live.name().written()
                                + " already exists, and its retention is longer; mend the rules, or to delete records, first send ALTER STREAM ... SET (retention) by itself");
            }
            List<String> changes = changesOf(live, each.stream, first);
            changes.forEach(change -> edits.add(
                    (live.schema().isTable() ? "ALTER TABLE " : "ALTER STREAM ")
                            + live.name().sql() + " " + change,
                    first));
            if (changes.isEmpty()) {
                edits.unchanged++;
            } else {
                edits.report(ApplyPlan.Action.CHANGED, first, String.join(", ", changes));
            }
        });
    }

    private static StreamInfo after(Statement statement, @Nullable StreamInfo before) {
        if (statement instanceof Statement.CreateStream create) {
            return new StreamInfo(0, create.name(), create.schema(), 0, create.retentionMs(), create.priority());
        }
        if (statement instanceof Statement.SetRetention set) {
            return Objects.requireNonNull(before).withRetention(set.retentionMs());
        }
        return Objects.requireNonNull(before).withSchema(((Statement.AlterStream) statement).after());
    }

    /** Columns that were added later, perhaps by another team, need not be among the rules. */
    private static List<String> changesOf(StreamInfo live, StreamInfo wanted, Rule rule) {
        String fixed = fixedDifference(live, wanted);
        if (fixed != null) {
            throw rule.refusal(
                    ErrorCode.NAME_IN_USE,
                    live.name().written() + " already exists, and its " + fixed
                            + " cannot be changed; to start afresh without its "
                            + (live.schema().isTable() ? "rows, send DROP TABLE" : "records, send DROP STREAM")
                            + " first");
        }
        List<String> present = shapesOf(live.schema());
        checkOrder(live, wanted, rule);
        Stream<String> columns = wanted.schema().declaredColumns().stream()
                .filter(column -> !present.contains(shapeOf(column)))
                .map(column -> "ADD COLUMN " + column.name().sql() + " " + column.type());
        String retention = live.retentionMs() == wanted.retentionMs()
                ? null
                : "SET (retention = '" + wanted.retentionMs() + " ms')";
        return Stream.concat(columns, Stream.ofNullable(retention)).toList();
    }

    private static void checkOrder(StreamInfo live, StreamInfo wanted, Rule rule) {
        List<String> asked = namesOf(wanted).toList();
        List<String> possible = Stream.concat(namesOf(live).filter(asked::contains), asked.stream())
                .distinct()
                .toList();
        if (!possible.equals(asked)) {
            throw rule.refusal(
                    ErrorCode.NAME_IN_USE,
                    "a column can be added only at the end, so " + live.name().written() + " has the columns "
                            + String.join(", ", possible) + " in that order; list them so");
        }
    }

    private static Stream<String> namesOf(StreamInfo stream) {
        return stream.schema().declaredColumns().stream()
                .map(column -> column.name().key());
    }

    private static @Nullable String fixedDifference(StreamInfo live, StreamInfo wanted) {
        Schema before = live.schema().asOf(0);
        Schema after = wanted.schema();
        if (!before.key().equals(after.key())) {
            return "primary key";
        } else if (Collections.indexOfSubList(shapesOf(after), shapesOf(before)) != 0) {
            return "columns";
        } else if (!Objects.equals(before.watermark(), after.watermark())) {
            return "watermark";
        } else if (before.ignoresUnknownFields() != after.ignoresUnknownFields()) {
            return "unknown_fields";
        } else if (before.isTable() && live.retentionMs() != wanted.retentionMs()) {
            return "retention";
        }
        return live.priority() == wanted.priority() ? null : "priority";
    }

    private static List<String> shapesOf(Schema schema) {
        return schema.declaredColumns().stream().map(StreamDifference::shapeOf).toList();
    }

    private static String shapeOf(Column column) {
        return column.type() + " " + column.name().key();
    }
}

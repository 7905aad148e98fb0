package dev.millrace.cluster.definitions;

import dev.millrace.cluster.sequencer.statements.Replacement;
import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.syntax.Rule;
import dev.millrace.sql.syntax.RuleSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Difference} that is about queries and alarms. One whose text has changed is replaced if it can be. Otherwise it
 * <em>starts afresh</em>: it is dropped and created, and so is all that reads it. Everything here goes by the keys of names.
 */
final class QueryDifference {
    private final Deployed deployed;
    private final Owners owners;
    private final StreamDifference streams;
    private final RuleSet.Afresh consent;
    private final Map<String, Rule> rules = new LinkedHashMap<>();

    /** The ALTER ... OWNER TO statements that change something, and their owners. */
    private final Map<String, Map.Entry<Rule, String>> gifts = new LinkedHashMap<>();

    /** The newest definition of each live name, subqueries too. */
    private final Map<String, QueryInfo> live = new LinkedHashMap<>();

    private final Readers readers;
    private final Set<String> pruned = new LinkedHashSet<>();

    /** The live queries that the rules name or prune. */
    private final List<QueryInfo> concerned;

    private final Map<String, String> texts = new HashMap<>();

    /** The rules that must be sent, each with those that it reads. */
    private final Map<String, List<String>> pending = new LinkedHashMap<>();

    /** The rules that have changed only since their {@code *} lacks a column that their stream has already. */
    private final Set<String> narrow = new LinkedHashSet<>();

    /** With the reason for each. */
    private final Map<String, String> afresh = new LinkedHashMap<>();

    /** See {@link #trial}. Null until it is needed, and again once another rule starts afresh. */
    private @Nullable Map<String, Statement.CreateQuery> tried;

    QueryDifference(RuleSet all, Deployed deployed, StreamDifference streams, Caller caller) {
        this.deployed = deployed;
        this.streams = streams;
        consent = all.afresh();
        owners = deployed.inventory.owners();
        readers = new Readers(deployed.inventory);
        all.of(Rule.Kind.QUERY).forEach(rule -> rules.put(rule.name().key(), rule));
        Iterator<Statement> meanings =
                Edits.meaningOf(all.of(Rule.Kind.OWNER), name -> null).iterator();
        Set<String> named = new HashSet<>(rules.keySet());
        for (Rule rule : all.of(Rule.Kind.OWNER)) {
            String owner = ((Statement.ChangeOwner) meanings.next()).owner();
            named.add(rule.name().key());
            if (!owner.equals(owners.of(rule.name().key()))) {
                gifts.put(rule.name().key(), Map.entry(rule, owner));
            }
        }
        for (QueryInfo query : deployed.inventory.queries()) {
            String key = query.name().key();
            live.put(key, query);
            if (all.prunes()
                    && !query.name().isInternal()
                    && !named.contains(key)
                    && Objects.equals(owners.of(key), owners.ofNewQueries(caller))) {
                pruned.add(key);
            }
        }
        named.addAll(pruned);
        concerned = live.values().stream()
                .filter(query -> named.contains(query.name().key()))
                .toList();
    }

    List<Inquiry.Subject> subjects() {
        return concerned.stream()
                .map(query -> new Inquiry.Subject(Inquiry.Kind.QUERY, query.name()))
                .toList();
    }

    /** @param read the texts of the {@link #subjects} */
    void addTo(Edits edits, List<String> read) {
        Iterator<String> each = read.iterator();
        concerned.forEach(query -> texts.put(query.name().key(), each.next()));
        Set<String> changed = changed();
        rules.values().stream()
                .filter(rule -> changed.contains(rule.name().key()))
                .forEach(this::send);
        pruned.forEach(key -> restartReadersOf(key, "would be dropped"));
        for (List<String> stuck = irreplaceable(); !stuck.isEmpty(); stuck = irreplaceable()) {
            stuck.forEach(key -> afresh.put(key, "it cannot go on from the old definition"));
            stuck.forEach(key -> restartReadersOf(key, "must start afresh"));
            tried = null;
        }
        replanAlarmsAbove();
        checkForgetsNothing();
        addDrops(edits);
        for (Rule rule : inOrder()) {
            // After a DROP too, since OR REPLACE gives the stored results a longer retention.
            rule.addTo(edits.statements, live.containsKey(rule.name().key()));
            report(rule, edits);
        }
        gifts.forEach((key, gift) -> {
            edits.add(gift.getKey());
            if (!pending.containsKey(key)) {
                report(gift.getKey(), edits);
            }
        });
        for (String key : pruned) {
            QueryInfo query = Objects.requireNonNull(live.get(key));
            edits.items.add(new ApplyPlan.Item(
                    ApplyPlan.Action.DROPPED,
                    query.registration().isAlarm() ? "alarm" : "query",
                    query.name(),
                    null,
                    found(key)));
        }
        edits.unchanged += (int) rules.keySet().stream()
                .filter(key -> !pending.containsKey(key) && !gifts.containsKey(key))
                .count();
    }

    /** The rules that are not running as they are written. Those whose texts leave their columns in doubt are compiled. */
    private Set<String> changed() {
        Set<String> changed = new HashSet<>();
        Set<String> lacking = keysOf(streams.lacksColumns());
        Set<String> gaining = keysOf(streams.gainsColumns());
        List<Rule> doubtful = new ArrayList<>();
        rules.forEach((key, rule) -> {
            QueryInfo query = live.get(key);
            Rule.Likeness likeness = query == null || deployed.inventory.stops().containsKey(key)
                    ? Rule.Likeness.OTHER
                    : rule.likenessTo(Objects.requireNonNull(texts.get(key)), query.columnNames());
            if (query == null || likeness == Rule.Likeness.OTHER) {
                changed.add(key);
            } else if (likeness == Rule.Likeness.MAY_RENAME || (lacking.contains(key) && rule.selectsAll())) {
                doubtful.add(rule);
                if (likeness == Rule.Likeness.SAME && !gaining.contains(key)) {
                    narrow.add(key);
                }
            }
        });
        // Each is planned on its inputs as they are running, since the readers of one that changes start afresh anyway.
        doubtful.sort(Comparator.comparingInt(rule -> -deployed.inventory.depthOf(
                Objects.requireNonNull(live.get(rule.name().key())))));
        tryOut(doubtful, statement -> {
            if (statement instanceof Statement.RepeatQuery faulty) {
                changed.add(faulty.name().key());
            } else if (statement instanceof Statement.CreateQuery create
                    && create.replaces()
                    && hasOtherColumns(create)) {
                changed.add(create.name().key());
            }
        });
        narrow.retainAll(changed);
        return changed;
    }

    /** An unchanged alarm is sent again if an edit under it changes what a key with no row means. It keeps its keys. */
    private void replanAlarmsAbove() {
        if (pending.keySet().stream().noneMatch(this::isReplacement)) {
            return;
        }
        trial().forEach((key, create) -> {
            if (!pending.containsKey(key) && rules.containsKey(key) && create.plan() instanceof QueryPlan.Alarm) {
                AlarmRule.EmptyRow planned =
                        AlarmRule.EmptyRow.of(deployed.planOf(Objects.requireNonNull(live.get(key))));
                if (planned != null && !planned.equals(AlarmRule.EmptyRow.of(create.plan()))) {
                    send(Objects.requireNonNull(rules.get(key)));
                }
            }
        });
    }

    /** A dead meter sends nothing that could raise it again. So an edit forgets no keys unless the request says that it may. */
    private void checkForgetsNothing() {
        List<String> forgetting = afresh.keySet().stream()
                .filter(key -> !consent.allows(key) && keepsKeys(Objects.requireNonNull(live.get(key))))
                .toList();
        if (forgetting.isEmpty()) {
            return;
        }
        String first = forgetting.get(0);
        List<String> names = forgetting.stream()
                .map(key -> Objects.requireNonNull(rules.get(key)).name().sql())
                .toList();
        String hint = narrow.stream()
                .filter(afresh::containsKey)
                .findFirst()
                .map(key -> "; the * of " + key
                        + " lacks a column that its stream or table gained earlier, and stays as it is if you move"
                        + " that column to an ALTER STREAM or ALTER TABLE in the rules")
                .orElse("");
        throw Objects.requireNonNull(rules.get(first))
                .refusal(
                        ErrorCode.NAME_IN_USE,
                        names.get(0) + " would start afresh and forget its keys, since " + reasonForAfresh(first)
                                + "; to accept that, name " + Name.someOf(names)
                                + " in --afresh, or after APPLY ... AFRESH" + hint);
    }

    /** Whether it, or one of its subqueries, is an alarm, a pattern or a DISTINCT ON. */
    private boolean keepsKeys(QueryInfo query) {
        RegisteredQuery own = query.registration();
        return own.isAlarm()
                || own.keepsLatestRows()
                || own.findsPatterns()
                || subqueriesOf(query).anyMatch(this::keepsKeys);
    }

    private String reasonForAfresh(String key) {
        return deployed.inventory.stops().containsKey(key) ? "it had stopped" : Objects.requireNonNull(afresh.get(key));
    }

    /** Call it after {@link #addTo}. Whether the name will then have a query that such a sink can follow. */
    boolean suitsSink(Name name, boolean needsAlarm) {
        String key = name.key();
        QueryInfo query = live.get(key);
        if (pending.containsKey(key) && !isReplacement(key)) {
            QueryPlan plan = Objects.requireNonNull(trial().get(key)).plan();
            return needsAlarm ? plan instanceof QueryPlan.Alarm : !(plan instanceof QueryPlan.Latest);
        }
        return query != null
                && !pruned.contains(key)
                && (needsAlarm
                        ? query.registration().isAlarm()
                        : !query.registration().keepsLatestRows());
    }

    /** What the pending rules, and the unchanged ones above them, compile to. It throws the first fault. */
    private Map<String, Statement.CreateQuery> trial() {
        if (tried == null) {
            Map<String, Statement.CreateQuery> compiled = new LinkedHashMap<>();
            tryOut(List.copyOf(inOrder(pendingAndTheirReaders())), statement -> {
                if (statement instanceof Statement.RepeatQuery faulty) {
                    throw new MillraceException(ErrorCode.BAD_SQL, faulty.fault());
                } else if (statement instanceof Statement.CreateQuery create) {
                    compiled.put(create.name().key(), create);
                }
            });
            tried = compiled;
        }
        return tried;
    }

    private boolean hasOtherColumns(Statement.CreateQuery create) {
        String key = create.name().key();
        QueryInfo running = Objects.requireNonNull(live.get(key));
        return !create.columnNames().equals(running.columnNames())
                || (Objects.requireNonNull(rules.get(key)).selectsDistinct()
                        && !columnsOf(running).containsAll(columnsOf(create)));
    }

    /** Its own, and each of its subqueries'. */
    private static Set<List<String>> columnsOf(Statement.CreateQuery create) {
        Set<List<String>> columns = new HashSet<>(Set.of(create.columnNames()));
        if (create.derived() != null) {
            create.derived().subqueries().forEach(subquery -> columns.addAll(columnsOf(subquery)));
        }
        return columns;
    }

    private Set<List<String>> columnsOf(QueryInfo query) {
        Set<List<String>> columns = new HashSet<>(Set.of(query.columnNames()));
        subqueriesOf(query).forEach(subquery -> columns.addAll(columnsOf(subquery)));
        return columns;
    }

    private Stream<QueryInfo> subqueriesOf(QueryInfo query) {
        return Stream.ofNullable(
                        deployed.inventory.derived().get(query.registration().streamId()))
                .flatMap(results -> results.plan().inputs().stream())
                .filter(input -> input.query().isInternal())
                .flatMap(input -> Stream.ofNullable(live.get(input.query().key())));
    }

    /** A query may reach a stream through its own subqueries. */
    private Set<String> keysOf(Predicate<RegisteredQuery> onStream) {
        return live.values().stream()
                .filter(query -> onStream.test(query.registration()))
                .flatMap(query ->
                        query.name().isInternal() ? readers.of(query.name().key()).stream() : Stream.of(query))
                .map(query -> query.name().key())
                .collect(Collectors.toSet());
    }

    /** Compiles the rules after the streams' changes. Their backfills are left out, or a trial would meet the limits of real ones. */
    private void tryOut(List<Rule> some, Consumer<Statement> action) {
        if (!some.isEmpty()) {
            Edits trial = new Edits();
            streams.addTo(trial);
            some.forEach(rule -> rule.withoutBackfill()
                    .addTo(trial.statements, isReplacement(rule.name().key())));
            Known known = deployed.known;
            trial.compiled(text -> SqlCompiler.compile(text, known::stream, known::results, known, action));
        }
    }

    private boolean isReplacement(String key) {
        return live.containsKey(key) && !afresh.containsKey(key);
    }

    private void send(Rule rule) {
        pending.computeIfAbsent(rule.name().key(), unused -> inputsOf(rule)).stream()
                .filter(pruned::contains)
                .findFirst()
                .ifPresent(input -> {
                    throw rule.refusal(
                            ErrorCode.NAME_IN_USE,
                            rule.name().written() + " reads " + input
                                    + ", which is not among the rules and would be dropped");
                });
    }

    private List<String> inputsOf(Rule rule) {
        return rule.reads(key -> (rules.containsKey(key) || pruned.contains(key)) && !streams.has(key));
    }

    /** A replacement can make an unchanged rule above it wrong, as when a new filter hides every row that would clear an alarm. */
    private Map<String, List<String>> pendingAndTheirReaders() {
        Map<String, List<String>> affected = new LinkedHashMap<>(pending);
        ArrayDeque<String> unvisited = new ArrayDeque<>(pending.keySet());
        while (!unvisited.isEmpty()) {
            for (QueryInfo reader : readers.of(unvisited.remove())) {
                Rule rule = rules.get(reader.name().key());
                if (rule != null && affected.putIfAbsent(rule.name().key(), inputsOf(rule)) == null) {
                    unvisited.add(rule.name().key());
                }
            }
        }
        return affected;
    }

    private void restartReadersOf(String input, String fate) {
        List<QueryInfo> staying = readers.of(input).stream()
                .filter(reader -> !pruned.contains(reader.name().key()))
                .toList();
        List<String> others = staying.stream()
                .map(QueryInfo::name)
                .filter(name -> !rules.containsKey(name.key()))
                .map(Name::written)
                .toList();
        if (!others.isEmpty()) {
            String cause = input + " " + fate + ", but is read by " + Name.someOf(others)
                    + "; add those to the rules, or drop them first";
            Rule rule = rules.get(input);
            throw rule == null
                    ? new MillraceException(ErrorCode.NAME_IN_USE, cause)
                    : rule.refusal(ErrorCode.NAME_IN_USE, cause);
        }
        for (QueryInfo reader : staying) {
            String key = reader.name().key();
            if (afresh.putIfAbsent(key, "it read " + input) == null) {
                send(Objects.requireNonNull(rules.get(key)));
                restartReadersOf(key, "must start afresh");
            }
        }
    }

    /** The replacements that the sequencer would refuse. */
    private List<String> irreplaceable() {
        if (pending.keySet().stream().noneMatch(this::isReplacement)) {
            return List.of();
        }
        Set<String> inputs = pending.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        return trial().values().stream()
                .filter(create ->
                        create.replaces() && pending.containsKey(create.name().key()))
                .filter(create -> !canReplace(create, inputs))
                .map(create -> create.name().key())
                .toList();
    }

    private boolean canReplace(Statement.CreateQuery create, Set<String> inputsOfPending) {
        String key = create.name().key();
        QueryInfo running = deployed.running(Objects.requireNonNull(live.get(key)));
        if (deployed.hasStopped(running)) {
            return false;
        }
        boolean isRead = inputsOfPending.contains(key)
                || readers.of(key).stream()
                        .map(reader -> reader.name().key())
                        .anyMatch(reader -> !pruned.contains(reader) && !pending.containsKey(reader));
        StreamInfo stream = deployed.stream(create.stream().key());
        List<Definition> definitions = new Definitions(null, deployed.known.level()).take(create);
        Replacement replacement = new Replacement(
                running,
                (Definition.OfQuery) definitions.get(definitions.size() - 1),
                new StreamInfo(stream == null ? -1 : stream.id(), create.stream(), create.schema(), 0, 0));
        boolean isPossible = replacement.isPossible(
                isRead, deployed.underCounters.contains(key), deployed.lengthensRetentions, deployed.time);
        if (!isPossible && replacement.changesAnAlarmsRetention() && !consent.allows(key)) {
            throw Objects.requireNonNull(rules.get(key))
                    .refusal(
                            ErrorCode.NAME_IN_USE,
                            "alarm " + create.name().written()
                                    + " would forget its raised keys to get another retention; keep its retention, or name it in --afresh");
        }
        return isPossible;
    }

    /** Readers go before what they read. */
    private void addDrops(Edits edits) {
        Stream.concat(pruned.stream(), afresh.keySet().stream())
                .map(key -> Objects.requireNonNull(live.get(key)))
                .sorted(Comparator.comparingInt(query -> -deployed.inventory.depthOf(query)))
                .forEach(query -> edits.add(
                        "DROP QUERY " + query.name().sql(),
                        rules.get(query.name().key())));
    }

    private Collection<Rule> inOrder() {
        return inOrder(pending);
    }

    /** These rules, each after those that it reads. */
    private Collection<Rule> inOrder(Map<String, List<String>> inputsByRule) {
        Map<String, Rule> ordered = new LinkedHashMap<>();
        inputsByRule.keySet().forEach(key -> place(key, inputsByRule, new ArrayList<>(), ordered));
        return ordered.values();
    }

    private void place(
            String key, Map<String, List<String>> inputsByRule, List<String> above, Map<String, Rule> ordered) {
        List<String> inputs = inputsByRule.get(key);
        if (inputs == null || ordered.containsKey(key)) {
            return;
        }
        Rule rule = Objects.requireNonNull(rules.get(key));
        if (above.contains(key)) {
            throw rule.refusal(
                    ErrorCode.BAD_SQL,
                    "these read each other in a circle: "
                            + String.join(", ", above.subList(above.indexOf(key), above.size())));
        } else if (above.size() > Limits.LAYERS) {
            throw rule.refusal(ErrorCode.LIMIT_EXCEEDED, "past the limit of " + Limits.LAYERS + " layers of queries");
        }
        above.add(key);
        inputs.forEach(input -> place(input, inputsByRule, above, ordered));
        above.remove(key);
        ordered.put(key, rule);
    }

    private void report(Rule rule, Edits edits) {
        String key = rule.name().key();
        String note = Stream.of(
                        afresh.containsKey(key) ? "starts afresh, since " + reasonForAfresh(key) : null,
                        gifts.containsKey(key) ? "belongs to " + gifts.get(key).getValue() : null)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "));
        ApplyPlan.Action action = live.containsKey(key) ? ApplyPlan.Action.CHANGED : ApplyPlan.Action.CREATED;
        edits.items.add(new ApplyPlan.Item(action, rule.noun(), rule.name(), note.isEmpty() ? null : note, found(key)));
    }

    private ApplyPlan.Found found(String key) {
        QueryInfo query = live.get(key);
        return query == null
                ? ApplyPlan.Found.NOTHING
                : ApplyPlan.Found.of(query, Objects.requireNonNull(texts.get(key)), owners);
    }
}

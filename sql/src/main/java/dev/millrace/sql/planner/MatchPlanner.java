package dev.millrace.sql.planner;

import static dev.millrace.sql.plan.OwnTime.STEP_MS;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.DefinitionContext;
import dev.millrace.sql.syntax.SqlParser.MeasureContext;
import dev.millrace.sql.syntax.SqlParser.RecognizeContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.SortKeyContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one MATCH_RECOGNIZE. */
final class MatchPlanner {
    private final RecognizeContext recognize;
    private final Origin origin;
    private final FromClause from;
    private final PlanBudget budget;
    private final List<Expr> key;
    private final List<Expr> keyOfMatch = new ArrayList<>();
    private final @Nullable Watermark watermark;
    private final PatternParts parts;
    private final PatternRow row;

    /** @param origin of the rows that it searches, with no joins left to plan */
    MatchPlanner(RecognizeContext recognize, Origin origin, PlanBudget budget) {
        this.recognize = recognize;
        this.origin = origin;
        this.budget = budget;
        from = new FromClause(origin.qualifier(), origin.columns(), budget);
        key = recognize.keys.stream()
                .map(each -> from.bind(each, Clause.PARTITION_BY))
                .toList();
        watermark = watermarkOfOrder();
        if (recognize.rowsPerMatch() != null
                && !recognize.rowsPerMatch().getText().equalsIgnoreCase("OneRowPerMatch")) {
            throw SqlErrors.bad(recognize.rowsPerMatch().start, "only ONE ROW PER MATCH is supported");
        }
        parts = new PatternParts(recognize);
        int timeColumn = watermark == null ? from.columns.recordWidth() - 1 : watermark.column();
        row = new PatternRow(key, new Expr.Input(timeColumn, ColumnType.TIMESTAMP), budget);
    }

    /** @param select one that {@linkplain MatchColumns#canBeReadInPlace can read the matches in place}, or null for all their columns */
    Layers.Planned plan(@Nullable SelectContext select, Name qualifier) {
        MatchColumns columns = measures(qualifier);
        List<Expr> conditions = conditions();
        row.settle(conditions);
        RequestPlanner.checkCount(
                row.read.size(), Limits.PATTERN_COLUMNS, "columns that a pattern reads", recognize.start);
        RowPattern pattern = new RowPattern(
                parts.whole,
                IntStream.range(0, conditions.size())
                        .mapToObj(at -> new RowPattern.Variable(
                                classifierOf(parts.variables.get(at)), row.place(conditions.get(at))))
                        .toList(),
                withinMs(),
                parts.skip(recognize.skip),
                row.placedLags(),
                row.placedTallies(),
                row.place(ofFirstRow(conditions, PatternRow::needsNoMatch)));
        List<Sources.Starred> selected = columns.selectedBy(select);
        Expr where = columns.conditionOf(select);
        QueryPlan plan = new QueryPlan.Matches(
                source(wantedKeys(conditions, where)),
                key.size(),
                pattern,
                row.place(where),
                selected.stream().map(column -> row.place(column.value())).toList());
        return new Layers.Planned(
                origin,
                from.sources.tables(),
                plan,
                selected.stream().map(column -> column.name().written()).toList(),
                selected.stream()
                        .map(column -> columns.flavours().toStore(column.value()))
                        .toList());
    }

    private MatchColumns measures(Name qualifier) {
        MatchColumns columns = new MatchColumns(qualifier, from.scope.flavours(), budget);
        for (int at = 0; at < key.size(); at++) {
            ConditionContext written = recognize.keys.get(at);
            Expr kept =
                    row.tallied(new RowPattern.Edge(RowPattern.ALL_VARIABLES, key.get(at), false, 0), written.start);
            keyOfMatch.add(kept);
            columns.add(
                    FromClause.impliedName(written),
                    columns.flavours().likeAll(kept, List.of(key.get(at))),
                    written.start);
        }
        for (MeasureContext measure : recognize.measure()) {
            columns.add(
                    Tokens.name(measure.name()),
                    bind(measure.condition(), PatternScope.NO_VARIABLE),
                    measure.name().start);
        }
        if (key.isEmpty() && recognize.measure().isEmpty()) {
            throw SqlErrors.bad(
                    recognize.start,
                    "MATCH_RECOGNIZE needs MEASURES or PARTITION BY, or its matches would have no columns");
        }
        return columns;
    }

    /** For each variable. One that is not defined takes any row. */
    private List<Expr> conditions() {
        List<String> names = parts.variables.stream().map(Name::key).toList();
        List<Expr> conditions = new ArrayList<>(Collections.nCopies(names.size(), Literals.TRUE));
        long defined = 0;
        for (DefinitionContext definition : recognize.definition()) {
            int variable = names.indexOf(Tokens.name(definition.name()).key());
            if (variable < 0 || (defined & (1L << variable)) != 0) {
                throw SqlErrors.bad(
                        definition.start,
                        SqlErrors.quote(definition.name().getText())
                                + (variable < 0 ? " is not a variable of the PATTERN" : " is defined twice"));
            }
            defined |= 1L << variable;
            Expr condition = bind(definition.condition(), 1L << variable);
            conditions.set(
                    variable, Types.require(condition, ColumnType.BOOLEAN, "DEFINE", definition.condition().start));
        }
        return conditions;
    }

    private Expr bind(ConditionContext written, long defined) {
        return budget.charge(
                new ExpressionBinder(new PatternScope(from, parts, row, defined), Clause.PATTERN).bind(written),
                written.start);
    }

    /** What the wanted parts of the conditions say of a match's first row. */
    private Expr ofFirstRow(List<Expr> conditions, Predicate<Expr> isWanted) {
        long first = parts.whole.firstVariables();
        List<Expr> options = IntStream.range(0, conditions.size())
                .filter(variable -> (first & (1L << variable)) != 0)
                .mapToObj(variable -> Join.conjunctsOf(conditions.get(variable)).stream()
                        .filter(isWanted)
                        .toList())
                .map(wanted -> wanted.isEmpty() ? Literals.TRUE : Calls.connect(Operator.AND, wanted, recognize.start))
                .distinct()
                .toList();
        return options.contains(Literals.TRUE)
                ? Literals.TRUE
                : budget.charge(Calls.connect(Operator.OR, options, recognize.start), recognize.start);
    }

    /** The other keys can have no match that is given, so their rows need not go to the shard. */
    private Expr wantedKeys(List<Expr> conditions, Expr where) {
        List<Expr> picks = new ArrayList<>(Join.conjunctsOf(ofFirstRow(conditions, this::picksKeys)));
        Join.conjunctsOf(where).stream()
                .map(part -> Sequences.replace(
                        part, value -> keyOfMatch.contains(value) ? key.get(keyOfMatch.indexOf(value)) : null))
                .filter(this::picksKeys)
                .forEach(picks::add);
        return picks.isEmpty() ? Literals.TRUE : Calls.connect(Operator.AND, picks, recognize.start);
    }

    private boolean picksKeys(Expr condition) {
        return condition instanceof Expr.Call call
                && (call.operator() == Operator.EQUAL || call.operator() == Operator.IN)
                && key.contains(call.operands().get(0))
                && Literals.isLiteral(call.operands().get(1));
    }

    private QueryPlan.Windowed source(Expr wantedKeys) {
        Timing timing = watermark == null ? Timing.PLAIN : Timing.PLAIN.on(watermark);
        return new QueryPlan.Windowed(
                from.columns.scoped(from.sources.narrow(wantedKeys, recognize.start), timing),
                STEP_MS,
                STEP_MS,
                timing,
                Stream.concat(row.read.stream(), Stream.of(Sequences.orderAmongTies(from.columns.results() != null)))
                        .toList(),
                List.of(new Aggregate(Aggregate.Kind.ROWS, Scalars.integer(key.size()), ColumnType.BIGINT)),
                Literals.TRUE,
                List.of(),
                null);
    }

    /** Null for {@code accepted_at}. */
    private @Nullable Watermark watermarkOfOrder() {
        List<SortKeyContext> order = recognize.sortKey();
        if (order.size() != 1
                || order.get(0).DESC() != null
                || order.get(0).nulls != null
                || !(order.get(0).condition() instanceof TestedContext tested)
                || tested.test() != null
                || !(tested.value() instanceof ReferenceContext time)) {
            throw SqlErrors.bad(
                    order.isEmpty() ? recognize.start : order.get(order.size() - 1).start,
                    "MATCH_RECOGNIZE needs ORDER BY one time column, in rising order; rows with equal times go by arrival");
        }
        from.bind(time, Clause.PATTERN);
        return Window.watermarkOf("a pattern", time.columnName, origin::stream, from.columns);
    }

    private long withinMs() {
        if (recognize.interval() == null) {
            return 0;
        }
        long millis = Durations.millis(recognize.interval());
        if (millis <= 0) {
            throw SqlErrors.bad(recognize.interval().start, "WITHIN must be above zero");
        } else if (millis > Limits.MAX_SIZE_MS) {
            throw SqlErrors.pastLimit(
                    recognize.interval().start, TimeUnit.MILLISECONDS.toDays(Limits.MAX_SIZE_MS), "days in WITHIN");
        }
        return millis;
    }

    /** The standard folds a plain name to capitals. */
    private static String classifierOf(Name variable) {
        return variable.quoted() ? variable.written() : variable.written().toUpperCase(Locale.ROOT);
    }
}

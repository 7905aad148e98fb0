package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.Rhythm;
import dev.millrace.sql.plan.RowTraits;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans the derived stream of one FROM clause: one query's results, a UNION ALL, or a join of windows with equal ends. */
final class Derivations {
    private static final String ONE_SLIDE =
            "; give both sides one slide first: add the shorter windows up, as in TUMBLE(quarters, window_end, INTERVAL '1' HOUR), or let"
                    + " the longer ones slide, as in HOP(stream, time, INTERVAL '15' MINUTE, INTERVAL '1' HOUR)";

    private final List<Branch> inputs;
    private final List<Derivation.Join> joins = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();
    private final ResultColumns columns = new ResultColumns();
    private final Cadence cadence;
    private final PlanBudget budget;

    Derivations(List<Branch> union, @Nullable Name qualifier, PlanBudget budget) {
        this.budget = budget;
        inputs = new ArrayList<>(union);
        cadence = Cadence.ofUnion(
                union.stream().map(branch -> branch.schema().cadence()).toList());
        if (cadence.isOfRecords()) {
            columns.nameArrival();
        }
        columns.add(qualifier, unite(union), false);
    }

    void join(JoinContext join, Branch input, @Nullable Name qualifier) {
        RequestPlanner.checkCount(joins.size() + 1, Limits.JOINS, "joins in a query", join.start);
        Join.checkKind(join);
        if (qualifier != null && columns.isQualifier(qualifier)) {
            throw Sources.namedTwice(qualifier, join.relation().start);
        }
        boolean isOuter = join.LEFT() != null;
        List<Expr> shared = join.shared.stream()
                .map(name -> known(columns.find(Tokens.name(name), name.start), name))
                .toList();
        columns.add(qualifier, input.schema(), isOuter);
        inputs.add(input);

        List<Derivation.Key> keys = new ArrayList<>();
        boolean byEnd = false;
        for (Expr conjunct : Join.conjunctsOf(conditionOf(join, shared))) {
            List<Expr> sides = conjunct instanceof Expr.Call call && call.operator() == Operator.EQUAL
                    ? call.operands()
                    : List.of();
            Derivation.Key key = sides.isEmpty() ? null : columns.equate(sides.get(0), sides.get(1));
            Expr earlierEnd = sides.isEmpty()
                    ? null
                    : columns.areEndsOfLastJoin(sides.get(0), sides.get(1))
                            ? sides.get(1)
                            : columns.areEndsOfLastJoin(sides.get(1), sides.get(0)) ? sides.get(0) : null;
            if (earlierEnd != null) {
                byEnd = true;
                if (!earlierEnd.equals(ResultColumns.WINDOW_END)) {
                    requirePresent(conjunct, join);
                }
            } else if (key != null) {
                keys.add(key);
            } else if (isOuter) {
                throw SqlErrors.bad(
                        join.start,
                        "a LEFT JOIN of results takes only equalities between like columns of its two sides; put the rest in a subquery");
            } else {
                conditions.add(conjunct);
            }
        }
        joins.add(new Derivation.Join(isOuter, List.copyOf(keys)));
        if (!byEnd) {
            throw SqlErrors.bad(
                    join.start,
                    traits().skipsWindows()
                            ? "results are joined only where their windows end together" + ONE_SLIDE
                            : "results are joined window by window: add window_end to USING, or equate the two in ON");
        }
    }

    /**
     * Refuses a join that would leave some of an input's windows out, though no other window holds their rows.
     *
     * @param maySample its reader may want only the windows that end together, if they do so evenly
     */
    void requireWholeTime(JoinContext join, boolean maySample) {
        Rhythm last = inputs.get(inputs.size() - 1).schema().traits().rhythm();
        if (traitsOfInputs().stream().anyMatch(input -> input.rhythm().commonEnds(last) == null)) {
            throw SqlErrors.bad(
                    join.start,
                    "a join pairs only windows that end together, and these seldom or never end together" + ONE_SLIDE);
        } else if (traits().skipsWindows() && !maySample && !leavesOutNoneUnasked()) {
            throw SqlErrors.bad(
                    join.start,
                    "a join pairs only windows that end together, so it would leave out the others" + ONE_SLIDE);
        }
    }

    /** A LEFT JOIN keeps every window if its left side has all the ends. And a test of a time may have picked the windows that are to pair. */
    private boolean leavesOutNoneUnasked() {
        List<RowTraits> sides = traitsOfInputs();
        return sides.stream().anyMatch(RowTraits::picksTimes)
                || IntStream.range(1, sides.size())
                        .allMatch(side -> sides.get(0)
                                        .rhythm()
                                        .endsWherever(sides.get(side).rhythm())
                                && (joins.get(side - 1).isOuter()
                                        || sides.get(side)
                                                .rhythm()
                                                .endsWherever(sides.get(0).rhythm())));
    }

    Origin origin(List<JoinContext> tableJoins, boolean hasOwnWindow, Token place) {
        return origin(tableJoins, hasOwnWindow ? null : cadence, place);
    }

    /** For an alarm with no window of its own. It judges only the windows in which its input can have rows, even if a join lies further down. */
    Origin originOfAlarm(List<JoinContext> tableJoins, Token place) {
        Rhythm rhythm = traits().rhythm();
        boolean hasOwnEnds = rhythm.kind() == Rhythm.Kind.WINDOWS
                && (!joins.isEmpty() || rhythm.windows().slideMs() != cadence.slideMs());
        return origin(tableJoins, hasOwnEnds ? rhythm.windows().overResults() : cadence, place);
    }

    private Origin origin(List<JoinContext> tableJoins, @Nullable Cadence inherited, Token place) {
        Schema schema = columns.schema();
        RequestPlanner.checkCount(
                schema.columns().size(),
                Limits.COLUMNS,
                "columns in the results that a query reads, with 2 more, and 1 for each input",
                place);
        Derivation derivation = derivation();
        String cohort = inputs.stream()
                .map(input -> Cohorts.labelOf(input.query()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        Name name = ContentNames.of("results", Codec.of(Derivation.class).encode(derivation), cohort);
        OwnTime ownTime = OwnTime.ofAll(inputs.stream()
                .map(input -> input.schema().ownTime())
                .filter(time -> cadence.isOfRecords() || !time.goesByArrival()));
        return new Origin(
                name,
                name,
                new StreamColumns(
                        schema,
                        new StreamColumns.OfResults(
                                columns, List.copyOf(conditions), inherited, cadence.slideMs(), ownTime)),
                tableJoins,
                new Statement.Derived(
                        derivation,
                        inputs.stream()
                                .flatMap(input -> Stream.ofNullable(input.subquery()))
                                .toList(),
                        ownTime,
                        RowTraits.of(derivation, traitsOfInputs())));
    }

    private Derivation derivation() {
        return new Derivation(
                inputs.stream()
                        .map(input -> new Derivation.Input(
                                input.query(),
                                input.checksum(),
                                input.schema().columns().size(),
                                input.schema().cadence()))
                        .toList(),
                List.copyOf(joins));
    }

    private RowTraits traits() {
        return RowTraits.of(derivation(), traitsOfInputs());
    }

    private List<RowTraits> traitsOfInputs() {
        return inputs.stream().map(input -> input.schema().traits()).toList();
    }

    /** The equality names the end of an input that an earlier LEFT JOIN may have left NULL. */
    private void requirePresent(Expr equality, JoinContext join) {
        if (join.LEFT() != null) {
            throw SqlErrors.bad(
                    join.start,
                    "a LEFT JOIN of results cannot go by the window_end of an earlier LEFT JOIN; name the first input's, or put that join in a subquery");
        }
        conditions.add(equality);
    }

    private Expr conditionOf(JoinContext join, List<Expr> shared) {
        if (join.on != null) {
            return Types.require(
                    budget.charge(new ExpressionBinder(columns, Clause.ON).bind(join.on), join.on.start),
                    ColumnType.BOOLEAN,
                    "ON",
                    join.on.start);
        }
        List<Expr> equalities = new ArrayList<>();
        for (NameContext name : join.shared) {
            equalities.add(Comparisons.compare(
                    Operator.EQUAL,
                    shared.get(equalities.size()),
                    known(columns.findInLast(Tokens.name(name)), name),
                    name.start));
        }
        return Calls.connect(Operator.AND, equalities, join.start);
    }

    private static Expr known(@Nullable Expr column, NameContext name) {
        if (column == null) {
            throw SqlErrors.bad(name.start, "both sides of the join need a column " + SqlErrors.quote(name.getText()));
        }
        return column;
    }

    /** The first branch names the columns. */
    private static ResultSchema unite(List<Branch> union) {
        ResultSchema first = union.get(0).schema();
        List<Column> columns = new ArrayList<>(first.columns());
        List<Integer> ends = new ArrayList<>(first.endColumns());
        List<Integer> nulls = new ArrayList<>(first.nullColumns());
        for (Branch branch : union.subList(1, union.size())) {
            ResultSchema next = branch.schema();
            if (next.columns().size() != columns.size()) {
                throw SqlErrors.bad(
                        branch.place(),
                        "this branch of the UNION ALL has " + next.columns().size() + " columns, and the first has "
                                + columns.size());
            }
            for (int column = 0; column < columns.size(); column++) {
                Column before = columns.get(column);
                ColumnType own = next.columns().get(column).type();
                ColumnType type = next.nullColumns().contains(column)
                        ? before.type()
                        : nulls.contains(column) ? own : Types.common(before.type(), own);
                if (type == null) {
                    throw SqlErrors.bad(
                            branch.place(),
                            "the UNION ALL cannot give both " + before.type() + " and " + own + " as "
                                    + SqlErrors.quote(before.name().written()));
                }
                columns.set(column, new Column(before.name(), type));
            }
            ends.retainAll(next.endColumns());
            nulls.retainAll(next.nullColumns());
        }
        List<Flavour> flavours = IntStream.range(0, columns.size())
                .mapToObj(column -> flavourOf(union, column, columns.get(column).type()))
                .toList();
        List<Integer> absent = union.stream()
                .flatMap(branch -> branch.schema().absentColumns().stream())
                .distinct()
                .toList();
        return new ResultSchema(
                columns, first.cadence(), ends, nulls, flavours, absent, first.ownTime(), first.traits(), null, null);
    }

    private static Flavour flavourOf(List<Branch> union, int column, ColumnType type) {
        return Flavours.common(
                type,
                union.stream()
                        .filter(branch -> !branch.schema().nullColumns().contains(column))
                        .map(branch -> branch.schema().flavours().get(column))
                        .toList());
    }
}

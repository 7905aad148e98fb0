package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmFit;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.JoinDemands;
import dev.millrace.sql.plan.JoinedKey;
import dev.millrace.sql.plan.JoinedValues;
import dev.millrace.sql.plan.KeyCondition;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Rhythm;
import dev.millrace.sql.plan.RowScope;
import dev.millrace.sql.plan.RowTraits;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.AlarmContext;
import dev.millrace.sql.syntax.SqlParser.AlarmKeyContext;
import dev.millrace.sql.syntax.SqlParser.CallContext;
import dev.millrace.sql.syntax.SqlParser.HoldContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.TriggerContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Plans one CREATE ALARM as an ordinary query, its source, and a rule over that query's rows. The source gives only the keys
 * and the bare values that the rule reads, so alarms that differ in their thresholds share it.
 */
final class AlarmPlanner {
    /** The columns that every change has, after its key. */
    static final List<String> CHANGE_COLUMNS = List.of("alarm", "at", "since");

    private final AlarmContext alarm;
    private final PlanBudget budget;
    private final FromClause from;
    private final Function<NameContext, Schema> tables;
    private final boolean windowed;

    /** Whether the conditions are on each row of some results. */
    private final boolean onRows;

    /** Null unless it reads results. */
    private final @Nullable RowTraits read;

    private int stampColumn = Rhythm.NO_STAMP;

    private final DistinctNames names = new DistinctNames();
    private final List<Expr> keys = new ArrayList<>();
    private final List<Expr> report = new ArrayList<>();

    /** The source's outputs. */
    private final List<Expr> reading = new ArrayList<>();

    AlarmPlanner(AlarmContext alarm, Origin origin, Function<NameContext, Schema> tables, PlanBudget budget) {
        this.alarm = alarm;
        this.budget = budget;
        this.tables = tables;
        from = new FromClause(origin, tables, budget);
        windowed = alarm.source().window() != null || origin.derived() != null;
        onRows = from.columns.inheritedCadence() != null && !hasAggregate(alarm);
        read = origin.traits();
    }

    QueryPlan.Alarm plan() {
        CHANGE_COLUMNS.forEach(
                name -> names.reserve(name, "is a column of every alarm; give this one another with AS"));
        alarm.keys.forEach(this::addKey);
        CHANGE_COLUMNS.forEach(names::addReserved);
        if (onRows && letsRowsStand()) {
            readStamp();
        }
        Expr filter = from.bindFilter(alarm.where, alarm.start);
        AlarmRule rule = alarm.silence != null ? planSilence() : planConditions();
        if (keepsJoinColumns()) {
            JoinedValues.missingFrom(planOf(filter, rule)).forEach(column -> toReading(column, alarm.start));
        }
        int reasons = reasonCountOf(planOf(filter, rule));
        if (reasons > 0) {
            reading.addAll(Collections.nCopies(reasons, QueryPlan.Alarm.REASON));
            addName(names.unused("reason"), alarm.start);
        }
        return planOf(filter, rule);
    }

    /** Gives the rule that suits the rows which the alarm reads, or refuses one that those could never satisfy. */
    QueryPlan.Alarm fitted(QueryPlan.Alarm plan) {
        AlarmFit fit = AlarmFit.of(plan, read);
        if (fit == null) {
            return plan;
        }
        AlarmRule rule = plan.rule();
        if (letsRowsStand() && (onRows || fit.letsAggregatesStand())) {
            rule = new AlarmRule.OnRows((AlarmRule.OnCondition) rule, stampColumn);
        } else if (windowed && (read != null || series() != null) && budget.level() >= Cohorts.TENTH) {
            rule = fit.ruleOnResults();
        }
        QueryPlan.Alarm fitted = new QueryPlan.Alarm(plan.source(), rule);
        String obstacle = AlarmFit.obstacleTo(fitted, read);
        if (obstacle != null) {
            throw SqlErrors.bad(alarm.raise.start, obstacle);
        }
        return fitted;
    }

    private boolean readsRecords() {
        return read != null
                && read.rhythm().kind() == Rhythm.Kind.RECORDS
                && alarm.source().window() == null;
    }

    private boolean letsRowsStand() {
        return readsRecords() && budget.level() >= Cohorts.NINTH;
    }

    /** It follows the alarm's key among the source's keys, which puts each key's rows in order. */
    private void readStamp() {
        int column = Objects.requireNonNull(read).rhythm().stampColumn();
        if (column != Rhythm.NO_STAMP) {
            Expr stamp = new Expr.Input(column, ColumnType.TIMESTAMP);
            from.grouping.addKey(stamp, alarm.start);
            stampColumn = ((Expr.Input) toReading(stamp, alarm.start)).index();
        }
    }

    /** So that a change to a table can break a hold. It does so with no FOR too, which a replacement may add. */
    private boolean keepsJoinColumns() {
        return windowed ? onRows && letsRowsStand() : budget.level() >= Cohorts.NINTH;
    }

    /** The fewest that will do, so that an alarm which needs no more than a stored one has the same plan, and can replace it. */
    private int reasonCountOf(QueryPlan.Alarm plan) {
        JoinDemands demands = new JoinDemands(plan);
        demands.firstUnfollowablePart().ifPresent(part -> {
            throw SqlErrors.bad(
                    alarm.keys.get(part).start,
                    "this key mixes a joined row with other values, so it could stay raised after the row has gone;"
                            + " give PER each of them as a key of its own");
        });
        if (demands.haveProbesPinned()) {
            return 4;
        } else if (demands.addAnything()) {
            return 3;
        }
        return !JoinedKey.of(plan).isEmpty() ? 2 : KeyCondition.of(plan) != null ? 1 : 0;
    }

    private QueryPlan.Alarm planOf(Expr filter, AlarmRule rule) {
        return new QueryPlan.Alarm(
                windowed
                        ? from.windowed(from.window(alarm.source().window()), filter, Literals.TRUE, reading, null)
                        : new QueryPlan.Alert(
                                rule.measured() != null
                                        ? RowScope.ON_TIME.wrap(filter)
                                        : from.columns.scoped(filter, Timing.PLAIN),
                                List.copyOf(reading)),
                rule);
    }

    /** Known once the alarm is planned. */
    List<String> columnNames() {
        return names.spellings();
    }

    List<Flavour> flavours() {
        List<Flavour> all = new ArrayList<>(Collections.nCopies(columnNames().size(), Flavour.PLAIN));
        for (int key = 0; key < keys.size(); key++) {
            all.set(key, from.scope.flavours().toStore(keys.get(key)));
        }
        for (int value = 0; value < report.size(); value++) {
            all.set(
                    keys.size() + CHANGE_COLUMNS.size() + value,
                    from.scope.flavours().toStore(report.get(value)));
        }
        return all;
    }

    @Nullable
    Series series() {
        return from.scope.usedSeries();
    }

    List<Statement.JoinedTable> tables() {
        List<Statement.JoinedTable> read = new ArrayList<>(from.sources.tables());
        if (alarm.roster() != null) {
            read.add(new Statement.JoinedTable(Tokens.name(alarm.roster().table), tables.apply(alarm.roster().table)));
        }
        return read;
    }

    private void addKey(AlarmKeyContext key) {
        Expr expr = from.bind(key.value(), Clause.PER);
        if (keys.contains(expr)) {
            throw SqlErrors.bad(key.start, "PER has this key twice");
        }
        addName(nameOf(key), key.start);
        keys.add(expr);
        from.grouping.addKey(expr, key.start);
        reading.add(toSourceRow(expr, key.start));
    }

    static Name nameOf(AlarmKeyContext key) {
        return key.name() != null ? Tokens.name(key.name()) : FromClause.impliedName(key.value());
    }

    private AlarmRule planSilence() {
        if (windowed) {
            throw SqlErrors.bad(
                    alarm.source().start, "a silence alarm is ON a stream, since an empty window has no rows");
        }
        if (alarm.clear != null || !alarm.item().isEmpty()) {
            Token place = alarm.clear != null ? alarm.clear.start : alarm.item(0).start;
            throw SqlErrors.bad(place, "a silence alarm takes no CLEAR or REPORT: it clears at the key's next record");
        }
        long holdMs = holdMs(alarm.silence);
        if (holdMs == 0) {
            throw SqlErrors.bad(alarm.silence.start, "a silence must be longer than zero");
        }
        AlarmRule.Roster roster = alarm.roster() == null
                ? null
                : RosterPlanner.plan(alarm, tables.apply(alarm.roster().table), keys, budget);
        return new AlarmRule.OnSilence(keys.size(), measured(), holdMs, roster);
    }

    private AlarmRule planConditions() {
        alarm.item().forEach(this::addReported);
        AlarmRule.Trigger raise = trigger(alarm.raise);
        AlarmRule.Trigger clear = alarm.clear != null
                ? trigger(alarm.clear)
                : new AlarmRule.Trigger(Calls.not(raise.condition(), alarm.raise.start), 0);
        if (alarm.item().isEmpty()) {
            Stream.of(alarm.raise, alarm.clear).filter(Objects::nonNull).forEach(this::reportWhatIsRead);
        }
        List<Expr> reported =
                report.stream().map(expr -> toReading(expr, alarm.start)).toList();
        return new AlarmRule.OnCondition(keys.size(), measured(), raise, clear, reported);
    }

    /** Adds the measured time to the reading, if the timers follow it. */
    private AlarmRule.@Nullable Measured measured() {
        Watermark watermark = AlarmTiming.watermarkOf(alarm, from.columns);
        if (watermark == null) {
            return null;
        }
        Expr.Input stamp = (Expr.Input) readInputs(new Expr.Input(watermark.column(), ColumnType.TIMESTAMP));
        return new AlarmRule.Measured(stamp.index(), watermark);
    }

    private AlarmRule.Trigger trigger(TriggerContext written) {
        Expr condition = from.bindTrigger(
                written, onRows ? Clause.UNGROUPED_SELECT : windowed ? Clause.HAVING : Clause.ALERT_SELECT);
        long holdMs = written.hold() == null ? 0 : holdMs(written.hold());
        if (holdMs > 0 && onRows && from.window(null).isOfRecords()) {
            throw SqlErrors.bad(
                    written.start,
                    "FOR over results needs a row in every window, and an alert or an alarm has a window for each millisecond"
                            + " of arrival time; put the alarm on the stream, or on one subquery that only filters it");
        }
        return new AlarmRule.Trigger(toReading(condition, written.start), holdMs);
    }

    static long holdMs(HoldContext hold) {
        long millis = hold.interval() != null
                ? Durations.millis(hold.interval())
                : Durations.millis(hold.amount.getText() + " " + hold.UNIT().getText(), hold.amount);
        if (millis < 0) {
            throw SqlErrors.bad(hold.start, "the time after FOR cannot be negative");
        }
        if (millis > Limits.MAX_SIZE_MS) {
            throw SqlErrors.pastLimit(hold.start, TimeUnit.MILLISECONDS.toDays(Limits.MAX_SIZE_MS), "days after FOR");
        }
        return millis;
    }

    private void addReported(ItemContext item) {
        if (item.condition() == null) {
            from.sources.star(item.start).forEach(column -> reportOnce(column.name(), column.value(), item.start));
            return;
        }
        Expr expr = from.bind(item.condition(), reportClause());
        Name name = item.name() != null ? Tokens.name(item.name()) : FromClause.impliedName(item.condition());
        report(name, expr, item.start);
        if (item.name() != null) {
            from.scope.addAlias(name, expr);
        }
    }

    /** With no REPORT, a change shows the columns or aggregates that the conditions read. */
    private void reportWhatIsRead(ParserRuleContext part) {
        if (part instanceof ReferenceContext || (windowed && part instanceof CallContext)) {
            Expr expr = from.bind(part, reportClause());
            if (isColumn(expr)
                    || (part instanceof CallContext && Aggregates.named(Tokens.keyword(part.start)) != null)) {
                Name name = FromClause.impliedName(part);
                if (!CHANGE_COLUMNS.contains(name.key())) {
                    reportOnce(name, expr, part.start);
                }
                return;
            }
        }
        part.getRuleContexts(ParserRuleContext.class).forEach(this::reportWhatIsRead);
    }

    private void reportOnce(Name name, Expr expr, Token place) {
        if (!keys.contains(expr) && !report.contains(expr)) {
            report(name, expr, place);
        }
    }

    private void report(Name name, Expr expr, Token place) {
        addName(name, place);
        toReading(expr, place);
        report.add(expr);
    }

    static boolean hasAggregate(AlarmContext alarm) {
        return Stream.concat(alarm.trigger().stream(), alarm.item().stream()).anyMatch(Aggregates::areIn);
    }

    private Clause reportClause() {
        return windowed && !onRows ? Clause.WINDOWED_SELECT : Clause.ALERT_SELECT;
    }

    private void addName(Name name, Token place) {
        RequestPlanner.checkCount(
                keys.size() + CHANGE_COLUMNS.size() + report.size() + 1, Limits.COLUMNS, "columns", place);
        names.add(name, place);
    }

    private Expr toSourceRow(Expr expr, Token place) {
        return windowed ? from.grouping.toGroupRow(expr, place) : expr;
    }

    /** Rewrites an expression over the reading, to which it adds the inputs that are not there yet. */
    private Expr toReading(Expr expr, Token place) {
        if (onRows) {
            from.keepRows(List.of(expr), place);
        }
        return readInputs(toSourceRow(expr, place));
    }

    private Expr readInputs(Expr expr) {
        if (expr instanceof Expr.Call call && !isColumn(expr)) {
            List<Expr> operands = new ArrayList<>();
            for (Expr operand : call.operands()) {
                operands.add(readInputs(operand));
            }
            return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
        }
        if (!isColumn(expr)) {
            return expr;
        }
        if (!reading.contains(expr)) {
            reading.add(expr);
        }
        return new Expr.Input(reading.indexOf(expr), expr.type());
    }

    private static boolean isColumn(Expr expr) {
        return expr instanceof Expr.Input || TableLookup.of(expr) != null;
    }
}

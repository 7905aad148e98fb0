package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** What a query can name in the results that it reads, and where that lies in a row of their {@link Derivation}. */
final class ResultColumns implements Resolver {
    static final Expr WINDOW_END = windowEnd();

    private static final Name START = Name.unquoted("window_start");
    private static final Name END = Name.unquoted("window_end");

    /** One input's columns. Its window's start is the stream's column at {@code first}. */
    private record Block(@Nullable Name qualifier, int first, Expr start, Expr end, List<Sources.Starred> values) {
        @Nullable
        Expr find(Name name) {
            Expr own = Sources.Starred.find(values, name);
            return own != null
                    ? own
                    : name.key().equals(START.key()) ? start : name.key().equals(END.key()) ? end : null;
        }
    }

    private final List<Column> columns = new ArrayList<>(
            List.of(new Column(END, ColumnType.TIMESTAMP), new Column(Name.unquoted("_row"), ColumnType.BIGINT)));
    private final List<Block> blocks = new ArrayList<>();
    private final Flavours flavours = new Flavours();

    /** Keys that were joined on a column of the same name, which then stands for both. */
    private final Set<Expr> repeats = new HashSet<>();

    private final BitSet absent = new BitSet();

    /** Null unless the results are given as their records arrive. */
    private @Nullable Expr arrival;

    /** Lets {@code accepted_at} stand for the one instant of each window, where no column has that name. */
    void nameArrival() {
        arrival = new Expr.Input(Derivation.STAMP, ColumnType.TIMESTAMP);
    }

    /** Whether a window or a LAG that goes by this says that it goes by arrival. */
    boolean isArrival(@Nullable Expr time, Token place) {
        return arrival != null && time != null && time.equals(find(Name.unquoted(StreamColumns.ACCEPTED_AT), place));
    }

    /** @param mayBeMissing it is the right side of a LEFT JOIN */
    void add(@Nullable Name qualifier, ResultSchema results, boolean mayBeMissing) {
        int first = columns.size();
        Expr start = new Expr.Input(first, ColumnType.TIMESTAMP);
        // Each input has an object of its own, by which ON tells whose end it names.
        Expr end = !mayBeMissing
                ? windowEnd()
                : new Expr.Call(
                        Operator.CASE,
                        List.of(
                                new Expr.Call(Operator.IS_NULL, List.of(start), ColumnType.BOOLEAN),
                                new Expr.NullLiteral(ColumnType.TIMESTAMP),
                                WINDOW_END),
                        ColumnType.TIMESTAMP);
        columns.add(new Column(START, ColumnType.TIMESTAMP));
        List<Sources.Starred> values = new ArrayList<>();
        for (Column column : results.columns()) {
            values.add(new Sources.Starred(
                    column.name(),
                    flavours.as(
                            results.flavours().get(values.size()),
                            results.endColumns().contains(values.size())
                                    ? end
                                    : new Expr.Input(columns.size(), column.type()))));
            columns.add(column);
        }
        results.absentColumns().forEach(column -> absent.set(first + 1 + column));
        if (!blocks.isEmpty()) {
            absent.set(mayBeMissing ? first : Derivation.FIRST_BLOCK, columns.size());
        }
        blocks.add(new Block(qualifier, first, start, end, values));
    }

    /** Those from which a meter may be absent for a while. A join does that to any that it leaves out for want of a partner. */
    List<Integer> absentColumns() {
        return absent.stream().boxed().toList();
    }

    Schema schema() {
        return new Schema(List.copyOf(columns), false, 0, List.of(), Watermark.DERIVED);
    }

    Stream<Name> qualifiers() {
        return blocks.stream().flatMap(block -> Stream.ofNullable(block.qualifier));
    }

    boolean isQualifier(Name name) {
        return qualifiers().anyMatch(qualifier -> qualifier.key().equals(name.key()));
    }

    /** Whether these are the end of the last input's window, and that of an earlier one's. */
    @SuppressWarnings("ReferenceEquality") // The ends of two inputs are equal expressions.
    boolean areEndsOfLastJoin(Expr last, Expr earlier) {
        return blocks.get(blocks.size() - 1).end == last
                && blocks.subList(0, blocks.size() - 1).stream().anyMatch(block -> block.end == earlier);
    }

    private static Expr windowEnd() {
        return new Expr.Call(
                Operator.ADD,
                List.of(
                        new Expr.Input(Derivation.STAMP, ColumnType.TIMESTAMP),
                        new Expr.LongLiteral(1, ColumnType.BIGINT)),
                ColumnType.TIMESTAMP);
    }

    /** Whether it is a start or an end of the first input's window. */
    boolean isWindowBound(Expr value) {
        Block first = blocks.get(0);
        return value.equals(first.end) || value.equals(first.find(START));
    }

    /** With no qualifier, the window's bounds are the first input's. */
    @Nullable
    Expr find(Name name, Token place) {
        List<Expr> found = (isBound(name) ? blocks.subList(0, 1) : blocks)
                .stream()
                        .flatMap(block -> Stream.ofNullable(block.find(name)))
                        .filter(value -> !repeats.contains(value))
                        .distinct()
                        .toList();
        if (found.size() > 1) {
            throw SqlErrors.bad(
                    place,
                    "more than one source has a column " + SqlErrors.quote(name.written())
                            + "; say which, with its name or alias in front");
        }
        return !found.isEmpty() ? found.get(0) : name.key().equals(StreamColumns.ACCEPTED_AT) ? arrival : null;
    }

    @Nullable
    Expr find(Name qualifier, Name name) {
        return blocks.stream()
                .filter(block ->
                        block.qualifier != null && block.qualifier.key().equals(qualifier.key()))
                .flatMap(block -> Stream.ofNullable(block.find(name)))
                .findFirst()
                .orElse(null);
    }

    @Nullable
    Expr findInLast(Name name) {
        return blocks.get(blocks.size() - 1).find(name);
    }

    /** Every input's columns, with a joined key or a bound of the window only once. */
    List<Sources.Starred> star() {
        List<Sources.Starred> all = new ArrayList<>(blocks.get(0).values);
        blocks.stream()
                .skip(1)
                .flatMap(block -> block.values.stream())
                .filter(column -> !repeats.contains(column.value()) && !isBound(column.name()))
                .forEach(all::add);
        return all;
    }

    /** The key of the last join that an equality gives. It is null unless that compares like columns of the last input and an earlier one. */
    Derivation.@Nullable Key equate(Expr one, Expr other) {
        if (!(one instanceof Expr.Input left && other instanceof Expr.Input right)) {
            return null;
        }
        Expr.Input earlier = left.index() < right.index() ? left : right;
        Expr.Input later = left.index() < right.index() ? right : left;
        int last = blocks.get(blocks.size() - 1).first;
        if (earlier.index() >= last
                || later.index() < last
                || (left.type() == ColumnType.DOUBLE) != (right.type() == ColumnType.DOUBLE)) {
            return null;
        }
        if (columns.get(earlier.index())
                .name()
                .key()
                .equals(columns.get(later.index()).name().key())) {
            repeats.add(later);
        }
        int input = (int) blocks.stream()
                        .filter(block -> block.first <= earlier.index())
                        .count()
                - 1;
        return new Derivation.Key(input, earlier.index() - blocks.get(input).first, later.index() - last);
    }

    @Override
    public Flavours flavours() {
        return flavours;
    }

    @Override
    public Expr resolve(ReferenceContext reference, Clause clause) {
        Name name = Tokens.name(reference.columnName);
        Expr column = reference.qualifier == null
                ? find(name, reference.start)
                : find(Tokens.name(reference.qualifier), name);
        if (column == null) {
            throw SqlErrors.bad(reference.start, "unknown column " + SqlErrors.quote(reference.getText()));
        }
        return column;
    }

    @Override
    public Expr aggregate(Aggregate aggregate, Token place) {
        throw new IllegalStateException("ON takes no aggregates");
    }

    static boolean isBound(Name name) {
        return name.key().equals(START.key()) || name.key().equals(END.key());
    }
}

package dev.millrace.engine.alarm.bounds;

import static dev.millrace.sql.plan.Literals.FALSE;
import static dev.millrace.sql.plan.Literals.TRUE;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that an expression may have. Each span of a BOOLEAN is one value. */
public final class Range {
    /** Past this many, one span stands for them all. */
    private static final int MOST_SPANS = 16;

    final ColumnType type;
    final List<Span> spans;
    final boolean mayBeNull;

    /** Null unless its values are also known as multiples of the common factor. */
    final @Nullable Scaled scaled;

    private Range(ColumnType type, List<Span> spans, boolean mayBeNull, @Nullable Scaled scaled) {
        this.type = type;
        this.spans = spans;
        this.mayBeNull = mayBeNull;
        this.scaled = scaled;
    }

    /** Just this literal, which may be NULL. */
    public static Range of(Expr literal) {
        boolean isNull = literal instanceof Expr.NullLiteral;
        return new Range(literal.type(), isNull ? List.of() : List.of(Span.of(literal)), isNull, null);
    }

    /** Any value but NULL. */
    public static Range anyValue(ColumnType type) {
        return type == ColumnType.BOOLEAN ? truths(true, true, false) : of(type, List.of(Span.ALL), false);
    }

    public static Range atLeast(Expr literal) {
        return anyValue(literal.type()).within(new Span(literal, null));
    }

    public static Range atMost(Expr literal) {
        return anyValue(literal.type()).within(new Span(null, literal));
    }

    /** One of these numbers, times the factor. Ranges that are made so keep their ratios, whatever the factor is. */
    public static Range multiples(Interval numbers, Interval factor, ColumnType type) {
        return anyValue(type).scaledAs(new Scaled(1, numbers), factor);
    }

    public Range orNull() {
        return new Range(type, spans, true, scaled);
    }

    /** The same values, with no tie to the factor. */
    public Range unscaled() {
        return new Range(type, spans, mayBeNull, null);
    }

    static Range of(ColumnType type, List<Span> spans, boolean mayBeNull) {
        List<Span> distinct =
                spans.size() < 2 ? spans : spans.stream().distinct().toList();
        return new Range(type, distinct.size() > MOST_SPANS ? List.of(hullOf(distinct)) : distinct, mayBeNull, null);
    }

    static Range truths(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeNull) {
        List<Span> spans = new ArrayList<>(2);
        if (mayBeTrue) {
            spans.add(Span.of(TRUE));
        }
        if (mayBeFalse) {
            spans.add(Span.of(FALSE));
        }
        return new Range(ColumnType.BOOLEAN, spans, mayBeNull, null);
    }

    boolean mayBe(Expr literal) {
        Span wanted = Span.of(literal);
        for (Span span : spans) {
            if (span.mayBeIn(0, wanted)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it has no value but this one, which is not NULL. */
    boolean isOnly(Expr literal) {
        return !mayBeNull && spans.size() == 1 && spans.get(0).onlyValue() != null && mayBe(literal);
    }

    boolean hasValues() {
        return !spans.isEmpty();
    }

    boolean isOfNumbers() {
        return type != ColumnType.VARCHAR && type != ColumnType.BOOLEAN;
    }

    Range withoutNull() {
        return new Range(type, spans, false, scaled);
    }

    Range within(Span bounds) {
        List<Span> kept = new ArrayList<>(spans.size());
        for (Span span : spans) {
            Span part = span.overlap(bounds);
            if (part != null) {
                kept.add(part);
            }
        }
        return new Range(type, kept, mayBeNull, scaled);
    }

    /** Its values and the other's. */
    Range or(Range other, Interval factor) {
        List<Span> both = new ArrayList<>(spans);
        both.addAll(other.spans);
        Range all = of(type, both, mayBeNull || other.mayBeNull);
        if (!hasValues() || !other.hasValues()) {
            return new Range(type, all.spans, all.mayBeNull, hasValues() ? scaled : other.scaled);
        } else if (scaled == null && other.scaled == null) {
            return all;
        }
        double degree = Math.max(asScaled().degree(), other.asScaled().degree());
        return all.scaledAs(
                new Scaled(
                        degree,
                        asScaled().at(degree, factor).hull(other.asScaled().at(degree, factor))),
                factor);
    }

    /** For a range that has numbers. */
    Scaled asScaled() {
        return scaled != null ? scaled : new Scaled(0, hullOf(spans).numbers());
    }

    /** Adds a second account of the same values, and keeps those that both allow. Only rounding can leave none. */
    Range scaledAs(Scaled form, Interval factor) {
        Range both = within(Span.of(form.at(0, factor), type));
        return both.hasValues() ? new Range(type, both.spans, mayBeNull, form.degree() == 0 ? null : form) : this;
    }

    private static Span hullOf(List<Span> spans) {
        return spans.stream().reduce(Span::hull).orElseThrow();
    }
}

package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that an expression may have. It may hold more than those, so only a no is sure.
 *
 * @param spans none is empty. They may overlap, and are in no order
 */
record Extent(List<Span> spans, boolean mayBeNull) {
    static final Extent ANY = new Extent(List.of(new Span(Cut.LEAST, Cut.GREATEST)), true);
    static final Extent NULL = new Extent(List.of(), true);
    static final Extent NOTHING = new Extent(List.of(), false);

    /** More are taken for one. */
    private static final int MOST_SPANS = 16;

    /** A literal, or with a side of -1 or 1 the place just before or after it. With no literal it is before or after them all. */
    record Cut(@Nullable Expr literal, int side) implements Comparable<Cut> {
        static final Cut LEAST = new Cut(null, -1);
        static final Cut GREATEST = new Cut(null, 1);

        @Override
        public int compareTo(Cut other) {
            int order = literal == null || other.literal == null
                    ? Integer.compare(literal == null ? side : 0, other.literal == null ? other.side : 0)
                    : Constants.order(literal, other.literal);
            return order != 0 ? order : Integer.compare(side, other.side);
        }

        /** The next place on that side of a literal, for a value of this type. No integer lies between two others. */
        static Cut beside(Expr literal, int side, ColumnType type) {
            return type.heldAsLong()
                            && literal instanceof Expr.LongLiteral whole
                            && whole.value() != (side < 0 ? Long.MIN_VALUE : Long.MAX_VALUE)
                    ? new Cut(new Expr.LongLiteral(whole.value() + side, whole.type()), 0)
                    : new Cut(literal, side);
        }
    }

    /** It has both its ends. */
    record Span(Cut low, Cut high) {}

    static Extent between(Cut low, Cut high) {
        return low.compareTo(high) > 0 ? NOTHING : new Extent(List.of(new Span(low, high)), false);
    }

    static Extent of(Expr literal) {
        return Constants.isNull(literal) ? NULL : between(new Cut(literal, 0), new Cut(literal, 0));
    }

    static Extent atLeast(long least) {
        return between(new Cut(new Expr.LongLiteral(least, ColumnType.BIGINT), 0), Cut.GREATEST);
    }

    /** The values of this type for which a comparison with the literal has this truth. */
    static Extent where(Operator comparison, Expr literal, boolean truth, ColumnType type) {
        Extent below = between(Cut.LEAST, Cut.beside(literal, -1, type));
        Extent above = between(Cut.beside(literal, 1, type), Cut.GREATEST);
        return (comparison.holdsFor(-1) == truth ? below : NOTHING)
                .or(comparison.holdsFor(0) == truth ? of(literal) : NOTHING)
                .or(comparison.holdsFor(1) == truth ? above : NOTHING);
    }

    Extent or(Extent other) {
        return of(Stream.concat(spans.stream(), other.spans.stream()), mayBeNull || other.mayBeNull);
    }

    Extent and(Extent other) {
        return of(
                spans.stream()
                        .flatMap(own -> other.spans.stream()
                                .flatMap(theirs -> between(
                                        Collections.max(List.of(own.low, theirs.low)),
                                        Collections.min(List.of(own.high, theirs.high)))
                                        .spans
                                        .stream())),
                mayBeNull && other.mayBeNull);
    }

    boolean overlaps(Extent other) {
        return !and(other).equals(NOTHING);
    }

    Extent withNull(boolean hasNull) {
        return new Extent(spans, hasNull);
    }

    /** From its least value to its greatest. It is null if it has no value. */
    @Nullable
    Span hull() {
        return spans.isEmpty()
                ? null
                : new Span(
                        Collections.min(spans.stream().map(Span::low).toList()),
                        Collections.max(spans.stream().map(Span::high).toList()));
    }

    static Extent of(Stream<Span> spans, boolean mayBeNull) {
        Extent all = new Extent(spans.distinct().toList(), mayBeNull);
        return all.spans.size() <= MOST_SPANS ? all : of(Stream.ofNullable(all.hull()), mayBeNull);
    }
}

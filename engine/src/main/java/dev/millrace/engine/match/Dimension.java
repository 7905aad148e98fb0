package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something that is worked out once for each row, for all the terms that ask about it. */
final class Dimension {
    static final int NO_COLUMN = -1;

    enum Kind {
        /** A number's ordered long, or the id of a text. */
        VALUE,
        /** A {@link TextWords word} of a text. */
        WORD,
        /** 0, or a fault if a number's key or a text's length is out of a range. Its value lists that expression and the range's ends. */
        FENCE,
        /** 1 if any of some other dimensions makes the row {@linkplain Hulls wild}, else 0. */
        WILDNESS,
        /** These three give a row no key, but the ids of all the <em>parts</em> that its text has in that place. */
        PREFIX,
        SUFFIX,
        INSIDE;

        boolean isPartOf(String text, String part) {
            return this == PREFIX ? text.startsWith(part) : this == SUFFIX ? text.endsWith(part) : text.contains(part);
        }
    }

    /** @param offset where a word starts */
    record Source(Expr value, Kind kind, int offset) {
        /** What is evaluated for each row. */
        Expr computed() {
            return kind == Kind.FENCE ? ((Expr.Call) value).operands().get(0) : value;
        }

        /** The first or the last that a fence lets pass. */
        long end(int which) {
            return ((Expr.LongLiteral) ((Expr.Call) value).operands().get(1 + which)).value();
        }

        /** The same in every run, so that a seed replays. */
        int stableHash() {
            return Long.hashCode(Exprs.mix(kind.name().hashCode() + offset, value));
        }
    }

    final int id;
    final Source source;
    final ColumnType type;
    final boolean mayFault;
    final boolean hasParts;
    final boolean holdsDoubles;

    /** The column, if it follows from one column of text alone. */
    final int textColumn;

    /** Bounds on its keys, apart from NULL and the faults. */
    final long lowest;

    final long highest;

    /** Null unless terms name texts of it. */
    final @Nullable TextIds texts;

    /** Of use only if it has a {@link #textColumn}. */
    final TextMemo memo = new TextMemo();

    /** Those that its {@link Kind#WILDNESS} follows from. */
    int[] watched = IntArrays.EMPTY_ARRAY;

    /** A key that rows have had, from which {@link Codes} count. It is NULL until a booklet needs one. */
    long pivot = Keys.NULL;

    /** While no term uses it, its columns may not be decoded, and every row is taken to have NULL. */
    int uses;

    Dimension(int id, Source source) {
        this.id = id;
        this.source = source;
        type = source.value.type();
        holdsDoubles = type == ColumnType.DOUBLE;
        mayFault = source.kind == Kind.FENCE || (source.kind != Kind.WILDNESS && Filters.mayFault(source.value));
        hasParts = source.kind == Kind.PREFIX || source.kind == Kind.SUFFIX || source.kind == Kind.INSIDE;
        texts = type == ColumnType.VARCHAR && source.kind != Kind.WORD ? new TextIds(source.kind) : null;
        IntSet read = new IntOpenHashSet(2);
        Exprs.forEachInput(source.value, read::add);
        boolean readsText =
                Exprs.hasLeaf(source.value, leaf -> leaf instanceof Expr.Input && leaf.type() == ColumnType.VARCHAR);
        boolean isWorthRemembering = source.kind != Kind.FENCE || source.computed() instanceof Expr.Call;
        textColumn = readsText && read.size() == 1 && isWorthRemembering
                ? read.iterator().nextInt()
                : NO_COLUMN;
        boolean narrow = type == ColumnType.INT && source.value instanceof Expr.Input;
        lowest = type == ColumnType.BOOLEAN ? 0 : narrow ? Integer.MIN_VALUE : Keys.LOWEST;
        highest = type == ColumnType.BOOLEAN ? 1 : narrow ? Integer.MAX_VALUE : Keys.HIGHEST;
    }

    boolean holdsNumbers() {
        return type != ColumnType.VARCHAR && type != ColumnType.BOOLEAN;
    }

    TextIds texts() {
        return Objects.requireNonNull(texts);
    }
}

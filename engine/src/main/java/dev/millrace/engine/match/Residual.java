package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Conditions that differ only in their constants, as one expression. The constants become columns, so the pairs of
 * thousands of queries are tested in one vector pass.
 */
public final class Residual {
    /** Each costs a column of scratch. Later ones stay literals. */
    private static final int MOST_CONSTANTS = 32;

    private static final int MOST_RECENT_TEXTS = 64;

    /**
     * An expression without its constants.
     *
     * @param condition over the operands
     * @param sources for each operand, its column of the record row, or the complement of its constant's position
     */
    public record Shape(Expr condition, List<Integer> sources, List<ColumnType> types) {}

    final int id;
    public final Shape shape;

    /** See {@link Residuals#takeCounts}. */
    int[] families = IntArrays.EMPTY_ARRAY;

    long testCount;
    private final int width;

    /** Each use's constants and {@linkplain #noteOf notes}, side by side. A double is kept as its bits. */
    private long[] numbers = LongArrays.EMPTY_ARRAY;

    private String[] texts = {};
    private final IntArrayList freeUses = new IntArrayList();
    private final Map<String, String> recentTexts = new HashMap<>(0);
    private int useLimit;

    /** A use has so many words: its constants, and then any {@linkplain #noteOf notes}. */
    public Residual(int id, Shape shape, int wordCount) {
        this.id = id;
        this.shape = shape;
        this.width = wordCount;
    }

    /** The condition's shape. Its constants are added to the list. */
    public static Shape shapeOf(Expr condition, List<Expr> constants) {
        Lifter lifter = new Lifter(constants, new ArrayList<>(), new ArrayList<>());
        return new Shape(lifter.lift(condition), lifter.sources, lifter.types);
    }

    public int addUse(List<Expr> constants) {
        int use = freeUses.isEmpty() ? useLimit++ : freeUses.popInt();
        numbers = LongArrays.grow(numbers, useLimit * width);
        for (int i = 0; i < constants.size(); i++) {
            if (constants.get(i) instanceof Expr.LongLiteral integer) {
                numbers[use * width + i] = integer.value();
            } else if (constants.get(i) instanceof Expr.DoubleLiteral real) {
                numbers[use * width + i] = Double.doubleToRawLongBits(real.value());
            } else {
                texts = ObjectArrays.grow(texts, useLimit * width);
                texts[use * width + i] = shared(((Expr.TextLiteral) constants.get(i)).value());
            }
        }
        return use;
    }

    /** Equal texts are then one object, which stays in the cache and is quickly seen to be equal. */
    private String shared(String text) {
        if (recentTexts.size() == MOST_RECENT_TEXTS) {
            recentTexts.clear();
        }
        return recentTexts.computeIfAbsent(text, same -> same);
    }

    void setNote(int use, int note, long value) {
        numbers[(use + 1) * width - 1 - note] = value;
    }

    /** A word for its user, which costs no cache miss once the constants have been read. */
    long noteOf(int use, int note) {
        return numbers[(use + 1) * width - 1 - note];
    }

    /** Returns whether any use is left. */
    public boolean removeUse(int use) {
        if (texts.length > 0) {
            Arrays.fill(texts, use * width, (use + 1) * width, "");
        }
        freeUses.add(use);
        return freeUses.size() < useLimit;
    }

    /** The operands, whose row {@code i} has {@code rows[i]} and the constants of {@code uses[i]}. */
    public ColumnBatch gather(ColumnBatch batch, int[] rows, int[] uses, int count, Operands scratch) {
        ColumnBatch operands = scratch.of(shape.types);
        for (int operand = 0; operand < shape.sources.size(); operand++) {
            int source = shape.sources.get(operand);
            if (source >= 0) {
                copy(batch.column(source), rows, count, operands.column(operand));
            } else {
                copyConstants(~source, uses, count, operands.column(operand));
            }
        }
        return operands;
    }

    private static void copy(ColumnVector from, int[] rows, int count, ColumnVector into) {
        into.mayHaveNulls = from.mayHaveNulls;
        for (int i = 0; from.mayHaveNulls && i < count; i++) {
            into.nulls[i] = from.nulls[rows[i]];
        }
        if (into.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                into.doubles[i] = from.doubles[rows[i]];
            }
        } else if (into.type == ColumnType.VARCHAR) {
            for (int i = 0; i < count; i++) {
                into.texts[i] = from.texts[rows[i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                into.longs[i] = from.longs[rows[i]];
            }
        }
    }

    private void copyConstants(int position, int[] uses, int count, ColumnVector into) {
        into.mayHaveNulls = false;
        if (into.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                into.doubles[i] = Double.longBitsToDouble(numbers[uses[i] * width + position]);
            }
        } else if (into.type == ColumnType.VARCHAR) {
            for (int i = 0; i < count; i++) {
                into.texts[i] = texts[uses[i] * width + position];
            }
        } else {
            for (int i = 0; i < count; i++) {
                into.longs[i] = numbers[uses[i] * width + position];
            }
        }
    }

    private record Lifter(List<Expr> constants, List<Integer> sources, List<ColumnType> types) {
        Expr lift(Expr expr) {
            if (expr instanceof Expr.Input input) {
                return operand(input.index(), input.type());
            } else if (expr instanceof Expr.Call call) {
                List<Expr> operands = new ArrayList<>(call.operands());
                for (int i = 0; i < operands.size(); i++) {
                    operands.set(i, mustStayLiteral(call.operator(), i) ? operands.get(i) : lift(operands.get(i)));
                }
                return new Expr.Call(call.operator(), operands, call.type());
            } else if (expr instanceof Expr.NullLiteral
                    || expr.type() == ColumnType.BOOLEAN
                    || constants.size() == MOST_CONSTANTS) {
                return expr;
            }
            constants.add(expr);
            return operand(~(constants.size() - 1), expr.type());
        }

        private static boolean mustStayLiteral(Operator operator, int position) {
            return (operator == Operator.IN && position > 0)
                    || (operator == Operator.LIKE && position > 1)
                    || (operator == Operator.FUNCTION && position == 0);
        }

        private Expr operand(int source, ColumnType type) {
            if (!sources.contains(source)) {
                sources.add(source);
                types.add(type);
            }
            return new Expr.Input(sources.indexOf(source), type);
        }
    }
}

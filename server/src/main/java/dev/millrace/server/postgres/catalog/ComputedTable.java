package dev.millrace.server.postgres.catalog;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.command.query.AllColumnsForPlan;
import org.h2.engine.SessionLocal;
import org.h2.index.Cursor;
import org.h2.index.Index;
import org.h2.index.IndexCondition;
import org.h2.index.VirtualTableIndex;
import org.h2.result.Row;
import org.h2.result.SearchRow;
import org.h2.result.SortOrder;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.TableFilter;
import org.h2.table.VirtualTable;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueNull;
import org.h2.value.ValueVarchar;
import org.jspecify.annotations.Nullable;

/** One of the {@link SystemTables} as a table of H2's. It holds no rows, and checks the statement's limits whenever it is asked anything. */
final class ComputedTable extends VirtualTable {
    private final SystemTables.Definition definition;
    private final Runnable check;
    /** A row's values, with those that vary still to be put in front. */
    private final Value[] constants;

    private final Index index;

    ComputedTable(SessionLocal session, String name, SystemTables.Definition definition, Runnable check) {
        super(session.getDatabase().getMainSchema(), 0, name);
        this.definition = definition;
        this.check = check;
        String[] written = definition.columns().split(" ", -1);
        constants = Stream.of(written).map(ComputedTable::valueIn).toArray(Value[]::new);
        setColumns(IntStream.range(0, written.length)
                .mapToObj(place -> new Column(written[place].split("[:=]", -1)[0], typeOf(constants[place])))
                .toArray(Column[]::new));
        setTemporary(true);
        index = new ByFirstColumn();
    }

    /** H2 writes subqueries out as it plans them, perhaps many times over, and this is all that it calls meanwhile. */
    @Override
    public StringBuilder getSQL(StringBuilder builder, int flags) {
        check.run();
        return super.getSQL(builder, flags);
    }

    @Override
    public Index getScanIndex(SessionLocal session) {
        return index;
    }

    /** H2 takes the first for a plain scan, and tells only later ones which columns are compared. */
    @Override
    @SuppressWarnings("NonApiType") // H2's own signature.
    public ArrayList<Index> getIndexes() {
        return new ArrayList<>(List.of(index, index));
    }

    @Override
    public long getMaxDataModificationId() {
        return 0;
    }

    @Override
    public boolean isDeterministic() {
        return true;
    }

    @Override
    public boolean canGetRowCount(SessionLocal session) {
        return false;
    }

    @Override
    public long getRowCount(SessionLocal session) {
        return definition.rowCount();
    }

    @Override
    public long getRowCountApproximation(SessionLocal session) {
        return definition.rowCount();
    }

    /** A column that varies gets some value of its type. */
    private static Value valueIn(String column) {
        String value = column.substring(column.split("[:=]", -1)[0].length() + 1);
        return switch (value) {
            case "" -> ValueNull.INSTANCE;
            case "t", "f", "b" -> wrap(value.equals("t"));
            case "n" -> wrap(0L);
            case "s" -> wrap("");
            default -> value.startsWith("'") ? wrap(value.replace("'", "")) : wrap(Long.valueOf(value));
        };
    }

    private static TypeInfo typeOf(Value value) {
        return value instanceof ValueNull ? TypeInfo.TYPE_VARCHAR : TypeInfo.getTypeInfo(value.getValueType());
    }

    private static Value wrap(Object value) {
        return value instanceof Long number
                ? ValueBigint.get(number)
                : value instanceof Boolean flag ? ValueBoolean.get(flag) : ValueVarchar.get((String) value);
    }

    /** For equality only. H2 tests any other condition itself. */
    private final class ByFirstColumn extends VirtualTableIndex {
        ByFirstColumn() {
            super(ComputedTable.this, null, IndexColumn.wrap(new Column[] {getColumn(0)}));
        }

        @Override
        public double getCost(
                SessionLocal session,
                int[] masks,
                TableFilter[] filters,
                int filter,
                SortOrder order,
                AllColumnsForPlan all) {
            check.run();
            boolean direct = definition.isKeyed() && masks != null && (masks[0] & IndexCondition.EQUALITY) != 0;
            return direct ? 2 : 10.0 + definition.rowCount();
        }

        @Override
        public Cursor find(SessionLocal session, SearchRow first, SearchRow last, boolean reverse) {
            Value key = first == null || last == null ? null : first.getValue(0);
            if (key == null || key instanceof ValueNull || last == null || !key.equals(last.getValue(0))) {
                return new Scan(definition.source().rows(null), value -> true);
            }
            // For IN, H2 asks once for each value, so a row that was not asked for would come twice.
            return new Scan(
                    definition.source().rows(definition.isKeyed() ? key.getLong() : null),
                    value -> session.areEqual(value, key));
        }

        /** H2 sorts by no index that has none. Rows with one key are together, which is all that its grouping needs. */
        @Override
        public @Nullable String getCreateSQL() {
            return null;
        }

        @Override
        public String getPlanSQL() {
            return "computed";
        }
    }

    private final class Scan implements Cursor {
        private final Iterator<Object[]> rows;
        private final Predicate<Value> wanted;
        private @Nullable Row row;

        Scan(Iterator<Object[]> rows, Predicate<Value> wanted) {
            this.wanted = wanted;
            this.rows = rows;
        }

        @Override
        public boolean next() {
            row = null;
            while (row == null && rows.hasNext()) {
                check.run();
                Object[] varying = rows.next();
                Value[] values = constants.clone();
                for (int place = 0; place < varying.length; place++) {
                    values[place] = wrap(varying[place]);
                }
                row = wanted.test(values[0]) ? Row.get(values, 0) : null;
            }
            return row != null;
        }

        @Override
        public @Nullable Row get() {
            return row;
        }

        @Override
        public @Nullable SearchRow getSearchRow() {
            return row;
        }

        @Override
        public boolean previous() {
            throw new UnsupportedOperationException();
        }
    }
}

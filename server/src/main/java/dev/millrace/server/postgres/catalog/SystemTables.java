package dev.millrace.server.postgres.catalog;

import dev.millrace.records.Limits;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.sql.plan.SessionFacts;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each catalog holds. A column is its name, a colon and its type's letter if it varies, and otherwise its name and its value. */
final class SystemTables {
    static final Set<String> NAMES = Set.of(
            "pg_class",
            "pg_attribute",
            "pg_namespace",
            "pg_type",
            "pg_database",
            "pg_settings",
            "pg_tables",
            "schemata",
            "tables",
            "columns");

    private static final long PUBLIC = 2200;
    private static final long SYSTEM = 11;

    /** The values of the columns that vary: each a Boolean, Long or String. */
    interface Source {
        /** With an OID, at least the rows whose first column has it. */
        Iterator<Object[]> rows(@Nullable Long oid);
    }

    /** @param isKeyed whether its source can go straight to an OID's rows */
    record Definition(String columns, long rowCount, boolean isKeyed, Source source) {}

    private final Map<Long, Listed> listed;
    private final SessionFacts facts;
    private final Function<Listed, List<Listed.Attribute>> attributes;

    SystemTables(Map<Long, Listed> listed, SessionFacts facts, Function<Listed, List<Listed.Attribute>> attributes) {
        this.listed = listed;
        this.facts = facts;
        this.attributes = attributes;
    }

    Definition named(String name) {
        String database = facts.functions().getOrDefault("CURRENT_DATABASE", "millrace");
        return switch (name) {
            case "pg_class" ->
                ofListed(
                        "oid:n relname:s relnamespace=2200 relkind='r' relowner=10 relam=0 reltype=0 reloftype=0 reltablespace=0"
                                + " reltoastrelid=0 relchecks=0 reltuples=-1 relpersistence='p' relreplident='d' relhasindex=f"
                                + " relhasrules=f relhastriggers=f relhassubclass=f relrowsecurity=f relforcerowsecurity=f"
                                + " relispartition=f relpartbound= reloptions= relacl=",
                        true,
                        table -> Stream.<Object[]>of(row(table.oid(), table.name())));
            case "pg_attribute" ->
                ofColumns(
                        "attrelid:n attname:s attnum:n atttypid:n attlen:n attnotnull:b atttypmod=-1 attndims=0 attcollation=0"
                                + " attstattarget=-1 attinhcount=0 atthasdef=f attisdropped=f attislocal=t attidentity=''"
                                + " attgenerated='' attstorage='p' attcompression='' attacl= attoptions=",
                        true,
                        (table, column, number) -> row(
                                table.oid(),
                                column.name(),
                                number,
                                (long) column.type().oid(),
                                (long) column.type().bytes(),
                                column.inKey()));
            case "pg_tables" ->
                ofListed(
                        "tablename:s schemaname='public' tableowner='millrace' tablespace= hasindexes=f hasrules=f hastriggers=f",
                        false,
                        table -> Stream.<Object[]>of(row(table.name())));
            case "tables" ->
                ofListed(
                        "table_catalog:s table_name:s table_type:s table_schema='public'",
                        false,
                        table -> Stream.<Object[]>of(row(database, table.name(), "BASE TABLE")));
            case "columns" ->
                ofColumns(
                        "table_catalog:s table_name:s column_name:s ordinal_position:n data_type:s udt_name:s is_nullable:s"
                                + " table_schema='public' column_default= character_maximum_length= numeric_precision= numeric_scale=",
                        false,
                        (table, column, number) -> row(
                                database,
                                table.name(),
                                column.name(),
                                number,
                                column.type().sqlName(),
                                column.type().catalogName(),
                                column.inKey() ? "NO" : "YES"));
            case "pg_type" ->
                fixed(
                        "oid:n typname:s typlen:n typnamespace=11 typowner=10 typtype='b' typdelim=',' typtypmod=-1 typbasetype=0"
                                + " typelem=0 typarray=0 typrelid=0 typcollation=0 typnotnull=f typdefault= typinput=",
                        Stream.concat(
                                Stream.of(PgType.values())
                                        .map(type -> row((long) type.oid(), type.catalogName(), (long) type.bytes())),
                                Stream.<Object[]>of(row(19L, "name", (long) Limits.NAME_CHARS + 1))));
            case "pg_namespace" ->
                fixed(
                        "oid:n nspname:s nspowner=10 nspacl=",
                        Stream.of(row(SYSTEM, "pg_catalog"), row(PUBLIC, "public")));
            case "schemata" ->
                fixed(
                        "catalog_name:s schema_name='public' schema_owner='millrace'",
                        Stream.<Object[]>of(row(database)));
            case "pg_database" ->
                fixed(
                        "datname:s oid=1 datdba=10 encoding=6 datcollate='C' datctype='C' datlocprovider='c' daticulocale="
                                + " datistemplate=f datallowconn=t datacl=",
                        Stream.<Object[]>of(row(database)));
            case "pg_settings" ->
                fixed(
                        "name:s setting:s",
                        facts.settings().entrySet().stream().map(each -> row(each.getKey(), each.getValue())));
            default -> fixed("unused=0", Stream.<Object[]>of(row()));
        };
    }

    private interface ColumnRow {
        Object[] of(Listed table, Listed.Attribute column, long number);
    }

    private Definition ofColumns(String columns, boolean isKeyed, ColumnRow writer) {
        Definition tables = ofListed(columns, isKeyed, table -> {
            List<Listed.Attribute> all = attributes.apply(table);
            return IntStream.range(0, all.size()).mapToObj(index -> writer.of(table, all.get(index), index + 1));
        });
        return new Definition(columns, 8 * tables.rowCount, isKeyed, tables.source);
    }

    private Definition ofListed(String columns, boolean isKeyed, Function<Listed, Stream<Object[]>> rows) {
        return new Definition(
                columns,
                listed.size(),
                isKeyed,
                oid -> (oid == null ? listed.values().stream() : Stream.ofNullable(listed.get(oid)))
                        .flatMap(rows)
                        .iterator());
    }

    /** A small table claims its key without using it, so that H2 puts it inside the loop over a large one. */
    private static Definition fixed(String columns, Stream<Object[]> rows) {
        List<Object[]> all = rows.toList();
        return new Definition(columns, all.size(), columns.startsWith("oid:n"), oid -> all.iterator());
    }

    private static Object[] row(Object... values) {
        return values;
    }
}

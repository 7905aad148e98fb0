package dev.millrace.server.postgres;

import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.Listing;
import dev.millrace.records.Name;
import dev.millrace.server.postgres.catalog.Sandbox;
import dev.millrace.server.postgres.read.Context;
import dev.millrace.server.postgres.read.ListingRows;
import dev.millrace.server.postgres.read.Select;
import dev.millrace.server.postgres.wire.ClientMessage.Formats;
import dev.millrace.server.postgres.wire.Field;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.planner.ReadPlanner;
import dev.millrace.sql.syntax.Outline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Tells what kind a statement is, and makes its portal. Only running that portal changes anything. */
final class Commands {
    private static final Set<String> ENDINGS = Set.of("COMMIT", "END", "ROLLBACK", "ABORT");
    private static final Set<String> ZONED =
            Set.of("INSERT", "UPSERT", "UPDATE", "DELETE", "ACKNOWLEDGE", "SHELVE", "CLEAR");
    private static final Set<String> NOISE = Set.of("", "WORK", "TRANSACTION");

    /** PostgreSQL's statements that have no counterpart here. */
    private static final Set<String> UNSUPPORTED = Set.of(
            "ANALYZE",
            "CALL",
            "COMMENT",
            "COPY",
            "DECLARE",
            "DO",
            "EXECUTE",
            "FETCH",
            "GRANT",
            "LISTEN",
            "LOCK",
            "MERGE",
            "MOVE",
            "NOTIFY",
            "PREPARE",
            "REVOKE",
            "TABLE",
            "TRUNCATE",
            "VACUUM",
            "VALUES",
            "WITH");

    private final Context context;
    private final Settings settings;
    private final Transaction transaction;
    private final Holdings held;

    Commands(Context context, Settings settings, Transaction transaction, Holdings held) {
        this.context = context;
        this.settings = settings;
        this.transaction = transaction;
        this.held = held;
    }

    /** The binder gives the parameters' values, once their types are known. */
    Portal open(Prepared statement, Formats formats, Function<List<PgType>, List<Expr>> binder) {
        Outline outline = statement.outline();
        String verb = outline.keyword(0);
        if (!outline.isEmpty() && !ENDINGS.contains(verb)) {
            transaction.checkNotFailed();
        }
        if (UNSUPPORTED.contains(verb)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(verb + " is not supported");
        } else if (verb.equals("SELECT") && !Sandbox.answers(outline)) {
            return select(statement, formats, binder);
        }
        List<PgType> types = statement.types(Map::of);
        String text = outline.with(
                binder.apply(types), types.stream().map(PgType::flavour).toList());
        return switch (verb) {
            case "" -> Portal.ofAction(() -> "");
            case "SELECT" -> {
                transaction.checkMayRead();
                yield portalOf(Sandbox.answer(text, settings.facts(), context), statement, formats);
            }
            case "SHOW", "DESCRIBE", "DESC", "EXPLAIN" -> portalOf(list(outline, text), statement, formats);
            case "SAVEPOINT", "RELEASE", "CLOSE", "UNLISTEN" -> Portal.ofAction(() -> control(outline));
            case "BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT", "SET", "RESET", "DISCARD", "DEALLOCATE" ->
                Portal.ofAction(() -> control(outline));
            default -> change(outline, text);
        };
    }

    private Portal select(Prepared statement, Formats formats, Function<List<PgType>, List<Expr>> binder) {
        ReadPlanner planner = new ReadPlanner(statement.outline().text(), settings.zone());
        if (planner.readsAnything()) {
            transaction.checkMayRead();
        }
        Select select = new Select(planner, context);
        List<PgType> types = statement.types(() -> impliedTypes(select, planner));
        List<Expr> values = binder.apply(types);
        ReadPlan plan = select.plan(
                IntStream.range(0, values.size())
                        .mapToObj(index -> planner.flavoured(
                                types.get(index).flavour(), values.get(index), !statement.isDeclared(index)))
                        .toList(),
                settings.facts());
        List<Field> fields = Field.of(plan.columns(), planner.outputFlavours());
        statement.checkColumns(fields);
        formats.checkFits(plan.outputs().size());
        TableVersion table = select.table();
        return Portal.ofRows(fields, formats, select.rows(plan))
                .holding(table == null ? null : context.reader().pin(table));
    }

    private static Map<Integer, PgType> impliedTypes(Select select, ReadPlanner planner) {
        Map<Integer, Flavour> flavours = planner.impliedFlavours();
        Map<Integer, PgType> types = new HashMap<>();
        select.impliedTypes()
                .forEach((number, type) ->
                        types.put(number, PgType.of(type, flavours.getOrDefault(number, Flavour.PLAIN))));
        return types;
    }

    private Listing list(Outline outline, String text) {
        return settings.show(outline).orElseGet(() -> {
            transaction.checkMayRead();
            return Objects.requireNonNull(context.interruption()
                    .await(context.node().sql(text, null))
                    .get(0)
                    .listing());
        });
    }

    /** Only its answer says what columns such a statement has. It changes nothing, so it has been run already. */
    private Portal portalOf(Listing listing, Prepared statement, Formats formats) {
        List<Field> fields = Field.of(listing.columns());
        statement.checkColumns(fields);
        formats.checkFits(listing.columns().size());
        return Portal.ofRows(fields, formats, new ListingRows(listing, context.memory()));
    }

    /** Whether a row was there to update or delete is not known, so those tags have no count. */
    private Portal change(Outline outline, String text) {
        int inserted = Outline.insertedRows(text);
        String tag = switch (outline.keyword(0)) {
            case "INSERT", "UPSERT" -> "INSERT 0 " + inserted;
            case "UPDATE", "DELETE", "APPLY" -> outline.keyword(0);
            default ->
                outline.keyword(0) + " " + outline.keyword(outline.keyword(1).equals("OR") ? 3 : 1);
        };
        return Portal.ofAction(() -> {
            SessionZone zone = settings.zone();
            boolean hasZone = ZONED.contains(outline.keyword(0)) && !zone.isUtc();
            transaction.add(hasZone ? text + " WITH (time_zone = '" + zone.name() + "')" : text);
            return tag;
        });
    }

    private String control(Outline outline) {
        String verb = outline.keyword(0);
        if (ENDINGS.contains(verb)) {
            return end(outline);
        }
        switch (verb) {
            case "BEGIN", "START" ->
                transaction.begin(Settings.readsOnly(outline, NOISE.contains(outline.keyword(1)) ? 2 : 1));
            case "SET" -> settings.set(outline);
            case "RESET" -> settings.reset(outline.keyword(1));
            case "SAVEPOINT" -> transaction.savepoint(lastWord(outline));
            case "RELEASE" -> transaction.release(lastWord(outline));
            case "UNLISTEN" -> {}
            case "CLOSE" -> {
                if (!outline.keyword(1).equals("ALL")) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.because("only CLOSE ALL is supported");
                }
                held.closePortals();
                return "CLOSE CURSOR ALL";
            }
            default -> {
                if (verb.equals("DEALLOCATE") && !lastWord(outline).equals("all")) {
                    held.close(false, lastWord(outline));
                    return verb;
                } else if (!outline.keyword(1).equals("ALL")) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.because("only " + verb + " ALL is supported");
                } else if (verb.equals("DISCARD")) {
                    settings.reset("ALL");
                }
                held.closeStatements();
                return verb + " ALL";
            }
        }
        return verb.equals("START") ? "START TRANSACTION" : verb;
    }

    /** As a name. */
    private static String lastWord(Outline outline) {
        String word = outline.words().get(outline.words().size() - 1);
        return word.startsWith("\"")
                ? word.substring(1, word.length() - 1)
                : Name.unquoted(word).key();
    }

    private String end(Outline outline) {
        if (outline.keyword(0).equals("ROLLBACK")
                && outline.keyword(NOISE.contains(outline.keyword(1)) ? 2 : 1).equals("TO")) {
            transaction.rollBackTo(lastWord(outline));
            return "ROLLBACK";
        } else if (!NOISE.contains(outline.keyword(1)) || outline.words().size() > 2) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("chains and prepared transactions are not supported");
        } else if (outline.keyword(0).equals("COMMIT") || outline.keyword(0).equals("END")) {
            return transaction.commit();
        }
        transaction.rollback();
        return "ROLLBACK";
    }
}

package dev.millrace.cli.run;

import dev.millrace.cli.CommandFailure;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a file of statements defines, as it stands after the last of them. */
final class Script {
    /** A stream or a table. */
    record Source(int id, Name name, Schema schema) {}

    private final Map<String, Source> sources = new LinkedHashMap<>();
    private final Map<String, Statement.CreateQuery> queries = new LinkedHashMap<>();
    private final List<Statement.WriteRows> writes = new ArrayList<>();

    Script(String text) {
        SqlCompiler.compile(text, name -> null).forEach(this::apply);
    }

    List<Source> sources() {
        return List.copyOf(sources.values());
    }

    Source source(Name name) {
        return Objects.requireNonNull(sources.get(name.key()));
    }

    @Nullable
    Source findSource(String name) {
        return Name.find(sources, name);
    }

    List<Statement.WriteRows> writes() {
        return writes;
    }

    /** With no names, all of them. */
    List<Statement.CreateQuery> queries(List<String> names) {
        if (queries.isEmpty()) {
            throw new CommandFailure("the statements create no query or alarm");
        }
        List<Statement.CreateQuery> wanted = names.isEmpty()
                ? List.copyOf(queries.values())
                : names.stream().map(this::query).distinct().toList();
        for (Statement.CreateQuery query : wanted) {
            if (query.plan() instanceof QueryPlan.Latest) {
                throw new CommandFailure("line " + query.line()
                        + ": a query with DISTINCT ON is looked up on a cluster; name the others with --query");
            }
        }
        return wanted;
    }

    /** These queries, each after all that it reads. */
    List<Statement.CreateQuery> withInputs(List<Statement.CreateQuery> wanted) {
        Map<String, Statement.CreateQuery> all = new LinkedHashMap<>();
        wanted.forEach(query -> addWithInputs(query, 0, all));
        return List.copyOf(all.values());
    }

    private void addWithInputs(Statement.CreateQuery query, int depth, Map<String, Statement.CreateQuery> all) {
        if (depth > Limits.LAYERS) {
            throw new CommandFailure(
                    "line " + query.line() + ": past the limit of " + Limits.LAYERS + " layers of queries");
        }
        if (query.derived() != null && !all.containsKey(query.name().key())) {
            query.derived().subqueries().forEach(subquery -> addWithInputs(subquery, depth + 1, all));
            for (Derivation.Input input : query.derived().derivation().inputs()) {
                Statement.CreateQuery read = (input.query().isInternal() ? all : queries)
                        .get(input.query().key());
                if (read == null || read.results().checksum() != input.checksum()) {
                    throw new CommandFailure("line " + query.line() + ": this reads "
                            + input.query().written() + ", which is later dropped or replaced");
                }
                addWithInputs(read, depth + 1, all);
            }
        }
        all.putIfAbsent(query.name().key(), query);
    }

    private Statement.CreateQuery query(String name) {
        Statement.CreateQuery query = Name.find(queries, name);
        if (query == null) {
            throw new CommandFailure("the statements create no query named " + name);
        }
        return query;
    }

    private void apply(Statement statement) {
        if (statement instanceof Statement.Guarded guarded) {
            Statement.Guard guard = guarded.guard();
            if ((guard.ofQuery() ? queries : sources).containsKey(guard.name().key()) == guard.mustExist()) {
                apply(guarded.statement());
            }
        } else if (statement instanceof Statement.CreateStream create) {
            Source source = new Source(sources.size(), create.name(), create.schema());
            Source before = sources.putIfAbsent(create.name().key(), source);
            checkFree(before == null || before.schema.equals(create.schema()), create.name(), statement);
        } else if (statement instanceof Statement.AlterStream alter) {
            Source before = source(alter.name());
            sources.put(alter.name().key(), new Source(before.id, before.name, alter.after()));
        } else if (statement instanceof Statement.CreateQuery create) {
            Statement.CreateQuery before = queries.put(create.name().key(), create);
            checkFree(
                    before == null || create.replaces() || before.text().equals(create.text()),
                    create.name(),
                    statement);
        } else if (statement instanceof Statement.DropQuery drop) {
            queries.remove(drop.name().key());
        } else if (statement instanceof Statement.WriteRows write) {
            writes.add(write);
        } else if (!changesNoResult(statement)) {
            throw new CommandFailure("line " + statement.line() + ": this statement needs a cluster");
        }
    }

    private static boolean changesNoResult(Statement statement) {
        return statement instanceof Statement.Ownership
                || statement instanceof Statement.SetRetention
                || statement instanceof Statement.CreateSink
                || statement instanceof Statement.OrderSink;
    }

    private static void checkFree(boolean free, Name name, Statement statement) {
        if (!free) {
            throw new CommandFailure("line " + statement.line() + ": " + name.written() + " is already defined");
        }
    }
}

package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.syntax.Rule;
import dev.millrace.sql.syntax.Splice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Statements that an APPLY comes down to, with what it reports of them. */
final class Edits {
    private static final Splice.Origin OF_APPLY = new Splice.Origin("", 1, 0);

    final Splice statements = new Splice();
    final List<ApplyPlan.Item> items = new ArrayList<>();
    int unchanged;

    /** Compiles them apart from any query, to learn what they say. */
    static List<Statement> meaningOf(List<Rule> rules, Function<Name, @Nullable Schema> streams) {
        Edits all = new Edits();
        rules.forEach(all::add);
        return all.compiled(text -> SqlCompiler.compile(text, streams));
    }

    /** Any error names its place among the rules. */
    List<Statement> compiled(Function<String, List<Statement>> compiler) {
        try {
            return statements.isEmpty() ? List.of() : compiler.apply(statements.text());
        } catch (MillraceException fault) {
            throw statements.traced(fault);
        }
    }

    void add(Rule rule) {
        rule.addTo(statements, false);
    }

    /** One that no rule spells out. */
    void add(String statement, @Nullable Rule cause) {
        statements.add(statement + ";", cause == null ? OF_APPLY : cause.origin());
    }

    /** For a rule that is not about a query. */
    void report(ApplyPlan.Action action, Rule rule, @Nullable String note) {
        items.add(new ApplyPlan.Item(action, rule.noun(), rule.name(), note, null));
    }
}

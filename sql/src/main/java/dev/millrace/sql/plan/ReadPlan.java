package dev.millrace.sql.plan;

import dev.millrace.records.Column;
import dev.millrace.records.Name;
import java.util.List;

/** A SELECT that is answered once. Its expressions, the ranking's too, are over the rows that it reads. */
public record ReadPlan(List<Named> outputs, Expr filter, Ranking ranking) {
    public record Named(String name, Expr value) {}

    public List<Column> columns() {
        return outputs.stream()
                .map(output ->
                        new Column(new Name(output.name(), true), output.value().type()))
                .toList();
    }
}

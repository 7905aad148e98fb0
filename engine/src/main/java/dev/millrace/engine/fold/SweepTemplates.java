package dev.millrace.engine.fold;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The templates whose tables hold a {@link Sweep}'s groups. A fold has a slot in one, beside that in its own. They are few, since a fold's steps
 * give its keys, and their slots are in the order of the sweep. So it reads all that is kept by slot from end to end.
 */
final class SweepTemplates {
    private final List<Template> all = new ArrayList<>();
    private final Map<Template.Swept, Template> byKey = new HashMap<>();

    private final Map<Template, Template> byOwn = new HashMap<>();

    /** The one for the folds of this template. */
    Template of(Template own) {
        return byOwn.computeIfAbsent(own, this::find);
    }

    private Template find(Template own) {
        List<ColumnType> types = own.shape.columns().stream().map(Expr::type).toList();
        return byKey.computeIfAbsent(new Template.Swept(own.lane, types), key -> {
            all.add(new Template(all.size(), own.lane, key, null, null, own.shape, own.programs));
            return all.get(all.size() - 1);
        });
    }

    Template get(int id) {
        return all.get(id);
    }

    int count() {
        return all.size();
    }
}

package dev.millrace.cli.run;

import dev.millrace.cli.output.Terminal;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A table for each query. Long results come in pages, since a table's widths are known only at its end. */
final class TableOutput implements Output {
    private static final int PAGE_ROWS = 20_000;

    private final Map<String, ResultShape> shapes = new LinkedHashMap<>();
    private final Map<String, List<List<Object>>> page = new HashMap<>();
    private final Set<String> shown = new HashSet<>();
    private final PrintWriter out;
    private int pageRows;

    TableOutput(List<ResultShape> shapes, PrintWriter out) {
        this.out = out;
        shapes.forEach(shape -> this.shapes.put(shape.name(), shape));
    }

    @Override
    public void write(ResultWindow window) {
        window.forEachRow(row -> {
            page.computeIfAbsent(window.shape().name(), name -> new ArrayList<>())
                    .add(row.stream()
                            .map(value -> Objects.requireNonNullElse(value, (Object) ""))
                            .toList());
            if (++pageRows == PAGE_ROWS) {
                printPage();
            }
        });
    }

    @Override
    public void finish() {
        printPage();
        for (String name : shapes.keySet()) {
            if (!shown.contains(name)) {
                printTitle(name, ": no rows");
            }
        }
    }

    private void printPage() {
        shapes.forEach((name, shape) -> {
            if (page.containsKey(name)) {
                printTitle(name, shown.contains(name) ? ", continued" : "");
                Terminal.table(shape.headings(), page.get(name), out);
            }
        });
        page.clear();
        pageRows = 0;
    }

    private void printTitle(String name, String remark) {
        out.print((shown.isEmpty() ? "" : "\n") + "== " + Terminal.plain(name) + remark + "\n");
        shown.add(name);
    }
}

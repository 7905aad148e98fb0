package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.sql.plan.AlarmLabel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An alarm's rows in Alertmanager's terms. Its name, key and labels are the labels, and the rest annotations. It never changes. */
final class AlertNames {
    static final String ALERT_NAME = AlarmLabel.ALERT_NAME;
    static final String GAP = "gap";

    final int keyCount;
    private final String alarm;
    private final List<AlarmLabel> given;
    /** For each column, a name that Alertmanager takes. Then, for each key, that of the label which says that it is empty. */
    private final List<String> names = new ArrayList<>();

    AlertNames(QueryInfo query, List<AlarmLabel> given) {
        this.given = given;
        alarm = query.name().written();
        keyCount = AlarmRow.keyCountOf(query);
        Set<String> taken = new HashSet<>(List.of(ALERT_NAME, GAP, Episodes.LABEL));
        query.columnNames().forEach(column -> names.add(unusedName(column, taken)));
        query.columnNames()
                .subList(0, keyCount)
                .forEach(key -> names.add(unusedName(key + AlarmLabel.IS_EMPTY, taken)));
    }

    /** Reads a row's key. */
    Map<String, String> readLabels(ByteReader row) {
        Map<String, String> labels = new LinkedHashMap<>(Map.of(ALERT_NAME, alarm));
        for (int column = 0; column < keyCount; column++) {
            Object value = ResultValues.read(row);
            if ("".equals(value)) {
                // Alertmanager drops an empty label, and would take the key for NULL.
                labels.put(names.get(names.size() - keyCount + column), "true");
            } else if (value != null) {
                labels.put(names.get(column), spell(value));
            }
        }
        given.forEach(label -> labels.putIfAbsent(label.name(), label.value()));
        return labels;
    }

    /** Reads what follows the key, if anything does. */
    void readAnnotations(ByteReader row, Map<String, String> annotations) {
        for (int column = keyCount; row.remaining() > 0; column++) {
            Object value = ResultValues.read(row);
            if (value != null && column != keyCount) {
                annotations.put(names.get(column), spell(value));
            }
        }
    }

    /** The JDK's digits for a double depend on its version, and a label must be the same from every node. */
    private static String spell(Object value) {
        return value instanceof Double real ? NumberOutput.toString(real, true) : value.toString();
    }

    private static String unusedName(String column, Set<String> taken) {
        String name = AlarmLabel.fitName(column);
        while (!taken.add(name)) {
            name += "_";
        }
        return name;
    }
}

package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads an alarm's {@code labels = 'name=value,name=value'}. */
final class LabelPlanner {
    static final String LABELS = "labels";

    private static final Pattern IN_QUOTES = Pattern.compile("(?s)([\"']).*\\1");
    private static final Pattern FURTHER_LABEL = Pattern.compile("[;\\s][A-Za-z_]\\w*=");

    private LabelPlanner() {}

    /** In order of name. */
    static List<AlarmLabel> plan(Settings options, Statement.CreateQuery query) {
        String text = options.text(LABELS);
        if (text == null || !(query.plan() instanceof QueryPlan.Alarm alarm) || text.isBlank()) {
            return List.of();
        } else if (text.length() > Limits.LABEL_CHARS) {
            options.refuse(LABELS, "is past the limit of " + Limits.LABEL_CHARS + " characters");
        }
        Set<String> ofKeys = query.columnNames().subList(0, alarm.rule().keyCount()).stream()
                .flatMap(key -> Stream.of(key, key + AlarmLabel.IS_EMPTY))
                .map(AlarmLabel::fitName)
                .collect(Collectors.toSet());
        Map<String, AlarmLabel> byName = new TreeMap<>();
        for (String pair : text.split(",", -1)) {
            String[] parts = pair.split("=", 2);
            String name = parts[0].strip();
            String quoted = SqlErrors.quote(name);
            if (name.isEmpty() || parts.length < 2 || parts[1].isBlank()) {
                options.refuse(
                        LABELS,
                        "must be like 'severity=page,team=north', and " + SqlErrors.quote(pair.strip())
                                + " is not a name and a value");
            } else if (!name.equals(AlarmLabel.fitName(name)) || name.startsWith("__")) {
                options.refuse(
                        LABELS,
                        "has the name " + quoted + "; use only ASCII letters, digits and _, and begin with neither a"
                                + " digit nor __");
            } else if (name.equals(AlarmLabel.ALERT_NAME) || ofKeys.contains(name)) {
                options.refuse(
                        LABELS,
                        "cannot have " + quoted + ", which each alert has already from the alarm's "
                                + (ofKeys.contains(name) ? "key" : "name"));
            } else if (IN_QUOTES.matcher(parts[1].strip()).matches()) {
                options.refuse(
                        LABELS,
                        "has quotes around the value of " + quoted + ", which no route would match; leave them out");
            } else if (FURTHER_LABEL.matcher(parts[1].strip()).find()) {
                options.refuse(
                        LABELS,
                        "seems to have another label in the value of " + quoted + "; put a comma between labels");
            } else if (byName.put(name, new AlarmLabel(name, parts[1].strip())) != null) {
                options.refuse(LABELS, "has " + quoted + " twice");
            }
        }
        return List.copyOf(byName.values());
    }
}

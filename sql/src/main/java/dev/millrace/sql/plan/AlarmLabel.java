package dev.millrace.sql.plan;

import java.util.regex.Pattern;

/** A label that each of an alarm's alerts has in Alertmanager. */
public record AlarmLabel(String name, String value) {
    /** The label that has the alarm's name. */
    public static final String ALERT_NAME = "alertname";

    /** After a key column's name, it makes that of the label which says that the key is an empty text. */
    public static final String IS_EMPTY = "_is_empty";

    private static final Pattern UNFIT_IN_A_NAME = Pattern.compile("[^A-Za-z0-9_]|^(?=[0-9])");

    /** The text as a name that Alertmanager takes. */
    public static String fitName(String text) {
        return UNFIT_IN_A_NAME.matcher(text).replaceAll("_");
    }
}

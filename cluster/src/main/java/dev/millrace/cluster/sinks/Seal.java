package dev.millrace.cluster.sinks;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.Name;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the alerts that one cluster has sent for one alarm's name from all others in Alertmanager. It covers the labels, so an alert whose
 * labels a proxy has changed counts as another's.
 *
 * @param since alerts that are dated earlier have none, since a node of the release before may have to make their post again
 */
record Seal(long clusterId, String alarmKey, long since) {
    /** The field of an alert that has it. */
    static final String FIELD = "generatorURL";

    /** It is the same for all of an alert's {@link Episodes}. */
    long on(Map<String, String> labels) {
        HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(clusterId).putString(alarmKey);
        Map<String, String> sorted = new TreeMap<>(labels);
        sorted.remove(Episodes.LABEL);
        sorted.forEach((name, value) -> hash.putString(name).putString(value));
        return hash.getAsLong();
    }

    /** Alertmanager takes alerts with the same labels for one, whoever sent them. */
    static long ofAnyCluster(Map<String, String> labels) {
        return new Seal(0, "", 0).on(labels);
    }

    static String spell(long seal) {
        return "millrace://" + HexFormat.of().toHexDigits(seal);
    }

    Seal forAlarm(Name other) {
        return new Seal(clusterId, other.key(), since);
    }

    String filter() {
        return filterOf(alarmKey);
    }

    /** For Alertmanager. It takes any sign in the name for a wildcard, ignores case, and needs no escapes, whose rules differ between its versions. */
    static String filterOf(String name) {
        return filterOf(name, "");
    }

    static String filterWithNotices(String name) {
        return filterOf(name, "|" + AlertsBody.NOTICE);
    }

    private static String filterOf(String name, String others) {
        return AlertNames.ALERT_NAME + "=~\"(?is)" + name.replaceAll("[^A-Za-z0-9_]+", ".*") + others + "\"";
    }
}

package dev.millrace.simulator.measured;

import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkBranches;
import dev.millrace.cluster.view.Sinks;
import dev.millrace.records.Name;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with a sink named {@code page}. Alarm {@code over_N} raises its one key when meter N reads 0. */
abstract class ManyAlarmsDesk {
    private static final String URL = "http://127.0.0.1/api/v2/alerts";
    static final String PAGE = "CREATE OR REPLACE SINK page FROM ALARMS LIKE 'over_%' WITH (connector = 'http', url = '"
            + URL + "', format = 'alertmanager', min_firing = '0 seconds');";
    static final String HOOK = PAGE.replace("'alertmanager', min_firing = '0 seconds'", "'json'");

    final Desk desk = new Desk(Shape.ofNodes(3).withHeap(256 << 20), "CREATE STREAM s (m INT, v INT)");
    final List<Webhooks.Post> posts = desk.fleet.webhooks().postsTo(URL);
    final AlertmanagerModel manager = new AlertmanagerModel();
    private int postsSeen;

    static String alarm(int meter) {
        return "CREATE ALARM over_%1$d WITH (labels = 'team=t%1$d') ON s PER m WHERE m = %1$d RAISE WHEN v = 0;"
                .formatted(meter);
    }

    static String each(IntStream numbers, IntFunction<String> text) {
        return numbers.mapToObj(text).collect(Collectors.joining());
    }

    static Set<String> texts(String prefix, IntStream numbers) {
        return numbers.mapToObj(number -> prefix + number).collect(Collectors.toSet());
    }

    static String labelOf(Map<String, ?> alert, String name) {
        return alert.get("labels") instanceof Map<?, ?> labels ? Objects.toString(labels.get(name), "") : "";
    }

    static boolean fires(Map<String, ?> alert) {
        return !Objects.equals(alert.get("startsAt"), alert.get("endsAt"));
    }

    /** The elements of the posts that were taken, leaving out repeats. */
    List<Map<String, ?>> alerts() {
        Set<String> keys = new HashSet<>();
        List<Map<String, ?>> all = new ArrayList<>();
        posts.stream()
                .filter(post -> post.answer() == Answer.TAKES && keys.add(post.key()))
                .forEach(post -> all.addAll(post.elements()));
        return all;
    }

    /** The alarms' names, in either format. */
    List<String> raisesHeard() {
        return alerts().stream()
                .filter(each -> each.containsKey("rows") || fires(each))
                .map(each -> each.containsKey("rows") ? String.valueOf(each.get("query")) : labelOf(each, "alertname"))
                .toList();
    }

    List<String> changesOf(String alarm) {
        return alerts().stream()
                .filter(line -> alarm.equals(line.get("query")) && line.containsKey("rows"))
                .flatMap(line -> Webhooks.objectsIn(line.get("rows")).stream())
                .map(row -> String.valueOf(row.get("alarm")))
                .toList();
    }

    void send(IntStream meters, int volts) {
        desk.send(null, each(meters, meter -> "{\"m\":" + meter + ",\"v\":" + volts + "}\n"));
    }

    Sink sink() {
        return Objects.requireNonNull(desk.view(0).sinks().get(Name.unquoted("page")));
    }

    SinkBranches branches() {
        return desk.view(0).sinks().branchesOf(sink());
    }

    Host runner() {
        String address = Sinks.runnerOf(sink(), desk.view(0).sinks().runners());
        return desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findAny()
                .orElseThrow();
    }

    void listAlerts() {
        desk.fleet
                .webhooks()
                .listAlertsWith(
                        () -> {
                            passPostsOn();
                            return manager.listing(desk.now());
                        },
                        500);
    }

    void run(long ms) {
        desk.world.runFor(ms);
    }

    void passPostsOn() {
        for (; postsSeen < posts.size(); postsSeen++) {
            manager.take(posts.get(postsSeen), posts.get(postsSeen).at());
        }
    }

    Set<String> firing(String label) {
        passPostsOn();
        return manager.firing(label, desk.now());
    }
}

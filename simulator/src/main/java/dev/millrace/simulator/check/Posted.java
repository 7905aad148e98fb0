package dev.millrace.simulator.check;

import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.history.AlarmOrders;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.sql.plan.SinkTarget;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sink's receiver gets the reference's results from the sink's creation on, in order, and once each if it leaves out the keys that it has
 * seen. Alertmanager gets each key's changes, until the key is shelved. From a sink that holds its raises it gets each raise, and no end of one.
 */
final class Posted implements Promise {
    /** A new sink has recorded whether any key is shelved before it has sent the results of so long. */
    private static final long FIRST_REFRESH_MS = 5_000;

    private record Line(long end, List<@Nullable Object> values) {}

    private record Alert(boolean fires, long at) {}

    /** A refresh resolves a key that is not raised, and gives none of its rows. */
    private static final Alert NOT_RAISED = new Alert(false, Long.MIN_VALUE);

    private record Change(Life life, long end, List<@Nullable Object> row, Alert alert) {}

    @Override
    public void check(History history, Reference reference) {
        for (History.SinkRun sink :
                history.sinks.stream().flatMap(whole -> byName(whole, history)).toList()) {
            long createdAt = Objects.requireNonNull(history.sinkStarts.get(sink.name()));
            List<Map<String, @Nullable Object>> elements = elementsOnce(sink);
            // Final judges the stops, and what comes before them is enough here.
            long through = history.stops.stream()
                    .mapToLong(stop -> stop.stop().at() - 1)
                    .filter(at -> wasStopped(elements))
                    .reduce(history.sinksAwaitedThrough, Math::min);
            if (sink.givesAlerts()) {
                checkAlerts(sink, elements, createdAt, through, history, reference);
            } else {
                checkLines(sink, elements, createdAt, through, reference);
            }
        }
    }

    /** A sink of many alarms is held to what a sink of each would have sent. */
    private Stream<History.SinkRun> byName(History.SinkRun sink, History history) {
        if (!sink.isOfMany()) {
            return Stream.of(sink);
        }
        List<String> names = history.lives.keySet().stream()
                .filter(name -> name.startsWith(sink.query()))
                .toList();
        sink.posts().stream()
                .flatMap(post -> post.elements().stream())
                .map(Posted::nameIn)
                .forEach(name -> require(
                        names.contains(name) || name.equals(sink.query() + "%"),
                        () -> sink.name() + " sent something of " + name));
        return names.stream()
                .map(name -> new History.SinkRun(
                        sink.name(),
                        name,
                        true,
                        sink.givesAlerts(),
                        sink.posts().stream()
                                .map(post -> partFor(name, post))
                                .filter(post -> !post.elements().isEmpty())
                                .toList()));
    }

    /** In a retry, an alarm's alerts are the same, but may go with other alarms' than before. So they stand for the key. */
    private static Webhooks.Post partFor(String name, Webhooks.Post post) {
        List<Map<String, @Nullable Object>> own = post.elements().stream()
                .filter(element -> nameIn(element).equals(name))
                .toList();
        boolean isJoined = post.target().format() == SinkTarget.Format.ALERTMANAGER;
        return new Webhooks.Post(
                post.node(),
                post.target(),
                isJoined ? own.toString() : post.key(),
                isJoined ? Bytes.EMPTY : post.body(),
                own,
                post.answer(),
                post.at());
    }

    private static String nameIn(Map<String, @Nullable Object> element) {
        if (element.get("labels") instanceof Map<?, ?> labels) {
            return String.valueOf(labels.get(labels.containsKey("alarm") ? "alarm" : "alertname"));
        }
        return String.valueOf(element.get("queries") instanceof List<?> names ? names.get(0) : element.get("query"));
    }

    private static boolean wasStopped(List<Map<String, @Nullable Object>> elements) {
        return elements.stream()
                .anyMatch(element -> element.containsKey("error")
                        || String.valueOf(element.get("labels")).contains("cause=stopped"));
    }

    private List<Map<String, @Nullable Object>> elementsOnce(History.SinkRun sink) {
        Map<String, Bytes> bodies = new HashMap<>();
        Set<String> taken = new HashSet<>();
        List<Map<String, @Nullable Object>> elements = new ArrayList<>();
        for (Webhooks.Post post : sink.posts()) {
            require(
                    sink.givesAlerts() || bodies.containsKey(post.key()) || taken.size() == bodies.size(),
                    () -> sink.name() + " sent " + post.key() + " in place of a retry");
            require(
                    bodies.computeIfAbsent(post.key(), key -> post.body()).equals(post.body()),
                    () -> sink.name() + " sent two bodies as " + post.key());
            if (post.answer() != Webhooks.Answer.REFUSES && taken.add(post.key())) {
                elements.addAll(post.elements());
            }
        }
        return elements;
    }

    private void checkLines(
            History.SinkRun sink,
            List<Map<String, @Nullable Object>> elements,
            long after,
            long through,
            Reference reference) {
        List<Line> got = new ArrayList<>();
        List<@Nullable Object> values = new ArrayList<>();
        for (Map<String, @Nullable Object> element : elements) {
            if (element.get("window_end") instanceof Long end) {
                Webhooks.objectsIn(element.get("rows")).forEach(row -> values.addAll(row.values()));
                if (!element.containsKey("more")) {
                    got.add(new Line(end, new ArrayList<>(values)));
                    values.clear();
                }
            } else if (element.get("lost") instanceof Map<?, ?> lost && lost.get("to") instanceof Long end) {
                got.add(new Line(end, List.of()));
            }
        }
        got.removeIf(line -> line.end() > through);
        List<Line> due = reference.lines(sink.query()).stream()
                .filter(result -> !sink.isOfMany() || result.life().spec().alarm() != null)
                .filter(result -> result.end() > after && result.end() <= through)
                .map(result -> new Line(result.end(), result.values()))
                .toList();
        int first = Arrays.mismatch(got.toArray(), due.toArray());
        require(
                first < 0,
                () -> sink.name() + " sent " + got.stream().skip(first).findFirst() + ", not "
                        + due.stream().skip(first).findFirst());
    }

    private void checkAlerts(
            History.SinkRun sink,
            List<Map<String, @Nullable Object>> elements,
            long after,
            long through,
            History history,
            Reference reference) {
        Map<String, List<Alert>> got = new HashMap<>();
        for (Map<String, @Nullable Object> element : elements) {
            if (element.get("labels") instanceof Map<?, ?> labels
                    && sink.query().equals(labels.get("alertname"))
                    && element.get("annotations") instanceof Map<?, ?> notes) {
                boolean fires = !notes.containsKey("shelved_until")
                        && !Objects.equals(element.get("startsAt"), element.get("endsAt"));
                boolean isLabelled = sink.query().startsWith(QuerySpec.LABELLED);
                require(
                        Objects.equals(labels.get(QuerySpec.LABEL), isLabelled ? sink.query() : null),
                        () -> sink.name() + " sent the labels " + labels);
                String key = labels.containsKey("tag_is_empty")
                        ? "[]"
                        : labels.values().stream()
                                .limit(labels.size() - (isLabelled ? 1L : 0L))
                                .skip(1)
                                .map(List::of)
                                .map(List::toString)
                                .findAny()
                                .orElse("");
                got.computeIfAbsent(key, unused -> new ArrayList<>())
                        .add(
                                fires || notes.containsKey("at")
                                        ? new Alert(fires, Long.parseLong(String.valueOf(notes.get("at"))))
                                        : NOT_RAISED);
            }
        }
        Map<String, List<Change>> changes = changesByKey(reference.results(sink.query()));
        require(
                changes.keySet().containsAll(got.keySet()),
                () -> sink.name() + " paged for " + got.keySet() + ", not " + changes.keySet());
        Predicate<Change> mayBeWithheld = mayBeWithheld(elements, after, history);
        boolean holdsRaises =
                sink.posts().stream().anyMatch(post -> post.target().minFiringMs() > 0);
        changes.forEach((key, ofKey) -> {
            List<Alert> posted = withoutRepeats(got.getOrDefault(key, List.of()).stream());
            List<Alert> sent = withoutRepeats(posted.stream().filter(alert -> !alert.equals(NOT_RAISED)));
            String where = sink.name() + " sent " + posted + " for " + key;
            List<Change> shelved = fromFirstShelf(ofKey, history);
            if (shelved.isEmpty()) {
                require(
                        !resolvesARaise(posted, ofKey, wasStopped(elements), history),
                        () -> where + ", which was still raised");
                List<Alert> all = withoutRepeats(ofKey.stream().map(Change::alert));
                List<Alert> due = withoutRepeats(ofKey.stream()
                        .filter(change ->
                                change.end() > after && change.end() <= through && !mayBeWithheld.test(change))
                        .map(Change::alert));
                if (holdsRaises) {
                    checkHeld(posted, withoutRepeats(due.stream().filter(Alert::fires)), where);
                    require(all.containsAll(sent), () -> where + ", of " + ofKey);
                    return;
                }
                boolean mayHaveHoles = ofKey.stream().anyMatch(mayBeWithheld);
                require(hasInOrder(sent, due, mayHaveHoles), () -> where + ", not " + due);
                require(hasInOrder(all, sent, mayHaveHoles), () -> where + ", of " + ofKey);
            } else {
                Alert first = shelved.get(0).alert();
                require(
                        shelved.stream()
                                .map(Change::alert)
                                .noneMatch(later -> later.fires() && !later.equals(first) && sent.contains(later)),
                        () -> where + ", which was shelved after " + first);
                require(
                        posted.isEmpty()
                                || !posted.get(posted.size() - 1).fires()
                                || shelved.get(0).life().isDropped()
                                || wasStopped(elements),
                        () -> where + ", which is shelved and still fires");
            }
        });
    }

    private void checkHeld(List<Alert> posted, List<Alert> raises, String where) {
        require(hasInOrder(posted, raises, true), () -> where + ", not " + raises);
        require(
                raises.isEmpty()
                        || posted.stream()
                                .dropWhile(alert -> !alert.equals(raises.get(0)))
                                .allMatch(Alert::fires),
                () -> where + ", though it holds " + raises);
    }

    /** Whether a refresh resolved a key that had only been raised, unless something could have ended that raise with no clear. */
    private static boolean resolvesARaise(List<Alert> posted, List<Change> ofKey, boolean wasStopped, History history) {
        return ofKey.stream()
                .filter(raise -> raise.alert().fires()
                        && Collections.indexOfSubList(posted, List.of(raise.alert(), NOT_RAISED)) >= 0)
                .anyMatch(raise -> {
                    Life life = raise.life();
                    boolean isLast =
                            ofKey.stream().noneMatch(other -> other.life().equals(life) && other.end() > raise.end());
                    boolean wasClearedByOrder = history
                            .alarmOrders
                            .of(life.spec().name(), life.startsAt())
                            .stream()
                            .anyMatch(applied -> applied.order().kind() == AlarmOrders.Kind.CLEAR
                                    && applied.after() >= raise.end()
                                    && applied.order().isFor(raise.row()));
                    return !wasClearedByOrder && !(isLast && (wasStopped || life.isDropped()));
                });
    }

    /** An alarm's shelves go with it. If it had any, or the sink never got to ask, a notice stands for the raises after the time that it names. */
    private static Predicate<Change> mayBeWithheld(
            List<Map<String, @Nullable Object>> elements, long createdAt, History history) {
        Pattern loss = Pattern.compile("results were lost.* between (\\S+) and");
        long toldFrom = elements.stream()
                .flatMap(element ->
                        loss.matcher(String.valueOf(element.get("annotations"))).results())
                .mapToLong(notice -> Instant.parse(notice.group(1)).toEpochMilli())
                .reduce(Long.MAX_VALUE, Math::min);
        boolean wasStopped = wasStopped(elements);
        return change -> change.alert().fires()
                && change.end() > toldFrom
                && (change.life().isDropped() || wasStopped)
                && ((change.life().startsAt() < createdAt && toldFrom - createdAt <= FIRST_REFRESH_MS)
                        || history
                                .alarmOrders
                                .of(change.life().spec().name(), change.life().startsAt())
                                .stream()
                                .anyMatch(applied -> applied.order().kind() == AlarmOrders.Kind.SHELVE));
    }

    private static boolean hasInOrder(List<Alert> whole, List<Alert> part, boolean mayHaveHoles) {
        int found = 0;
        for (Alert alert : whole) {
            found += found < part.size() && part.get(found).equals(alert) ? 1 : 0;
        }
        return mayHaveHoles ? found == part.size() : Collections.indexOfSubList(whole, part) >= 0;
    }

    private static Map<String, List<Change>> changesByKey(List<Reference.Result> results) {
        Map<String, List<Change>> changes = new TreeMap<>();
        for (Reference.Result result : results) {
            AlarmSpec alarm = result.life().spec().alarm();
            if (alarm != null) {
                int keyCount = alarm.key() == QuerySpec.Grouping.NONE ? 0 : 1;
                for (List<@Nullable Object> row : RaisedIsExact.rowsOf(result.values(), result.rowCount())) {
                    Alert alert = new Alert(
                            "raised".equals(row.get(keyCount)), (Long) Objects.requireNonNull(row.get(keyCount + 1)));
                    changes.computeIfAbsent(
                                    keyCount == 0 || row.get(0) == null ? "" : "[" + row.get(0) + "]",
                                    key -> new ArrayList<>())
                            .add(new Change(result.life(), result.end(), row, alert));
                }
            }
        }
        return changes;
    }

    /** The first raise of a key that a SHELVE found standing, and the key's later changes in that life. A shelf outlasts the run. */
    private static List<Change> fromFirstShelf(List<Change> ofKey, History history) {
        for (Life life : ofKey.stream().map(Change::life).distinct().toList()) {
            List<Change> inLife =
                    ofKey.stream().filter(change -> change.life().equals(life)).toList();
            for (AlarmOrders.Applied applied :
                    history.alarmOrders.of(life.spec().name(), life.startsAt())) {
                int last = (int) inLife.stream()
                                .filter(change -> change.end() <= applied.after())
                                .count()
                        - 1;
                if (applied.order().kind() == AlarmOrders.Kind.SHELVE
                        && last >= 0
                        && inLife.get(last).alert().fires()
                        && applied.order().isFor(inLife.get(last).row())) {
                    return inLife.subList(last, inLife.size());
                }
            }
        }
        return List.of();
    }

    private static List<Alert> withoutRepeats(Stream<Alert> alerts) {
        List<Alert> kept = new ArrayList<>();
        alerts.forEachOrdered(alert -> {
            if (kept.isEmpty() || !kept.get(kept.size() - 1).equals(alert)) {
                kept.add(alert);
            }
        });
        return kept;
    }
}

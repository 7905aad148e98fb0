package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.NamePattern;
import dev.millrace.records.Name;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Asks Alertmanager what fires and when it started, once for all of a sink's branches. */
final class Rounds {
    /** A sink that has just come to this node first sends what waits. */
    private static final long FIRST_AFTER_MS = 2_000;
    /** After a list for which there was no room. */
    private static final long AGAIN_AFTER_MS = 5_000;

    private final PatternAttempt whole;
    private final SinkHost.Context context;
    private final Tenure tenure;
    private final NamePattern pattern;
    private long nextAt;
    private long receiverStartedAt;
    private long heldBytes;

    Rounds(PatternAttempt whole, Tenure tenure, NamePattern pattern) {
        this.whole = whole;
        this.tenure = tenure;
        this.pattern = pattern;
        context = whole.context;
        nextAt = whole.sink.givesAlerts() ? context.view().time() + FIRST_AFTER_MS : Long.MAX_VALUE;
    }

    long receiverStartedAt() {
        return receiverStartedAt;
    }

    long heldBytes() {
        return heldBytes;
    }

    void proceed() {
        if (context.view().time() >= nextAt) {
            nextAt = Long.MAX_VALUE;
            list();
            ReceiverStart.ask(
                    context, whole.sink.target(), time -> receiverStartedAt = Math.max(receiverStartedAt, time));
        }
    }

    private void list() {
        Catalog catalog = context.view().catalog();
        Seal own = context.termsOf(whole.sink).seal();
        List<long[]> due =
                tenure.branches().stream().map(branch -> branch.dueSeals).toList();
        long limitBytes = context.memory().fit(Integer.MAX_VALUE);
        Strays found = new Strays(
                labels -> alarmOf(labels, catalog)
                        .map(alarm -> own.forAlarm(alarm).on(labels))
                        .orElse(0L),
                () -> due.stream().flatMapToLong(Arrays::stream),
                limitBytes);
        context.loop()
                .whenDone(
                        context.receivers()
                                .listAlerts(whole.sink.target(), Seal.filterOf(pattern.literals()), found::read),
                        (listed, never) -> context.loop()
                                .execute(() -> context.queue()
                                        .submit(
                                                () -> byAlarm(found, own, catalog, limitBytes),
                                                dealt -> whole.ifStillOn(() -> deal(dealt, found)))));
    }

    /** Safe on any thread. */
    private Optional<Name> alarmOf(Map<String, String> labels, Catalog catalog) {
        String written = labels.getOrDefault(AlertNames.ALERT_NAME, "");
        return catalog.findLives(written).stream()
                .map(life -> life.name())
                .filter(pattern::matches)
                .findFirst();
    }

    private Map<Name, Strays> byAlarm(Strays found, Seal own, Catalog catalog, long limitBytes) {
        found.endList();
        Map<Name, Strays> dealt = new LinkedHashMap<>();
        while (!found.isEmpty()) {
            Map<String, String> labels = found.next();
            alarmOf(labels, catalog)
                    .ifPresent(alarm -> dealt.computeIfAbsent(
                                    alarm, any -> Strays.none(own.forAlarm(alarm), limitBytes))
                            .add(labels));
        }
        return dealt;
    }

    private void deal(Map<Name, Strays> dealt, Strays found) {
        nextAt = context.view().time() + (found.isFull() ? AGAIN_AFTER_MS : Refresh.EVERY_MS);
        heldBytes = found.heldBytes();
        dealt.forEach(whole.branches::onStrays);
    }
}

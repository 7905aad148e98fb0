package dev.millrace.bench.check;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.subject.Subject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/** Compares the windows that one region's queries got with those that the reference gives, and times them. */
final class RegionCheck {
    private record WindowKey(int queryId, long end) {}

    private final int region;
    private final Ledger ledger;
    private final Lateness lateness;
    private final Delays delays;
    private final Findings findings;
    private final Reference reference;
    private final Map<WindowKey, Ledger.WindowEntry> unmatched = new HashMap<>();

    /** By query, the time after which one that ended in an error owes no window. */
    private final Map<Integer, Long> stops = new HashMap<>();

    RegionCheck(int region, Subject subject, long startedAt, Ledger ledger, Lateness lateness, Delays delays) {
        this.region = region;
        this.ledger = ledger;
        this.lateness = lateness;
        this.delays = delays;
        findings = ledger.findings();
        List<LiveQuery> queries = ledger.queries().stream()
                .filter(live -> live.query().region() == region)
                .toList();
        reference = subject.reference(region, queries, startedAt, this::compare);
    }

    void run(NavigableSet<Long> epochs, long horizon) {
        for (long epoch : epochs) {
            for (Ledger.WindowEntry window : ledger.windows(region, epoch)) {
                WindowKey key = new WindowKey(window.queryId(), window.end());
                if (window.rows() == Ledger.STOPPED) {
                    stops.put(window.queryId(), window.end());
                    findings.countStopped();
                } else if (window.end() <= horizon && unmatched.putIfAbsent(key, window) != null) {
                    findings.addWrong(describe(key) + " came twice");
                }
            }
            ledger.acks(region, epoch, horizon).forEach(ack -> reference.add(ack.accepted()));
            reference.advanceTo(Math.min(horizon, (epoch + 1) * Spool.EPOCH_MS - 1));
        }
        reference.finish(horizon);
        unmatched.keySet().forEach(key -> findings.addWrong(describe(key) + " should not exist"));
    }

    private void compare(ExpectedWindow expected) {
        WindowKey key = new WindowKey(expected.query().id(), expected.end());
        Ledger.WindowEntry got = unmatched.remove(key);
        if (got == null) {
            if (key.end <= stops.getOrDefault(key.queryId, Long.MAX_VALUE)) {
                findings.addMissing(() -> describe(key) + " never came: " + expected.query());
            }
            delays.addMissing(expected);
            return;
        }
        findings.countChecked();
        if (got.digest() != expected.digest()) {
            findings.addWrong("%s differs from the reference (%d rows, expected %d): %s"
                    .formatted(describe(key), got.rows(), expected.rows(), expected.query()));
        }
        if (expected.needsMark() && !got.marked()) {
            findings.addWrong(describe(key) + " lacks a record that was sent on time, and is not marked");
        }
        if (got.decodedAt() != Ledger.UNTIMED) {
            delays.addResult(
                    expected,
                    got.decodedAt(),
                    lateness.longest(expected.end(), expected.query().slideMs()));
        }
    }

    private static String describe(WindowKey key) {
        return "query " + key.queryId + ": the window ending at " + key.end;
    }
}

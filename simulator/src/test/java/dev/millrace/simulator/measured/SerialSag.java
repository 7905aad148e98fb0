package dev.millrace.simulator.measured;

import dev.millrace.simulator.measured.SerialRun.Reading;
import dev.millrace.simulator.measured.SerialRun.Sent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One key of {@link #RULE}, from the stamps alone. It knows nothing of stalls, and shares no code with the engine. */
final class SerialSag {
    static final String RULE = "PER k RAISE WHEN v < -200 FOR 300 MILLISECONDS CLEAR WHEN v > 300";
    private static final long HOLD_MS = 300;
    private static final long NONE = Long.MIN_VALUE;

    record Change(long key, String what, long at, long since) {}

    private final long key;
    private final List<Change> changes = new ArrayList<>();
    private long newest = NONE;
    private long since = NONE;
    private long raisedAt = NONE;

    /** Where the data was when a stamp that was not believed began the hold. */
    private long dataWasAt = NONE;

    private SerialSag(long key) {
        this.key = key;
    }

    /** The alarm began before the first request. */
    static List<Change> changesOf(long key, SerialRun serial, boolean followsData, long now) {
        SerialSag sag = new SerialSag(key);
        Map<Long, List<Sent>> ticks = serial.log.stream()
                .collect(Collectors.groupingBy(sent -> sent.ack().acceptedAt(), TreeMap::new, Collectors.toList()));
        ticks.forEach((acceptedAt, requests) -> {
            long end = acceptedAt + 1;
            long horizon = SerialRun.DELAY_MS
                    + (followsData ? Math.min(end, serial.watermarkAt(end) + SerialRun.JUMP_MS) : end);
            long watermark = serial.watermarkAt(end);
            long dataAt = followsData && watermark > 0 ? watermark + SerialRun.DELAY_MS : NONE;
            requests.stream()
                    .flatMap(sent -> sent.rows().stream())
                    .filter(row -> row.key() == key && !serial.isLate(row, acceptedAt))
                    .sorted(Comparator.comparing(Reading::ts))
                    .forEach(row -> sag.take(Objects.requireNonNull(row.ts()), row.value(), horizon, dataAt));
            sag.judgeHold(watermark, horizon, dataAt);
        });
        sag.passTo(serial.watermarkAt(now));
        return sag.changes;
    }

    private void take(long stamp, long value, long horizon, long dataAt) {
        if (hides(newest, stamp, horizon)) {
            return;
        }
        newest = stamp;
        if (hides(raisedAt, stamp, horizon)) {
            return;
        }
        passTo(stamp);
        if (raisedAt == NONE) {
            if (value >= -200) {
                since = NONE;
            } else if (since == NONE || stamp < since) {
                since = stamp;
                dataWasAt = stamp > horizon ? dataAt : NONE;
            }
            passTo(stamp + 1);
        } else if (value > 300) {
            raisedAt = NONE;
            changes.add(new Change(key, "cleared", stamp, stamp));
        }
    }

    private void judgeHold(long watermark, long horizon, long dataAt) {
        if (since != NONE && dataWasAt != NONE && dataWasAt + HOLD_MS < watermark) {
            if (since > horizon && 2 * dataAt < dataWasAt + since) {
                since = dataWasAt;
                passTo(watermark);
            }
            dataWasAt = NONE;
        }
    }

    private static boolean hides(long later, long stamp, long horizon) {
        return later > stamp && (later <= horizon || stamp > horizon);
    }

    private void passTo(long time) {
        if (since != NONE && since + HOLD_MS < time) {
            raisedAt = since + HOLD_MS;
            changes.add(new Change(key, "raised", raisedAt, since));
            since = NONE;
        }
    }
}

package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.AlarmPattern;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An array of alerts for Alertmanager's {@code POST /api/v2/alerts}. */
final class AlertsBody extends Body {
    static final String READINGS_LOST = "readings were lost or held up";
    static final String NOTICE = "MillraceNotice";
    static final String SHELVED_UNTIL = "shelved_until";

    /** An alert whose end is still to come by Alertmanager's clock is firing, and keeps the later end that it had. */
    static final long CLOCKS_APART_MS = 30_000;

    private final long time;
    private final Seal seal;
    private final long leaseMs;
    private final List<AlarmLabel> given;
    private @Nullable AlertNames names;
    private long namedQueryId;
    private boolean gap;

    AlertsBody(long time, AlertTerms terms) {
        this.time = time;
        seal = terms.seal();
        leaseMs = terms.leaseMs();
        given = terms.labels();
    }

    @Override
    void beginWindow(ResultLine.Window head) {
        beginRows(head.query(), head.gap());
    }

    void beginRows(QueryInfo query, boolean areMarked) {
        gap = areMarked;
        if (names == null || namedQueryId != query.id()) {
            names = new AlertNames(query, given);
            namedQueryId = query.id();
        }
    }

    @Override
    void addRow(Bytes values) {
        add(values, changeOf(values).raises(), Map.of());
    }

    /** Fires a raise whose key has cleared since. */
    void addHeld(Bytes raise, @Nullable Bytes clear) {
        add(
                raise,
                true,
                clear == null
                        ? Map.of()
                        : Map.of("cleared_at", dateOf(changeOf(clear).at())));
    }

    /** Keeps an alert firing whose alarm has stopped, so that nothing is known of its key. */
    void addUnknown(Map<String, String> labels, long stoppedAt) {
        write(out -> writeAlert(labels, Map.of("stopped_at", dateOf(stoppedAt)), time, time + leaseMs, out));
    }

    /** Resolves a key that is still raised. */
    void addShelved(Bytes values, long until) {
        add(values, false, Map.of(SHELVED_UNTIL, dateOf(until)));
    }

    /** Resolves a key of which nothing else is known. */
    void addResolved(Bytes key) {
        add(key, false, Map.of());
    }

    void addResolved(Map<String, String> labels) {
        write(out -> writeAlert(labels, Map.of(), time - CLOCKS_APART_MS, time - CLOCKS_APART_MS, out));
    }

    @Override
    void endWindow(boolean hasMore) {}

    /** Whoever relies on the alarm must hear that it may have missed something. The alert lapses by itself. */
    @Override
    Optional<String> asideOf(ResultLine line, Name query) {
        if (line instanceof ResultLine.Lost lost) {
            return Optional.of(noticeOf(query, "lost", READINGS_LOST + between(lost.from(), lost.to())));
        } else if (line instanceof ResultLine.Stopped stopped) {
            return Optional.of(noticeOfStop(query, stopped.message()));
        } else if (line instanceof ResultLine.QueryNotice own) {
            return Optional.of(asideOf(own.notice(), query));
        }
        return line instanceof ResultLine.StreamNotice shared
                ? Optional.of(asideOf(shared.notice(), query))
                : Optional.empty();
    }

    @Override
    String asideOf(Notice notice, Name query) {
        return noticeOf(
                query,
                notice.cause().word(),
                notice.reason() + between(notice.from(), notice.to()) + notice.beyondSpan());
    }

    /** For some of the alarms of a sink that has many. */
    void addNoticeOfMany(AlarmPattern pattern, Notice notice, String reason, String alarms) {
        addAside(noticeOf(
                Name.unquoted(pattern.text()),
                notice.cause().word(),
                reason + between(alarms, notice.from(), notice.to()) + notice.beyondSpan()));
    }

    String noticeOfStop(Name query, String message) {
        return noticeOf(query, "stopped", "the alarm has stopped: " + message);
    }

    /** It has no dates, so it fires from when it arrives, however long its post has been tried. */
    private String noticeOf(Name query, String cause, String summary) {
        Map<String, String> labels =
                new TreeMap<>(Map.of(AlertNames.ALERT_NAME, NOTICE, "alarm", query.written(), "cause", cause));
        given.forEach(label -> labels.putIfAbsent(label.name(), label.value()));
        return textOf(out -> {
            out.writeStartObject();
            writeTexts("labels", labels, out);
            writeTexts("annotations", Map.of("summary", summary), out);
            out.writeEndObject();
        });
    }

    private AlarmRow changeOf(Bytes values) {
        return AlarmRow.of(values, Objects.requireNonNull(names).keyCount);
    }

    private void add(Bytes values, boolean fires, Map<String, String> further) {
        ByteReader in = new ByteReader(values);
        Map<String, String> labels = Objects.requireNonNull(names).readLabels(in);
        Map<String, String> annotations = new LinkedHashMap<>(further);
        names.readAnnotations(in, annotations);
        // A meter's clock may be ahead too.
        long at = annotations.isEmpty() ? time : changeOf(values).at();
        if (gap) {
            annotations.put(AlertNames.GAP, "true");
        }
        long startsAt = Math.max(0, Math.min(at, fires ? time : time - CLOCKS_APART_MS));
        long endsAt = fires ? time + leaseMs : further.isEmpty() ? startsAt : time - CLOCKS_APART_MS;
        write(out -> writeAlert(labels, annotations, startsAt, endsAt, out));
    }

    private void writeAlert(
            Map<String, String> labels, Map<String, String> annotations, long startsAt, long endsAt, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        writeTexts("labels", labels, out);
        writeTexts("annotations", annotations, out);
        out.writeStringField("startsAt", dateOf(startsAt));
        out.writeStringField("endsAt", dateOf(endsAt));
        if (endsAt > time && time >= seal.since()) {
            out.writeStringField(Seal.FIELD, Seal.spell(seal.on(labels)));
        }
        out.writeEndObject();
    }

    private static void writeTexts(String field, Map<String, String> texts, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart(field);
        for (Map.Entry<String, String> text : texts.entrySet()) {
            out.writeStringField(text.getKey(), text.getValue());
        }
        out.writeEndObject();
    }

    private static String between(long from, long to) {
        return between("the alarm", from, to);
    }

    private static String between(String alarms, long from, long to) {
        return ", so " + alarms + " may have missed a change between " + dateOf(from) + " and " + dateOf(to);
    }

    private static String dateOf(long time) {
        return Instant.ofEpochMilli(time).toString();
    }
}

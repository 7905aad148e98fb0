package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells Alertmanager that some of a sink's many alarms may have missed a change. One stall can concern them all, so each cause is one alert. */
final class PatternNotices {
    private static final long REST_MS = 1_000;
    private static final int MOST_NAMED = 5;

    private static final class Pending {
        final Set<String> names = new LinkedHashSet<>();
        Notice notice;
        String reason;
        boolean hasOthers;

        Pending(Notice notice, String reason) {
            this.notice = notice;
            this.reason = reason;
        }
    }

    private final PatternAttempt whole;
    private final Courier courier;
    private final Map<Notice.Cause, Pending> pending = new TreeMap<>();
    private List<Runnable> afterNextPost = new ArrayList<>();
    private ToldStretches told;
    private boolean isBusy;

    PatternNotices(PatternAttempt whole, Courier courier, ToldStretches told) {
        this.whole = whole;
        this.courier = courier;
        this.told = told;
    }

    static boolean isNotice(ResultLine line) {
        return line instanceof ResultLine.Lost
                || line instanceof ResultLine.QueryNotice
                || line instanceof ResultLine.StreamNotice;
    }

    /** With those that are still to be posted. */
    ToldStretches told() {
        return told;
    }

    /** The line is a notice, and concerns these alarms. */
    void add(ResultLine line, List<Name> alarms) {
        if (line instanceof ResultLine.Lost lost) {
            add(new Notice(Notice.Cause.LOST, lost.from(), lost.to(), 0), AlertsBody.READINGS_LOST, alarms);
        } else if (line instanceof ResultLine.QueryNotice late) {
            add(late.notice(), "rows came late", alarms);
        } else if (line instanceof ResultLine.StreamNotice shared) {
            for (Notice news : told.newsIn(shared.notice())) {
                told = told.plus(news);
                add(news, news.reason(), alarms);
            }
        }
    }

    /** Runs the step once Alertmanager has taken all that have been added so far. */
    void afterAll(Runnable step) {
        if (isBusy) {
            afterNextPost.add(step);
        } else {
            step.run();
        }
    }

    private void add(Notice notice, String reason, List<Name> alarms) {
        Pending all = pending.computeIfAbsent(notice.cause(), any -> new Pending(notice, reason));
        all.notice = all.notice.joinedWith(notice);
        all.reason = all.reason.equals(reason) ? reason : AlertsBody.READINGS_LOST;
        for (Name alarm : alarms) {
            if (all.names.size() == MOST_NAMED && !all.names.contains(alarm.written())) {
                all.hasOthers = true;
                break;
            }
            all.names.add(alarm.written());
        }
        if (!isBusy) {
            isBusy = true;
            whole.after(0, this::post);
        }
    }

    private void post() {
        List<Runnable> steps = afterNextPost;
        afterNextPost = new ArrayList<>();
        isBusy = !pending.isEmpty();
        if (!isBusy) {
            steps.forEach(Runnable::run);
            return;
        }
        long now = whole.context.view().time();
        AlertsBody body = new AlertsBody(now, whole.context.termsOf(whole.sink));
        pending.values()
                .forEach(each -> body.addNoticeOfMany(
                        whole.sink.pattern().orElseThrow(),
                        each.notice,
                        each.reason,
                        String.join(", ", each.names) + (each.hasOthers ? " and others" : "")));
        pending.clear();
        Bytes bytes = body.finish();
        Runnable onReceived = () -> {
            steps.forEach(Runnable::run);
            whole.after(REST_MS, this::post);
        };
        courier.add(
                new Courier.Load(Poster.keyOf(whole.sink.name().key(), now, bytes), bytes, whole, onReceived, () -> {}),
                true);
    }
}

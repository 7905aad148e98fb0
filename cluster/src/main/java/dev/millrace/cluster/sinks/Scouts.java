package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.ResultsLost;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.sinks.Lookout.Watched;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Lookout}'s subscriptions. Each has names of one cohort, so a shard that is slow or gone stops only its own alarms' marks. */
final class Scouts {
    /** Opening one holds the loop for a few milliseconds. */
    private static final int MOST_NAMES = 2_500;

    private static final long RETRY_MS = 200;
    /** A name that has left may hold a subscription's progress back, and nothing else. */
    private static final long RENEW_AFTER_MS = 3_000;
    /** Another node then gets to try. */
    private static final long UNREACHED_MS = 30_000;

    /** What there is for one cohort. */
    private static final class Troop {
        final Set<Watched> waiting = new LinkedHashSet<>();
        final List<Scout> scouts = new ArrayList<>();
        long retryAt;
        long failingSince = Long.MAX_VALUE;
    }

    private final PatternAttempt whole;
    private final ClusterView view;
    private final Lookout lookout;
    private final Map<Cohort, Troop> troops = new LinkedHashMap<>();

    Scouts(PatternAttempt whole, Lookout lookout) {
        this.whole = whole;
        this.lookout = lookout;
        view = whole.context.view();
    }

    void add(Watched watched, Cohort cohort) {
        watched.cohort = cohort;
        troops.computeIfAbsent(cohort, any -> new Troop()).waiting.add(watched);
    }

    /** It keeps the mark that it has reached. */
    void remove(Watched watched) {
        Scout scout = watched.scout;
        if (scout != null) {
            watched.mark = watched.mark();
            scout.byTag.remove(Cohort.tagOf(watched.name.written()));
            scout.renewAt = Math.min(scout.renewAt, view.time() + RENEW_AFTER_MS);
        } else if (watched.cohort != null) {
            Objects.requireNonNull(troops.get(watched.cohort)).waiting.remove(watched);
        }
        watched.scout = null;
        watched.cohort = null;
    }

    /** Opens some of the subscriptions that are due. False if it opened none. */
    boolean proceed() {
        int room = 2 * MOST_NAMES;
        for (Cohort cohort : List.copyOf(troops.keySet())) {
            Troop troop = Objects.requireNonNull(troops.get(cohort));
            troop.scouts.stream()
                    .filter(scout -> scout.renewAt <= view.time())
                    .toList()
                    .forEach(Scout::disband);
            if (troop.waiting.isEmpty() && troop.scouts.isEmpty()) {
                troops.remove(cohort);
            } else if (!troop.waiting.isEmpty() && troop.retryAt <= view.time() && room > 0) {
                room -= open(cohort, troop);
                // The others go first the next time.
                troops.put(cohort, troops.remove(cohort));
            }
        }
        return room < 2 * MOST_NAMES;
    }

    void close() {
        troops.values().forEach(troop -> List.copyOf(troop.scouts).forEach(Scout::stop));
    }

    /** It takes in the scouts that are no larger, so alarms that come one by one end up in a few. Gives its size. */
    private int open(Cohort cohort, Troop troop) {
        List<Scout> smallestFirst = troop.scouts.stream()
                .sorted(Comparator.comparingInt(scout -> scout.byTag.size()))
                .toList();
        for (Scout scout : smallestFirst) {
            int size = scout.byTag.size();
            if (size <= troop.waiting.size() && size + troop.waiting.size() <= MOST_NAMES) {
                scout.disband();
            }
        }
        Scout scout = new Scout(cohort, troop);
        troop.waiting.removeIf(watched -> scout.byTag.size() < MOST_NAMES
                && scout.byTag.putIfAbsent(Cohort.tagOf(watched.name.written()), watched) == null);
        troop.scouts.add(scout);
        scout.byTag.values().forEach(watched -> watched.scout = scout);
        whole.context
                .delivery()
                .subscribe(
                        scout.byTag.values().stream().map(this::cursorOf).toList(),
                        scout,
                        whole.context.replyTo(
                                scout::start,
                                refusal -> scout.deliver(List.of(new ResultLine.Failed(refusal)), () -> {})));
        return scout.byTag.size();
    }

    /** It goes by the mark alone. Its branch may be further, but has left the notices to the lookout. */
    private Cursor cursorOf(Watched watched) {
        List<QueryInfo> lives = view.catalog().lives(watched.name);
        QueryInfo life = lives.get(lives.size() - 1);
        SinkPosition from = whole.places.past(watched.mark, life, SinkPosition.atStartOf(life));
        return new Cursor(watched.name.key(), from.after())
                .withNoticesAfter(from.noticesAfter())
                .withLife(from.life());
    }

    final class Scout implements Subscriber {
        private final Cohort cohort;
        private final Troop troop;
        private final Map<String, Watched> byTag = new LinkedHashMap<>();
        private @Nullable Subscription subscription;
        private long through;
        private long renewAt = Long.MAX_VALUE;
        private boolean hasStopped;

        private Scout(Cohort cohort, Troop troop) {
            this.cohort = cohort;
            this.troop = troop;
        }

        /** It has had all the lines that the log had closed by this time. */
        long through() {
            return through;
        }

        @Override
        public boolean mayBeRefused() {
            return false;
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            whole.ifStillOn(() -> lines.stream().takeWhile(line -> !hasStopped).forEachOrdered(this::take));
            sent.run();
        }

        private void start(Subscription opened) {
            subscription = opened;
            if (hasStopped) {
                opened.cancel();
            } else {
                opened.start();
            }
        }

        private void take(ResultLine line) {
            if (line instanceof ResultLine.Progress progress) {
                long sent = Objects.requireNonNullElse(progress.logTime(), progress.time());
                long reached = progress.notices() == null
                        ? sent
                        : Math.min(sent, progress.notices().time());
                troop.failingSince = through > 0 && reached > through ? Long.MAX_VALUE : troop.failingSince;
                through = Math.max(through, reached);
            } else if (line instanceof ResultLine.Failed failed) {
                onFailure(failed.error());
            } else if (line instanceof ResultLine.StreamNotice shared) {
                tell(line, shared.queries().isEmpty() ? byTag.keySet().stream() : shared.queries().stream());
            } else {
                tell(line, line.about().stream().map(life -> life.name().written()));
            }
        }

        private void tell(ResultLine line, Stream<String> names) {
            List<Watched> concerned = names.flatMap(name -> Stream.ofNullable(byTag.get(Cohort.tagOf(name))))
                    .toList();
            if (!concerned.isEmpty()) {
                lookout.onLine(line, concerned);
            }
        }

        /** Only a branch can go past results that are gone, since it must tell of them. */
        private void onFailure(MillraceException error) {
            long now = view.time();
            boolean mayPass = error.code().retryable()
                    || (error.code() == ErrorCode.DATA_LOST
                            && !(error instanceof ResultsLost lost && lost.isAccepted(view)));
            if (!mayPass) {
                List.copyOf(byTag.values())
                        .forEach(watched -> lookout.leaveToBranch(watched, Debt.ofAllBy(watched.life, now)));
            }
            disband();
            troop.failingSince = Math.min(troop.failingSince, now);
            troop.retryAt = now + Math.min(UNREACHED_MS / 10, Math.max(RETRY_MS, now - troop.failingSince));
            if (error.code() == ErrorCode.UNAVAILABLE && now - troop.failingSince >= UNREACHED_MS && hasReplicaUp()) {
                whole.fail("it cannot read some of its alarms: " + error.getMessage());
            }
        }

        private boolean hasReplicaUp() {
            return view.replicas(cohort.shard().partition()).stream()
                    .flatMap(id -> Stream.ofNullable(view.member(id)))
                    .anyMatch(Member::up);
        }

        /** Its names wait for another. */
        private void disband() {
            for (Watched watched : byTag.values()) {
                watched.mark = watched.mark();
                watched.scout = null;
                troop.waiting.add(watched);
            }
            byTag.clear();
            stop();
        }

        private void stop() {
            hasStopped = true;
            troop.scouts.remove(this);
            if (subscription != null) {
                subscription.cancel();
            }
        }
    }
}

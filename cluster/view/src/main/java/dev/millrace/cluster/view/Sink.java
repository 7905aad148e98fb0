package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmPattern;
import dev.millrace.sql.plan.SinkTarget;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sink, with all that any node needs to go on with it.
 *
 * @param query the name that it follows, as a subscription would, or else its {@link #pattern}
 * @param shelvedAt the time of the last SHELVE of that name since the sink was created, or 0
 * @param turn picks the node that runs it. Each failure passes it on, since another node may reach the receiver
 */
public record Sink(
        Name name,
        Name query,
        SinkTarget target,
        long createdAt,
        boolean paused,
        long shelvedAt,
        Progress progress,
        @Nullable Failure failure,
        int turn) {
    private static final long BEHIND_AFTER_MS = 60_000;
    /** Two refreshes have then been missed. */
    private static final long UNREFRESHED_AFTER_MS = 90_000;

    /**
     * How far it has come.
     *
     * @param movedAt the time of the tick that last moved it, which a further move must name
     * @param parcel what follows the position, and may or may not have been received
     */
    public record Progress(
            long movedAt, SinkPosition position, @Nullable Parcel parcel) {}

    /** The attempts that have failed since it last moved. */
    public record Failure(long since, long lastAt, int count, String cause) {}

    public enum State {
        RUNNING,
        PAUSED,
        /** It has an {@link Sink#obstacle}. */
        WAITING,
        FAILING,
        BEHIND;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public SinkPosition position() {
        return progress.position();
    }

    /** Of the alarms that it follows, if it is a sink of many. Its {@link SinkBranches} then say what has been sent of each. */
    public Optional<AlarmPattern> pattern() {
        return AlarmPattern.in(query);
    }

    public boolean followsMany() {
        return pattern().isPresent();
    }

    /** Those that a sink with this {@link #query} follows. */
    public static Predicate<Name> namesIn(Name followed) {
        return AlarmPattern.in(followed)
                .<Predicate<Name>>map(pattern -> new NamePattern(pattern.text())::matches)
                .orElse(name -> name.key().equals(followed.key()));
    }

    /** Any two patterns may. */
    public boolean mayShareNamesWith(Sink other) {
        return followsMany()
                ? other.followsMany() || namesIn(query).test(other.query)
                : namesIn(other.query).test(query);
    }

    public boolean givesAlerts() {
        return target.format() == SinkTarget.Format.ALERTMANAGER;
    }

    /** Whether it sends the same lines, wherever to. */
    public boolean sendsTheSameAs(Statement.CreateSink create) {
        return sendsTheSameAs(create.query(), create.target());
    }

    boolean sendsTheSameAs(Name followed, SinkTarget other) {
        return query.key().equals(followed.key())
                && query.isInternal() == followed.isInternal()
                && target.format() == other.format();
    }

    /** What a listing shows of a sink repeats it too. */
    public boolean isRepeatedBy(Statement.CreateSink create) {
        return sendsTheSameAs(create)
                && List.of(target, target.withoutSecrets(), target.withOnlyPath())
                        .contains(create.target());
    }

    public Sink withPaused(boolean isPaused) {
        return new Sink(name, query, target, createdAt, isPaused, shelvedAt, progress, null, turn);
    }

    public Sink withTarget(SinkTarget other) {
        return new Sink(name, query, other, createdAt, paused, shelvedAt, progress, null, turn);
    }

    /** The same in all but how its target's secrets are written. */
    public Sink respelled(SinkTarget same) {
        return new Sink(name, query, same, createdAt, paused, shelvedAt, progress, failure, turn);
    }

    Sink shelvedAt(long time) {
        return new Sink(name, query, target, createdAt, paused, time, progress, failure, turn);
    }

    /** Whether a move only announces a post or gives one up, and so does not show that the receiver takes any. */
    boolean gainsNothingBy(Progress further) {
        return progress.parcel() == null
                ? further.parcel() != null
                : further.position().equals(position());
    }

    /** Whether an attempt that began on the other may go on with this. */
    public boolean goesOnFrom(Sink other) {
        return !paused && turn == other.turn && target.equals(other.target);
    }

    Sink movedTo(Progress further, boolean stillFails) {
        return new Sink(name, query, target, createdAt, paused, shelvedAt, further, stillFails ? failure : null, turn);
    }

    Sink failedAt(long time, String cause) {
        Failure all = failure == null
                ? new Failure(time, time, 1, cause)
                : new Failure(failure.since, time, failure.count + 1, cause);
        return new Sink(name, query, target, createdAt, paused, shelvedAt, progress, all, turn + 1);
    }

    public boolean canFollow(QueryInfo life) {
        return givesAlerts()
                ? life.registration().isAlarm()
                : !life.registration().keepsLatestRows();
    }

    /** The query that the position is in. It may have expired. */
    public Optional<QueryInfo> life(Catalog catalog) {
        return catalog.rememberedLives(query).stream()
                .filter(life -> life.startsAt() == position().life())
                .findFirst();
    }

    /** The query that has had the name next after the one that the position is in. It may have expired. */
    public Optional<QueryInfo> nextLife(Catalog catalog) {
        return Lives.after(query, position().life(), catalog).stream()
                .filter(this::canFollow)
                .findFirst();
    }

    /** What only a statement can put right. */
    public Optional<String> obstacle(Catalog catalog) {
        if (target.lacksSecret()) {
            return Optional.of("its secret was left out; give it with CREATE OR REPLACE SINK");
        }
        return position().isOver() && nextLife(catalog).isEmpty()
                ? Optional.of(
                        "there is no running " + (givesAlerts() ? "alarm" : "query") + " named " + query.written())
                : Optional.empty();
    }

    public State state(ClusterView view) {
        if (paused) {
            return State.PAUSED;
        } else if (obstacle(view.catalog()).isPresent()) {
            return State.WAITING;
        } else if (failure != null) {
            return State.FAILING;
        }
        return arrears(view).isPresent() ? State.BEHIND : State.RUNNING;
    }

    private Optional<String> arrears(ClusterView view) {
        long now = view.time();
        long unrefreshedMs = now
                - Math.max(
                        position().refreshedAt(), Math.max(createdAt, position().life()));
        if (now - position().logTime() > BEHIND_AFTER_MS) {
            return Optional.of(
                    "it has yet to send results from " + (now - position().logTime()) / 1000 + " s ago");
        } else if (followsMany() && now - position().after() > BEHIND_AFTER_MS) {
            List<String> late = view.sinks().branchesOf(this).watch().behind().stream()
                    .filter(some -> now - some.mark() > BEHIND_AFTER_MS)
                    .flatMap(some -> some.keys().stream())
                    .toList();
            return Optional.of("it has yet to send results of " + Name.someOf(late) + " from "
                    + (now - position().after()) / 1000 + " s ago");
        }
        return givesAlerts() && !position().isOver() && unrefreshedMs > UNREFRESHED_AFTER_MS
                ? Optional.of("it has not sent all the raised keys for " + unrefreshedMs / 1000 + " s")
                : Optional.empty();
    }

    /** Why it is in that state, unless it is running or paused. */
    public Optional<String> problem(ClusterView view) {
        return switch (state(view)) {
            case RUNNING, PAUSED -> Optional.empty();
            case WAITING -> obstacle(view.catalog());
            case FAILING -> Optional.ofNullable(failure).map(Failure::cause);
            case BEHIND -> arrears(view);
        };
    }
}

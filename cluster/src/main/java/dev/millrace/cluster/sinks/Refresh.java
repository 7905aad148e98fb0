package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.cluster.view.SinkNotes.RefreshPlace;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes Alertmanager show exactly the alerts that are <em>due</em>, a piece at a time between the changes. Those are the keys that are raised
 * or {@linkplain HeldKeys held}, and not shelved. It fires all of those, since Alertmanager forgets what it does not hear again, and resolves
 * any other alert that may be firing. Only some receivers give the list that shows the {@link Strays}.
 */
final class Refresh {
    static final long EVERY_MS = 30_000;

    /** A raise may have to wait for one piece. */
    static final int PIECE_BYTES = 64 << 10;
    /** For a receiver that takes long over each post, once the next refresh is due. No longer than a post of changes, which it must take anyway. */
    private static final int OVERDUE_PIECE_BYTES = ParcelCutter.GATHERED_BYTES;
    /** A sink that is further behind refreshes all the same, or its alerts would lapse. */
    private static final long PATIENCE_MS = 60_000;

    private static final long PATIENCE_FOR_RECENT_MS = 10_000;
    private static final int BYTES_PER_SEAL = 16;

    /** Once it has been received, the refresh is at that place. */
    record Piece(Bytes body, RefreshPlace to) {}

    private final RefreshPlace from;
    private final AlertTerms terms;
    private final Firing firing;
    private final RecentChanges recent;
    private final boolean resolvesShelved;
    private final long justSentFrom;
    /** The keys whose changes have been cut since it began. What it has read of them may be older. */
    private final KeySet changed = new KeySet();

    private ResultLine.@Nullable Raised raised;
    private @Nullable AlertNames names;
    private @Nullable Roll roll;
    private @Nullable Strays strays;
    /** The seals of the alerts that are due or have changed, once there is something to resolve. Other keys can have the same labels. */
    private @Nullable LongSet spared;

    /** The seals of the held keys once all has been given, unless every key is held. */
    private long @Nullable [] heldAtEnd;

    private long readAt = Long.MAX_VALUE;
    private boolean hasGivenAny;

    /**
     * Goes on from a place that any node may have reached.
     *
     * @param resolvesShelved whether a shelved key may be firing, though this node has not fired it
     * @param justSentFrom a new sink has only just sent the raises from this time on, as changes
     */
    Refresh(
            RefreshPlace from,
            AlertTerms terms,
            Firing firing,
            RecentChanges recent,
            boolean resolvesShelved,
            long justSentFrom) {
        this.from = from;
        this.terms = terms;
        this.firing = firing;
        this.recent = recent;
        this.resolvesShelved = resolvesShelved;
        this.justSentFrom = justSentFrom;
    }

    RefreshPlace from() {
        return from;
    }

    HeldKeys held() {
        return recent.held;
    }

    /** Call it on the sinks' queue. */
    void noteChange(Bytes key) {
        changed.add(key);
        if (spared != null) {
            spared.add(sealOf(key));
        }
    }

    /** Call it before the raised keys are asked for. Any that another sink had just fired is then among those, and is spared. */
    void resolve(Strays found) {
        strays = found;
    }

    /** For reading Alertmanager's list once all has been given. Null if it had no alarm, or could resolve nothing. */
    @Nullable
    Strays newStrays(Shelves shelves, long now, PostRoom memory) {
        return raised == null || heldAtEnd == null
                ? null
                : new Strays(terms.seal(), () -> sealsDue(shelves, now), memory.fit(Integer.MAX_VALUE));
    }

    /** Of the alerts that it knows to be due, once all has been given. Call it off the loop. */
    LongStream sealsDue(Shelves shelves, long now) {
        return LongStream.concat(
                raised == null ? LongStream.empty() : sealsOf(keysOf(raised), shelves, now),
                heldAtEnd == null ? LongStream.empty() : LongStream.of(heldAtEnd));
    }

    /** Once all has been given, whether nothing is raised, and nothing was sent meanwhile. */
    boolean foundNothing() {
        return (raised == null || raised.keys().rowCount() == 0) && changed.isEmpty() && !hasGivenAny;
    }

    /** An alarm that has stopped, or is not yet the sink's, has nothing to send. */
    void onRead(ResultLine answer, long life, long time) {
        readAt = time;
        if (answer instanceof ResultLine.Raised keys
                && keys.query().startsAt() == life
                && !keys.query().isDropped()) {
            raised = keys;
            names = new AlertNames(keys.query(), terms.labels());
        }
    }

    /** Whether it has read all, and the changes that led to that have been sent, so that it overtakes none. */
    boolean mayFollow(SinkPosition sent, long now) {
        if (readAt > now || (!recent.isOver() && now - readAt < PATIENCE_FOR_RECENT_MS)) {
            return false;
        }
        close();
        return sent.logTime() >= readAt
                || (raised != null && sent.after() > raised.asOf())
                || now - from.begunAt() > PATIENCE_MS;
    }

    /** Stops reading. */
    void close() {
        recent.close();
    }

    /** Call it while the sinks' queue has no cut and no piece of this sink. */
    long heldBytes() {
        return (raised == null ? 0 : raised.keys().rows().length())
                + changed.heldBytes()
                + (strays == null ? 0 : strays.heldBytes())
                + (roll == null ? 0 : roll.heldBytes() + recent.heldBytes())
                + (spared == null ? 0 : (long) BYTES_PER_SEAL * spared.size());
    }

    /** Call it on the sinks' queue. Empty once all has been given. */
    Optional<Piece> nextPiece(Shelves shelves, long time, long now, PostRoom memory) {
        ResultLine.Raised read = raised;
        if (read == null) {
            return Optional.empty();
        }
        Firing.Alerts alerts = firing.of(read.query(), terms);
        Roll keys = roll != null ? roll : new Roll(read, recent.rows(), mayBeFiring(alerts, shelves), from.nextHash());
        roll = keys;
        long mostBytes = Math.max(PIECE_BYTES, now - from.begunAt() < EVERY_MS ? 0 : memory.fit(OVERDUE_PIECE_BYTES));
        AlertsBody body = new AlertsBody(time, terms);
        body.beginRows(read.query(), read.keys().gap());
        Predicate<Map<String, String>> mayResolve = labels -> !recent.held.holdsAll()
                && !spared(read, shelves, now).contains(terms.seal().on(labels));
        // These go first, since they end with the attempt.
        while (strays != null && !strays.isEmpty() && body.length() < mostBytes) {
            Optional.of(strays.next()).filter(mayResolve).ifPresent(body::addResolved);
        }
        while (!keys.isSpent() && body.length() < mostBytes) {
            keys.next().forEach(entry -> add(entry, shelves.until(entry.key()), mayResolve, alerts, body));
        }
        if (!recent.held.holdsAll()) {
            firing.foreignTo(read.query(), terms)
                    .ifPresent(left -> left.keys()
                            .takeWhile(key -> body.length() < mostBytes)
                            .forEach(key -> {
                                Optional.of(left.labelsOf(key))
                                        .filter(mayResolve)
                                        .ifPresent(body::addResolved);
                                left.onSending(key, false);
                            }));
        }
        if (body.isEmpty()) {
            heldAtEnd = recent.held.holdsAll()
                    ? null
                    : sealsOf(recent.held.stream(), shelves, now).toArray();
            return Optional.empty();
        }
        hasGivenAny = true;
        return Optional.of(new Piece(body.finish(), new RefreshPlace(from.begunAt(), keys.nextHash())));
    }

    private LongSet spared(ResultLine.Raised read, Shelves shelves, long now) {
        if (spared == null) {
            spared = LongOpenHashSet.toSet(LongStream.concat(
                    sealsOf(Stream.concat(keysOf(read), recent.held.stream()), shelves, now),
                    changed.stream().mapToLong(this::sealOf)));
        }
        return spared;
    }

    private static Stream<Bytes> keysOf(ResultLine.Raised read) {
        Rows rows = new Rows(read.query().columnNames().size(), read.keys().rows(), 0);
        int keyCount = AlarmRow.keyCountOf(read.query());
        return Stream.generate(() -> Optional.ofNullable(rows.next()))
                .takeWhile(Optional::isPresent)
                .map(row -> AlarmRow.of(row.orElseThrow(), keyCount).key());
    }

    /** Of those that are not shelved. */
    private LongStream sealsOf(Stream<Bytes> keys, Shelves shelves, long now) {
        return keys.filter(key -> shelves.until(key) <= now).mapToLong(this::sealOf);
    }

    private long sealOf(Bytes key) {
        return terms.seal().on(labelsOf(key));
    }

    private Map<String, String> labelsOf(Bytes key) {
        return Objects.requireNonNull(names).readLabels(new ByteReader(key));
    }

    private Stream<Bytes> mayBeFiring(Firing.Alerts alerts, Shelves shelves) {
        return Stream.of(
                        alerts.keys(),
                        recent.cleared.stream(),
                        resolvesShelved ? shelves.untilByKey().keySet().stream() : Stream.<Bytes>empty())
                .flatMap(keys -> keys);
    }

    private void add(
            Roll.Entry entry,
            long shelvedUntil,
            Predicate<Map<String, String>> mayResolve,
            Firing.Alerts alerts,
            AlertsBody body) {
        Bytes key = entry.key();
        Bytes row = entry.raised();
        Bytes heldRaise = entry.heldRaise();
        int keyCount = AlarmRow.keyCountOf(alerts.alarm);
        if (shelvedUntil > from.begunAt()) {
            if (resolvesShelved || alerts.contains(key)) {
                if (row == null) {
                    body.addResolved(key);
                } else {
                    body.addShelved(row, shelvedUntil);
                }
                alerts.onSending(key, false);
            }
            return;
        } else if (changed.contains(key)) {
            return;
        }
        if (row != null) {
            if (!wasJustSent(AlarmRow.of(row, keyCount))) {
                body.addRow(row);
            }
            alerts.onSending(key, true);
        } else if (heldRaise != null && AlarmRow.of(heldRaise, keyCount).at() >= shelvedUntil) {
            body.addHeld(heldRaise, entry.clear());
            alerts.onSending(key, true);
        } else if (mayResolve.test(labelsOf(key))) {
            Optional.ofNullable(entry.clear()).ifPresentOrElse(body::addRow, () -> body.addResolved(key));
            alerts.onSending(key, false);
        }
    }

    private boolean wasJustSent(AlarmRow raise) {
        return raise.at() >= justSentFrom && raise.at() <= readAt;
    }
}

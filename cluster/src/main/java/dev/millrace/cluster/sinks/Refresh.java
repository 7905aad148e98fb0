package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.cluster.view.SinkNotes.RefreshPlace;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes Alertmanager show exactly the keys that are raised and not shelved, a piece at a time between the changes. It fires all of those,
 * since Alertmanager forgets what it does not hear again, and resolves any other key that may be firing. Only some receivers
 * give the list that shows the {@link Strays}.
 */
final class Refresh {
    static final long EVERY_MS = 30_000;

    /** A raise may have to wait for one piece. */
    private static final int PIECE_BYTES = 64 << 10;
    /** For a receiver that takes long over each post, once the next refresh is due. No longer than a post of changes, which it must take anyway. */
    private static final int OVERDUE_PIECE_BYTES = ParcelCutter.GATHERED_BYTES;
    /** A sink that is further behind refreshes all the same, or its alerts would lapse. */
    private static final long PATIENCE_MS = 60_000;

    private static final long PATIENCE_FOR_CLEARS_MS = 10_000;

    /** Once it has been received, the refresh is at that place. */
    record Piece(Bytes body, RefreshPlace to) {}

    private final RefreshPlace from;
    private final Seal seal;
    private final Firing firing;
    private final @Nullable PastClears clears;
    private final boolean resolvesShelved;
    private final long justSentFrom;
    /** The keys whose changes have been cut since it began. What it has read of them may be older. */
    private final KeySet changed = new KeySet();

    private ResultLine.@Nullable Raised raised;
    private @Nullable AlertNames names;
    private @Nullable Roll roll;
    private @Nullable Strays strays;
    private long readAt = Long.MAX_VALUE;

    /**
     * Goes on from a place that any node may have reached.
     *
     * @param clears null unless some post is in doubt
     * @param resolvesShelved whether a shelved key may be firing, though this node has not fired it
     * @param justSentFrom a new sink has only just sent the raises from this time on, as changes
     */
    Refresh(
            RefreshPlace from,
            Seal seal,
            Firing firing,
            @Nullable PastClears clears,
            boolean resolvesShelved,
            long justSentFrom) {
        this.from = from;
        this.seal = seal;
        this.firing = firing;
        this.clears = clears;
        this.resolvesShelved = resolvesShelved;
        this.justSentFrom = justSentFrom;
    }

    RefreshPlace from() {
        return from;
    }

    /** Call it on the sinks' queue. */
    void noteChange(Bytes key) {
        changed.add(key);
        if (strays != null && roll != null) {
            strays.spare(sealOf(key));
        }
    }

    /** Call it before the raised keys are asked for. Any that another sink had just fired is then among those, and is spared. */
    void resolve(Strays found) {
        strays = found;
    }

    /** For reading Alertmanager's list once all has been given. Null if it had no alarm. */
    @Nullable
    Strays newStrays(Shelves shelves, long now, PostRoom memory) {
        ResultLine.Raised read = raised;
        return read == null
                ? null
                : new Strays(seal, () -> sealsDue(read, shelves, now), memory.fit(Integer.MAX_VALUE));
    }

    /** An alarm that has stopped, or is not yet the sink's, has nothing to send. */
    void onRead(ResultLine answer, long life, long time) {
        readAt = time;
        if (answer instanceof ResultLine.Raised keys
                && keys.query().startsAt() == life
                && !keys.query().isDropped()) {
            raised = keys;
            names = new AlertNames(keys.query());
        }
    }

    /** Whether it has read all, and the changes that led to that have been sent, so that it overtakes none. */
    boolean mayFollow(SinkPosition sent, long now) {
        if (readAt > now || (clears != null && !clears.isOver() && now - readAt < PATIENCE_FOR_CLEARS_MS)) {
            return false;
        }
        close();
        return sent.logTime() >= readAt
                || (raised != null && sent.after() > raised.asOf())
                || now - from.begunAt() > PATIENCE_MS;
    }

    /** Stops reading. */
    void close() {
        if (clears != null) {
            clears.close();
        }
    }

    /** Call it while the sinks' queue has no cut and no piece of this sink. */
    long heldBytes() {
        return (raised == null ? 0 : raised.keys().rows().length())
                + changed.heldBytes()
                + (strays == null ? 0 : strays.heldBytes())
                + (roll == null ? 0 : roll.heldBytes() + (clears == null ? 0 : clears.keys.heldBytes()));
    }

    /** Call it on the sinks' queue. Empty once all has been given. */
    Optional<Piece> nextPiece(Shelves shelves, long time, long now, PostRoom memory) {
        ResultLine.Raised read = raised;
        if (read == null) {
            return Optional.empty();
        }
        Firing.Alerts alerts = firing.of(read.query());
        if (strays != null && roll == null) {
            LongStream.concat(sealsDue(read, shelves, now), changed.stream().mapToLong(this::sealOf))
                    .forEach(strays::spare);
        }
        Roll keys = roll != null ? roll : new Roll(read, mayBeFiring(alerts, shelves), from.nextHash());
        roll = keys;
        long mostBytes = Math.max(PIECE_BYTES, now - from.begunAt() < EVERY_MS ? 0 : memory.fit(OVERDUE_PIECE_BYTES));
        AlertsBody body = new AlertsBody(time, seal);
        body.beginRows(read.query(), read.keys().gap());
        // These go first, since they end with the attempt.
        while (strays != null && !strays.isEmpty() && body.length() < mostBytes) {
            body.addResolved(strays.next());
        }
        while (!keys.isSpent() && body.length() < mostBytes) {
            keys.next().forEach(entry -> add(entry, shelves.until(entry.key()), alerts, body));
        }
        firing.foreignTo(read.query()).ifPresent(left -> {
            body.beginRows(left.alarm, false);
            left.keys().takeWhile(key -> body.length() < mostBytes).forEach(key -> {
                body.addResolved(key);
                left.onSending(key, false);
            });
        });
        return body.isEmpty()
                ? Optional.empty()
                : Optional.of(new Piece(body.finish(), new RefreshPlace(from.begunAt(), keys.nextHash())));
    }

    private LongStream sealsDue(ResultLine.Raised read, Shelves shelves, long now) {
        Rows rows = new Rows(read.query().columnNames().size(), read.keys().rows(), 0);
        int keyCount = AlarmRow.keyCountOf(read.query());
        LongStream.Builder seals = LongStream.builder();
        for (Bytes row = rows.next(); row != null; row = rows.next()) {
            Bytes key = AlarmRow.of(row, keyCount).key();
            if (shelves.until(key) <= now) {
                seals.add(sealOf(key));
            }
        }
        return seals.build();
    }

    private long sealOf(Bytes key) {
        return seal.on(Objects.requireNonNull(names).readLabels(new ByteReader(key)));
    }

    private Stream<Bytes> mayBeFiring(Firing.Alerts alerts, Shelves shelves) {
        return Stream.of(
                        alerts.keys(),
                        clears == null ? Stream.<Bytes>empty() : clears.keys.stream(),
                        resolvesShelved ? shelves.untilByKey().keySet().stream() : Stream.<Bytes>empty())
                .flatMap(keys -> keys);
    }

    private void add(Roll.Entry entry, long shelvedUntil, Firing.Alerts alerts, AlertsBody body) {
        Bytes key = entry.key();
        Bytes row = entry.row();
        boolean isShelved = shelvedUntil > from.begunAt();
        if (isShelved ? !resolvesShelved && !alerts.contains(key) : changed.contains(key)) {
            return;
        }
        if (row == null) {
            body.addResolved(key);
        } else if (isShelved) {
            body.addShelved(row, shelvedUntil);
        } else if (!wasJustSent(AlarmRow.of(row, AlarmRow.keyCountOf(alerts.alarm)))) {
            body.addRow(row);
        }
        alerts.onSending(key, row != null && !isShelved);
    }

    private boolean wasJustSent(AlarmRow raise) {
        return raise.at() >= justSentFrom && raise.at() <= readAt;
    }
}

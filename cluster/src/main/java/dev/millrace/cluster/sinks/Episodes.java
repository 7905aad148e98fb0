package dev.millrace.cluster.sinks;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each alert of a post the label of its <em>episode</em>, which lasts for as long as Alertmanager fires it without a break. Alertmanager
 * pages only for labels that its last notification lacked, so a later episode must have other labels than the one before.
 *
 * <p>Alertmanager's own list says which episodes are under way, whichever node, sink or release began them. All the rest of a sink knows an
 * alert by its other labels. Any thread may use this.
 */
final class Episodes {
    static final String LABEL = "millrace_episode";

    /** That of an alert which fires with no such label. */
    private static final long UNNAMED = Long.MIN_VALUE;

    /** A notice comes with no dates, and is given them here, so that both sides agree on when it ends. */
    private static final long NOTICE_FIRES_MS = AlertTerms.LEAST_LEASE_MS;

    private static final int BYTES_PER_EPISODE = 64;

    /** It surely fires before the first time. Until the second it may have to be resolved, or told from the next. */
    private record Episode(long name, long firesUntil, long keptUntil) {
        static Episode firing(long name, long endsAt) {
            return new Episode(name, endsAt - AlertsBody.CLOCKS_APART_MS, endsAt + AlertsBody.CLOCKS_APART_MS);
        }
    }

    /** By the hash of the other labels. */
    private final Long2ObjectOpenHashMap<Episode> latest = new Long2ObjectOpenHashMap<>(0);

    private final BooleanSupplier hasRoom;
    private volatile long heldBytes;

    /** Those that find no room are named by their starts, and only a list of {@link Strays} resolves them. */
    Episodes(BooleanSupplier hasRoom) {
        this.hasRoom = hasRoom;
    }

    /** For an alert of Alertmanager's list. What this node has posted meanwhile is newer. */
    synchronized void adopt(AlertReader.Alert listed) {
        long hash = Seal.ofAnyCluster(listed.labels());
        if (!latest.containsKey(hash)) {
            listed.time("endsAt").ifPresent(end -> remember(hash, Episode.firing(nameOf(listed), end)));
        }
    }

    /** @param namedFrom an episode that it does not know, and that starts earlier, gets no label */
    synchronized Bytes label(Bytes body, long namedFrom, long now) {
        ByteWriter out = new ByteWriter(body.length());
        int[] copied = {0};
        new AlertReader(() -> Integer.MAX_VALUE, alert -> {
                    long name = note(alert, namedFrom, now);
                    if (name != UNNAMED && !alert.labels().containsKey(LABEL)) {
                        int end = (int) alert.labelsEnd();
                        String label = fieldOf(LABEL, name) + "}";
                        String dates = alert.time("endsAt").isPresent()
                                ? ""
                                : fieldOf("startsAt", now - AlertsBody.CLOCKS_APART_MS)
                                        + fieldOf("endsAt", now + NOTICE_FIRES_MS);
                        out.putRaw(body.slice(copied[0], end - copied[0]))
                                .putRaw(Bytes.of((label + dates).getBytes(StandardCharsets.US_ASCII)));
                        copied[0] = end + 1;
                    }
                })
                .read(body.toArray());
        return out.putRaw(body.slice(copied[0], body.length() - copied[0])).view();
    }

    /** Forgets those that are long over. */
    synchronized void sweep(long now) {
        latest.values().removeIf(episode -> episode.keptUntil <= now);
        latest.trim();
        heldBytes = (long) BYTES_PER_EPISODE * latest.size();
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Gives the name of the episode that the alert fires or resolves. */
    private long note(AlertReader.Alert alert, long namedFrom, long now) {
        long hash = Seal.ofAnyCluster(alert.labels());
        Episode last = latest.get(hash);
        long endsAt = alert.time("endsAt").orElse(now + NOTICE_FIRES_MS);
        boolean isNamed = alert.labels().containsKey(LABEL);
        if (endsAt > now) {
            long name = isNamed
                    ? nameOf(alert)
                    : nameAfter(last, alert.time("startsAt").orElse(now), namedFrom, now);
            remember(hash, Episode.firing(name, endsAt));
            return name;
        } else if (last == null || (isNamed && nameOf(alert) != last.name)) {
            return UNNAMED;
        }
        // The same raise fires again when its shelf ends.
        long shelfEnd = alert.time(AlertsBody.SHELVED_UNTIL).orElse(0);
        remember(hash, new Episode(last.name, 0, Math.max(last.keptUntil, shelfEnd + AlertTerms.LEAST_LEASE_MS)));
        return last.name;
    }

    /** A new one is named by its start, so that a node with no list mostly finds the same name. */
    private static long nameAfter(@Nullable Episode last, long startsAt, long namedFrom, long now) {
        if (last == null) {
            return startsAt < namedFrom ? UNNAMED : startsAt;
        } else if (now < last.firesUntil) {
            return last.name;
        }
        return now < namedFrom ? UNNAMED : startsAt > last.name ? startsAt : Math.max(now, last.name + 1);
    }

    private void remember(long hash, Episode episode) {
        if (hasRoom.getAsBoolean() || latest.containsKey(hash)) {
            latest.put(hash, episode);
            heldBytes = (long) BYTES_PER_EPISODE * latest.size();
        }
    }

    private static String fieldOf(String name, long time) {
        return ",\"" + name + "\":\"" + Instant.ofEpochMilli(time) + "\"";
    }

    private static long nameOf(AlertReader.Alert alert) {
        try {
            String text = alert.labels().get(LABEL);
            return text == null ? UNNAMED : Instant.parse(text).toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException anothersLabel) {
            return UNNAMED;
        }
    }
}

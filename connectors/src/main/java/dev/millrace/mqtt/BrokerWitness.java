package dev.millrace.mqtt;

import dev.millrace.connector.Target;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells of the losses that no packet id shows, unless the broker rules them out. While messages wait in it, a broker may drop some before
 * it numbers them, or lose them in a crash. Mosquitto numbers each as it queues it, and says when it started. See
 * journal/bugs/g33-brokers-loss-that-no-id-shows.md.
 *
 * <p>A full queue drops the newest messages, and no more may come. So behind a backlog it has the broker number one more, whose id shows
 * {@link Delivery} any drop.
 */
final class BrokerWitness {
    static final String VERSION = "$SYS/broker/version";
    static final String UPTIME = "$SYS/broker/uptime";

    /** Where the doubt is kept. Its times are by the cluster's clock. */
    interface Ledger {
        Session session();

        /** The time of the last save. */
        long savedAt();

        /** Stores that messages may be lost which were published since then. With 0, the doubt is over. */
        void doubt(long since);

        /** Also ends the doubt. */
        void tellOfDoubt(String what);
    }

    /** The way to ask. */
    interface Line {
        /** Gives the QoS that is granted, or a code of refusal. */
        CompletableFuture<Integer> ask();

        void stopAsking();

        /** Has the broker send its version once, with a packet id. */
        void askForId();
    }

    /** A longer time between two saves counts as an absence. */
    private static final long STALL_MS = 2_000;

    /** Retained messages follow their grant at once, unless a full queue drops them. */
    private static final long ANSWER_MS = 1_000;

    private static final int MOST_ASKS = 2;

    /** Mosquitto renews its uptime every 11 s by default. */
    private static final long RENEWAL_MS = 30_000;

    /** Mosquitto's queue holds 1,000 by default, and held this many before 2.0. */
    private static final int LEAST_QUEUE = 100;

    /** It counts whole seconds. */
    private static final long ROUNDING_MS = 1_000;

    private static final Pattern SECONDS = Pattern.compile("(\\d{1,12}) seconds");

    private record Uptime(long ms, boolean isFresh) {}

    private final Ledger ledger;
    private final @Nullable Line line;

    // The connection's thread sets these.
    private volatile boolean isMosquitto;
    private volatile @Nullable Uptime uptime;
    private volatile boolean hasHadNearlyExpired;

    /** One that came before the last save, so that the time of that save is not too early for it. */
    private @Nullable Uptime earlierUptime;

    private @Nullable Uptime judgedUptime;
    private int freshUptimes;
    private boolean mayHaveRestarted = true;
    private boolean wasDrained;
    private boolean hasStalled;

    /** Whether messages may have waited through an absence or a stall, since it last asked for an id. */
    private boolean mayHaveWaited = true;

    private long countWhenDrained;
    private long lastSavedAt;
    private long toldAt;
    private int asks;
    private long grantedAt;

    /** Null unless it is asking. */
    private @Nullable CompletableFuture<Integer> grant;

    /** @param line null if the broker may not be asked */
    BrokerWitness(Ledger ledger, @Nullable Line line) {
        this.ledger = ledger;
        this.line = line;
        countWhenDrained = ledger.session().bookmark().count();
    }

    /** Whether the connector's own filters leave the broker's topics to the witness. */
    static boolean isApartFrom(List<String> topics) {
        return topics.stream().map(TopicFilter::of).noneMatch(own -> own.matches(VERSION) || own.matches(UPTIME));
    }

    static boolean isAnswer(Message message) {
        return message.topic().equals(VERSION) || message.topic().equals(UPTIME);
    }

    static boolean namesMosquitto(Message message) {
        return message.topic().equals(VERSION) && textOf(message).startsWith("mosquitto version ");
    }

    /** From the connection's thread. */
    void onAnswer(Message message) {
        Matcher seconds = SECONDS.matcher(textOf(message));
        if (namesMosquitto(message)) {
            isMosquitto = true;
        } else if (message.topic().equals(UPTIME) && seconds.matches()) {
            uptime = new Uptime(1000 * Long.parseLong(seconds.group(1)), !message.isRetained());
        }
    }

    /** From the connection's thread. Those that waited beside such a message may have expired. */
    void onNearlyExpired() {
        hasHadNearlyExpired = true;
    }

    /** Call it before the first batch, and after each. */
    void advance(boolean isDrained) {
        noteWaits(isDrained);
        if (ledger.session().doubtedSince() > 0) {
            judge();
        }
        if (ledger.session().doubtedSince() == 0) {
            mayHaveRestarted = false;
            if (grant != null && line != null) {
                line.stopAsking();
                grant = null;
            }
        }
        if (isDrained && line != null) {
            askForIdIfDue(line);
        }
        wasDrained = isDrained;
        lastSavedAt = ledger.savedAt();
    }

    /** Only a queue that is drained is sure to have room for the answer. */
    private void askForIdIfDue(Line open) {
        long count = ledger.session().bookmark().count();
        if (count - countWhenDrained >= LEAST_QUEUE || (mayHaveWaited && isMosquitto)) {
            mayHaveWaited = false;
            open.askForId();
        }
        countWhenDrained = count;
    }

    private void noteWaits(boolean isDrained) {
        boolean hasJustStalled = lastSavedAt > 0 && ledger.savedAt() - lastSavedAt >= STALL_MS;
        Bookmark bookmark = ledger.session().bookmark();
        // A broker that has sent nothing through a stall has had nothing to hold back.
        boolean haveWaited =
                (hasStalled || hasJustStalled || hasHadNearlyExpired) && bookmark.receipt() != Bookmark.Receipt.SETTLED;
        hasStalled = !haveWaited && (hasJustStalled || (hasStalled && !isDrained));
        mayHaveWaited |= hasJustStalled || haveWaited;
        if (haveWaited) {
            hasHadNearlyExpired = false;
            if (!isMosquitto && ledger.session().doubtedSince() == 0) {
                ledger.doubt(Math.max(1, bookmark.completeAt()));
            }
        }
    }

    private void judge() {
        noteUptime();
        if (isMosquitto && !mayHaveRestarted) {
            ledger.doubt(0);
        } else if (!isMosquitto && !asksOn() && ledger.savedAt() - toldAt >= Target.REPORT_COVERS_MS) {
            ledger.tellOfDoubt("Messages may be lost. The connector has been away or behind, and this broker does not"
                    + " show whether it has dropped any meanwhile");
            toldAt = ledger.savedAt();
        } else if (isMosquitto && !asksOn()) {
            ledger.tellOfDoubt(
                    "The broker may have restarted. If it crashed, the messages that it had not saved are" + " lost");
        }
    }

    private void noteUptime() {
        Uptime next = earlierUptime;
        earlierUptime = uptime;
        if (next != null && !next.equals(judgedUptime)) {
            judgedUptime = next;
            mayHaveRestarted &=
                    ledger.savedAt() - next.ms + ROUNDING_MS > ledger.session().connectedAt();
            // One that has lain behind a backlog is too low, as a retained one is.
            freshUptimes += !next.isFresh ? 0 : wasDrained ? 2 : 1;
        }
    }

    /** Asks if that is due. Returns whether a better answer may still come. */
    private boolean asksOn() {
        if (line == null) {
            return false;
        } else if (grant != null && !grant.isDone()) {
            return true;
        } else if (grant != null) {
            grantedAt = grantedAt == 0 ? ledger.savedAt() : grantedAt;
            long waitedMs = ledger.savedAt() - grantedAt;
            if (isMosquitto && uptime != null) {
                return freshUptimes < 2 && waitedMs < RENEWAL_MS;
            } else if (waitedMs < ANSWER_MS && grant.join() <= 1) {
                return true;
            }
        }
        if (asks == MOST_ASKS) {
            return false;
        }
        asks++;
        grantedAt = 0;
        grant = line.ask();
        return true;
    }

    private static String textOf(Message message) {
        return new String(message.payload(), StandardCharsets.UTF_8);
    }
}

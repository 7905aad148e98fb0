package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.RunningTime;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each producer's highest numbers and their replies, so that a repeat is answered and not applied again. One that has been silent for a day
 * moves to {@link IdleProducers}, which frees its place, and comes back with its next request.
 */
public final class ProducerTable {
    private static final long IDLE_AFTER_MS = 25L * 3_600_000;

    private static final int SEQUENCE = 0;
    private static final int DIGEST = 1;
    private static final int ACCEPTED = 2;
    private static final int ACCEPTED_AT = 3;
    private static final int FIRST_OFFSET = 4;
    private static final int WATERMARK = 5;
    private static final int WIDTH = 6;
    private static final int ABSENT = -1;
    private static final int REPLY_BYTES = 400;

    /** In place of how many rows were accepted, for a load that had no room. */
    private static final int REFUSED = -1;

    /** The same once a second load had none. One digest cannot stand for both, so no content may have the number. */
    private static final int REFUSED_TWICE = -2;

    public sealed interface Lookup permits Lookup.New, Lookup.Repeat, Lookup.Refusal {
        record New() implements Lookup {}

        /** With the watermark that first judged the rows, the entry node can count the same ones as late. */
        record Repeat(Ack records, long watermark, @Nullable Outcome definitions) implements Lookup {}

        record Refusal(Outcome.Refused refused) implements Lookup {}
    }

    record SqlReply(long sequence, Outcome reply) {}

    /** The entries are {@code WIDTH} longs each. They form a ring, in order of sequence from wherever the lowest is. */
    public record Saved(
            String id, long lastRequestAt, long forgottenThrough, long[] entries, List<SqlReply> sqlReplies) {
        long bytes() {
            return bytesOf(entries, sqlReplies);
        }

        /** No higher number has been used. */
        long highest() {
            long highest = forgottenThrough;
            for (int at = 0; at < entries.length; at += WIDTH) {
                highest = Math.max(highest, entries[at + SEQUENCE]);
            }
            return highest;
        }

        /** Whether this number was applied with other content. */
        private boolean isReused(long sequence, long digest) {
            for (int at = 0; at < entries.length; at += WIDTH) {
                if (entries[at + SEQUENCE] == sequence) {
                    return entries[at + ACCEPTED] > REFUSED && entries[at + DIGEST] != digest;
                }
            }
            return false;
        }
    }

    private static final class Producer {
        final String id;
        long lastRequestAt;
        long forgottenThrough = -1;

        long[] entries = new long[0];
        List<SqlReply> sqlReplies = List.of();

        /** A snapshot holds {@code entries}, so the next change must copy it. */
        boolean shared;

        /** Where the entry with the lowest sequence starts. */
        int first;

        Producer(String id) {
            this.id = id;
        }

        /** Where the entry of this sequence starts, or {@code ABSENT}. Numbers mostly rise, so it looks from the highest. */
        int find(long sequence) {
            int at = first;
            for (int left = entries.length; left > 0; left -= WIDTH) {
                at = before(at);
                if (entries[at + SEQUENCE] <= sequence) {
                    return entries[at + SEQUENCE] == sequence ? at : ABSENT;
                }
            }
            return ABSENT;
        }

        boolean mayHaveSkipped(long sequence) {
            return find(sequence) == ABSENT
                    && (sequence <= forgottenThrough || (entries.length > 0 && sequence < highest()));
        }

        /** Only if it has entries. */
        long highest() {
            return entries[before(first) + SEQUENCE];
        }

        /** @param left how much of the entries is at or before this one */
        private boolean followsHole(int at, int left) {
            long previous = left > WIDTH ? entries[before(at) + SEQUENCE] : forgottenThrough;
            return previous + 1 != entries[at + SEQUENCE];
        }

        private int before(int at) {
            return (at == 0 ? entries.length : at) - WIDTH;
        }

        /** Copies the entries, with the lowest first. */
        void straighten(int newLength) {
            long[] straight = Arrays.copyOfRange(entries, first, first + newLength);
            System.arraycopy(entries, 0, straight, entries.length - first, first);
            entries = straight;
            first = 0;
            shared = false;
        }

        void overwrite(int at, long[] entry) {
            if (shared) {
                entries = entries.clone();
                shared = false;
            }
            System.arraycopy(entry, 0, entries, at, WIDTH);
        }

        long bytes() {
            return bytesOf(entries, sqlReplies);
        }

        Saved saved(String id) {
            shared = true;
            return new Saved(id, lastRequestAt, forgottenThrough, entries, sqlReplies);
        }
    }

    static final Lookup NEW = new Lookup.New();

    /** In the order of their last requests in the log. Only {@link #use} changes that, so the leader may read at any time. */
    private final Map<String, Producer> producers = new LinkedHashMap<>();

    /** The same, by the hashes of their ids. */
    private final Long2ObjectMap<Producer> byHash = new Long2ObjectOpenHashMap<>();

    private final Map<String, Integer> countsByUser = new HashMap<>();

    private final IdleProducers idle = new IdleProducers();
    private final LongReplies longReplies = new LongReplies();
    private long bytes;
    private boolean hasTrimmed;

    /** For its numbers and their short replies. */
    public long bytes() {
        return bytes;
    }

    /** The producers that have been idle longest lose their numbers, which stay used: a repeat is then refused, and never applied. */
    public void trimTo(long limitBytes) {
        for (Iterator<Producer> idlest = producers.values().iterator(); bytes > limitBytes; ) {
            Producer producer = idlest.next();
            if (producer.entries.length > 0) {
                release(producer);
                producer.forgottenThrough = Math.max(producer.forgottenThrough, producer.highest());
                hasTrimmed = true;
                producer.first = 0;
                producer.entries = new long[0];
                producer.sqlReplies = List.of();
            }
        }
    }

    public boolean hasTrimmed() {
        return hasTrimmed;
    }

    /** Whether the request, or the one that it follows, has a number that would be judged otherwise had its producer been trimmed or spared. */
    public boolean dependsOnTrim(ProducerNumber number) {
        Producer producer = producers.get(number.producerId());
        return producer != null
                && number.goesByNumber()
                && (producer.mayHaveSkipped(number.sequence())
                        || number.after().stream().anyMatch(producer::mayHaveSkipped));
    }

    public LongReplies longReplies() {
        return longReplies;
    }

    Lookup lookUp(ProducerNumber number, long digest, long time) {
        return lookUp(number, digest, time, 0);
    }

    /** A new producer is let in up to {@code extraRoom} past the limits. */
    public Lookup lookUp(ProducerNumber number, long digest, long time, int extraRoom) {
        Producer producer = producers.get(number.producerId());
        if (producer == null) {
            producer = recall(number, digest);
        }
        if (producer == null) {
            return roomFor(number, extraRoom);
        }
        use(producer, time);
        long[] entries = producer.entries;
        int at = producer.find(number.sequence());
        if (at == ABSENT) {
            return number.sequence() > producer.forgottenThrough ? NEW : tooOld(number);
        }
        if (entries[at + ACCEPTED] <= REFUSED) {
            return (entries[at + ACCEPTED] == REFUSED && entries[at + DIGEST] != digest)
                    ? NEW
                    : refusal(
                            ErrorCode.LIMIT_EXCEEDED,
                            number,
                            "was refused for want of room for tables; send these rows under a new number");
        }
        if (entries[at + DIGEST] != digest) {
            return refusal(ErrorCode.SEQUENCE_REUSED, number, "was already used with other content");
        }
        Ack ack = new Ack((int) entries[at + ACCEPTED], entries[at + ACCEPTED_AT], entries[at + FIRST_OFFSET], true);
        Outcome definitions = producer.sqlReplies.stream()
                .filter(sql -> sql.sequence() == number.sequence())
                .map(sql -> longReplies.open(sql.reply()))
                .findAny()
                .orElse(null);
        return new Lookup.Repeat(ack, entries[at + WATERMARK], definitions);
    }

    /** Whether that request is in the log, or is too old ever to enter it. */
    public boolean isPast(String producerId, long sequence) {
        Producer producer = producers.get(producerId);
        if (producer == null) {
            return false;
        }
        int at = producer.find(sequence);
        return sequence <= producer.forgottenThrough || (at != ABSENT && producer.entries[at + ACCEPTED] > REFUSED);
    }

    /** When the producer's highest request was accepted, or 0. */
    public long highestAt(long idHash) {
        Producer producer = byHash.get(idHash);
        return producer == null || producer.entries.length == 0
                ? 0
                : producer.entries[producer.before(producer.first) + ACCEPTED_AT];
    }

    /**
     * When the last remembered request was accepted that came over {@code gapMs} after a higher one, or after the one before it. It is 0 if none
     * did. A gap does not count unless the next is under half as long, since the producer may only have slowed down.
     */
    public long heldUpAt(long idHash, long gapMs) {
        Producer producer = byHash.get(idHash);
        long heldUpAt = 0;
        if (producer != null) {
            long nextAt = 0;
            long nextGapMs = Long.MAX_VALUE;
            int at = producer.first;
            for (int left = producer.entries.length; left > 0; left -= WIDTH) {
                at = producer.before(at);
                long acceptedAt = producer.entries[at + ACCEPTED_AT];
                long ownGapMs = acceptedAt > 0 && nextAt > 0 ? nextAt - acceptedAt : Long.MAX_VALUE;
                if (ownGapMs < -gapMs || (ownGapMs > gapMs && ownGapMs != Long.MAX_VALUE && nextGapMs < ownGapMs / 2)) {
                    heldUpAt = Math.max(heldUpAt, Math.max(nextAt, acceptedAt));
                }
                nextAt = acceptedAt;
                nextGapMs = ownGapMs;
            }
        }
        return heldUpAt;
    }

    /** Whether the producer's highest request is known to follow no hole. A hole does not count if a higher number was accepted before {@code holesFrom}. */
    public boolean isUnbroken(long idHash, long holesFrom) {
        Producer producer = byHash.get(idHash);
        if (producer == null || producer.entries.length == 0) {
            return false;
        }
        long[] entries = producer.entries;
        int at = producer.first;
        for (int left = entries.length; left > 0; left -= WIDTH) {
            at = producer.before(at);
            long acceptedAt = entries[at + ACCEPTED_AT];
            if (acceptedAt > 0 && acceptedAt < holesFrom) {
                return true;
            }
            if (producer.followsHole(at, left)) {
                return false;
            }
        }
        return true;
    }

    /** {@link Long#MAX_VALUE} if the request is not in the log, and 0 if it is too old ever to enter it. */
    public long acceptedAt(ProducerNumber number) {
        Producer producer = byHash.get(ProducerNumber.hashOf(number.producerId()));
        int at = producer == null ? ABSENT : producer.find(number.sequence());
        if (producer == null || at == ABSENT) {
            return producer != null && number.sequence() <= producer.forgottenThrough ? 0 : Long.MAX_VALUE;
        }
        return producer.entries[at + ACCEPTED_AT];
    }

    /** Null if no request of such a producer is remembered. */
    public @Nullable String idWithHash(long idHash) {
        Producer producer = byHash.get(idHash);
        return producer == null ? null : producer.id;
    }

    void rememberRecords(
            ProducerNumber number, long digest, int accepted, long time, long firstOffset, long watermark) {
        insert(producer(number, time), new long[] {number.sequence(), digest, accepted, time - 1, firstOffset, watermark
        });
    }

    /** So that no copy which was held up is taken after all. Other content may still have the number. */
    void rememberNoRoom(ProducerNumber number, long digest, long time) {
        Producer producer = producer(number, time);
        boolean isSecond = producer.find(number.sequence()) != ABSENT;
        insert(producer, new long[] {number.sequence(), digest, isSecond ? REFUSED_TWICE : REFUSED, 0, 0, 0});
    }

    /**
     * A refusal too: otherwise a copy that was held up on another node could succeed later, once the catalog allows.
     *
     * @param givenAt 0 before the third edition, as an older snapshot does not say when its replies were given
     */
    public void rememberDefinitions(ProducerNumber number, long digest, long time, Outcome reply, long givenAt) {
        Producer producer = producer(number, time);
        bytes += REPLY_BYTES;
        producer.sqlReplies = Stream.concat(
                        producer.sqlReplies.stream(),
                        Stream.of(new SqlReply(number.sequence(), longReplies.file(reply, givenAt))))
                .toList();
        insert(producer, new long[] {number.sequence(), digest, 0, 0, 0, 0});
    }

    /** Frees the places of those that have been silent for a day. */
    public void retireIdle(long time, RunningTime running) {
        removeIdle(time, running, idle::add);
    }

    /** The rule before level 9, under which a later repeat counts again. */
    public void forgetIdle(long time, RunningTime running) {
        removeIdle(time, running, forgotten -> {});
    }

    public List<Saved> snapshot() {
        List<Saved> saved = idle.snapshot();
        producers.forEach((id, producer) -> saved.add(producer.saved(id)));
        return saved;
    }

    public void restore(List<Saved> all, List<LongReplies.Saved> replies) {
        longReplies.restore(replies);
        producers.clear();
        byHash.clear();
        countsByUser.clear();
        bytes = 0;
        idle.restore(all).forEach(this::admit);
        hasTrimmed = all.stream().anyMatch(saved -> saved.entries().length == 0 && saved.forgottenThrough() >= 0);
    }

    private void removeIdle(long time, RunningTime running, Consumer<Saved> onRemoved) {
        Iterator<Map.Entry<String, Producer>> oldestFirst = producers.entrySet().iterator();
        while (oldestFirst.hasNext()) {
            Map.Entry<String, Producer> oldest = oldestFirst.next();
            Producer producer = oldest.getValue();
            if (running.between(producer.lastRequestAt, time) <= IDLE_AFTER_MS) {
                return;
            }
            count(oldest.getKey(), -1);
            byHash.remove(ProducerNumber.hashOf(oldest.getKey()));
            release(producer);
            producer.sqlReplies = producer.sqlReplies.stream()
                    .map(sql -> new SqlReply(sql.sequence(), LongReplies.afterRelease(sql.reply())))
                    .toList();
            onRemoved.accept(producer.saved(oldest.getKey()));
            oldestFirst.remove();
        }
    }

    /**
     * Takes back an idle producer, even past the limits, since its request may be a repeat. If that has other content under a known number,
     * the id has begun to count again, as a weekly job's may, and is a new producer's.
     */
    private @Nullable Producer recall(ProducerNumber number, long digest) {
        Saved saved = idle.remove(number.producerId());
        return saved == null || saved.isReused(number.sequence(), digest) ? null : admit(saved);
    }

    private Producer admit(Saved saved) {
        Producer producer = newProducer(saved.id());
        producer.lastRequestAt = saved.lastRequestAt();
        producer.forgottenThrough = saved.forgottenThrough();
        producer.entries = saved.entries();
        producer.first = placeOfLowest(saved.entries());
        producer.shared = true;
        producer.sqlReplies = saved.sqlReplies().stream()
                .map(sql -> new SqlReply(sql.sequence(), longReplies.file(sql.reply(), 0)))
                .toList();
        producers.put(saved.id(), producer);
        bytes += producer.bytes();
        return producer;
    }

    private static long bytesOf(long[] entries, List<SqlReply> sqlReplies) {
        return (long) Long.BYTES * entries.length + (long) REPLY_BYTES * sqlReplies.size();
    }

    /** A user has a limit of its own, so that it cannot leave the others no room. */
    private Lookup roomFor(ProducerNumber number, int extraRoom) {
        int most = Limits.PRODUCERS + extraRoom;
        int mostOfUser = Limits.PRODUCERS_PER_USER + extraRoom;
        String user = ProducerNumber.userOf(number.producerId());
        boolean userIsFull = !user.isEmpty() && countsByUser.getOrDefault(user, 0) >= mostOfUser;
        if (!userIsFull && producers.size() < most) {
            return NEW;
        }
        String limit = userIsFull ? mostOfUser + " producers for one user" : most + " producers";
        return refusal(
                ErrorCode.LIMIT_EXCEEDED,
                number,
                "is past the limit of " + limit + " in 25 hours; a request with no Producer-Id needs no room");
    }

    private void count(String producerId, int step) {
        countsByUser.merge(
                ProducerNumber.userOf(producerId), step, (held, more) -> held + more == 0 ? null : held + more);
    }

    private Producer producer(ProducerNumber number, long time) {
        Producer producer = producers.computeIfAbsent(number.producerId(), this::newProducer);
        use(producer, time);
        return producer;
    }

    private void use(Producer producer, long time) {
        producer.lastRequestAt = time;
        producers.remove(producer.id);
        producers.put(producer.id, producer);
    }

    private Producer newProducer(String id) {
        Producer producer = new Producer(id);
        count(id, 1);
        byHash.put(ProducerNumber.hashOf(id), producer);
        return producer;
    }

    private void release(Producer producer) {
        bytes -= producer.bytes();
        producer.sqlReplies.forEach(sql -> longReplies.release(sql.reply()));
    }

    private void insert(Producer producer, long[] entry) {
        bytes -= producer.bytes();
        place(producer, entry);
        bytes += producer.bytes();
    }

    private void place(Producer producer, long[] entry) {
        int same = producer.find(entry[SEQUENCE]);
        int length = producer.entries.length;
        if (same != ABSENT && producer.entries[same + ACCEPTED] == REFUSED) {
            producer.overwrite(same, entry);
            return;
        }
        if (length < Limits.REMEMBERED_SEQUENCES * WIDTH) {
            int at = placeOf(entry[SEQUENCE], producer.entries);
            producer.straighten(length + WIDTH);
            System.arraycopy(producer.entries, at, producer.entries, at + WIDTH, length - at);
            producer.overwrite(at, entry);
            return;
        }
        producer.forgottenThrough = Math.max(
                producer.forgottenThrough, Math.min(entry[SEQUENCE], producer.entries[producer.first + SEQUENCE]));
        if (!producer.sqlReplies.isEmpty()) {
            producer.sqlReplies.stream()
                    .filter(sql -> sql.sequence() <= producer.forgottenThrough)
                    .forEach(sql -> longReplies.release(sql.reply()));
            producer.sqlReplies = producer.sqlReplies.stream()
                    .filter(sql -> sql.sequence() > producer.forgottenThrough)
                    .toList();
        }
        if (entry[SEQUENCE] > producer.highest()) {
            producer.overwrite(producer.first, entry);
            producer.first = (producer.first + WIDTH) % length;
        } else if (entry[SEQUENCE] > producer.forgottenThrough) {
            producer.straighten(length);
            int at = placeOf(entry[SEQUENCE], producer.entries) - WIDTH;
            System.arraycopy(producer.entries, WIDTH, producer.entries, 0, at);
            producer.overwrite(at, entry);
        }
    }

    private static int placeOfLowest(long[] ring) {
        for (int at = WIDTH; at < ring.length; at += WIDTH) {
            if (ring[at + SEQUENCE] < ring[at - WIDTH + SEQUENCE]) {
                return at;
            }
        }
        return 0;
    }

    /** Where the first entry with this sequence or a higher one starts, among entries that have the lowest first. */
    private static int placeOf(long sequence, long[] entries) {
        int at = entries.length;
        while (at > 0 && entries[at - WIDTH + SEQUENCE] >= sequence) {
            at -= WIDTH;
        }
        return at;
    }

    static Lookup tooOld(ProducerNumber number) {
        return refusal(
                ErrorCode.SEQUENCE_TOO_OLD,
                number,
                "is too old to check; only the " + Limits.REMEMBERED_SEQUENCES + " highest are remembered");
    }

    private static Lookup refusal(ErrorCode code, ProducerNumber number, String cause) {
        String message = "Producer-Seq " + number.sequence() + " of producer " + number.givenId() + " " + cause;
        return new Lookup.Refusal(new Outcome.Refused(code, message));
    }
}

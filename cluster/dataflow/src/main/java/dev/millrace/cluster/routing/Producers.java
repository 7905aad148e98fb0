package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Topology;
import dev.millrace.records.FadingSum;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.encoding.ConstantColumns;
import dev.millrace.records.encoding.KeyPrefixes;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tag of each producer that this node has lately seen, where its next request should go, and its requests here. These are only hints. */
final class Producers {
    /** A producer tries for a better home after one to two of these. */
    private static final long REVIEW_GAP_MS = 500;

    /** Requests that were on their way when a producer was sent elsewhere do not call it back. */
    private static final long MOVE_TAKES_MS = 250;

    private static final long SWEEP_GAP_MS = 30_000;
    private static final int ENTRY_BYTES = 384;

    /** It has at most this part of the requests' memory. Further producers are taken where they enter. */
    private static final int MEMORY_SHARE = 16;

    private static final int UNSEEN = -1;

    /** A producer is heavy once it has sent this much in about the last {@link #WEIGHED_OVER_MS}, and until it sends half of that. */
    private static final long HEAVY_BYTES = 200_000;

    private static final long WEIGHED_OVER_MS = 100;

    /** A key's producers that each send this much would, if they all turned heavy, fill their home's link before any could be moved. */
    private static final long SIZEABLE_BYTES = HEAVY_BYTES / 8;

    /** So a large cluster gives their key so many homes beforehand. It has reducers for the partials that this adds. */
    private static final int HOMES_OF_A_BUSY_KEY = 8;

    private final Environment environment;
    private final Homes homes;
    private final Occupancy occupancy;

    private final MemoryAccount.Share.Holding memory;
    private final long mostProducers;
    private final Map<String, Producer> byId = new ConcurrentHashMap<>();
    private long sweepAtMs = Long.MIN_VALUE;

    Producers(Environment environment, Homes homes, Occupancy occupancy) {
        this.homes = homes;
        this.occupancy = occupancy;
        this.environment = environment;
        MemoryAccount.Share share = environment.memory().share(MemoryUse.INGEST);
        memory = share.newHolding();
        mostProducers = share.limitBytes() / MEMORY_SHARE / ENTRY_BYTES;
    }

    @Nullable
    Producer of(@Nullable ProducerNumber number) {
        if (number == null) {
            return null;
        }
        long nowMs = nowMs();
        if (nowMs >= sweepAtMs) {
            sweepAtMs = nowMs + SWEEP_GAP_MS;
            byId.values().removeIf(producer -> nowMs - producer.seenAtMs > SWEEP_GAP_MS);
            memory.resize((long) byId.size() * ENTRY_BYTES);
        }
        Producer producer = byId.get(number.producerId());
        if (producer == null && byId.size() < mostProducers) {
            producer = new Producer(number.producerId());
            byId.put(number.producerId(), producer);
            memory.resize((long) byId.size() * ENTRY_BYTES);
        }
        if (producer != null) {
            producer.seenAtMs = nowMs;
        }
        return producer;
    }

    /** Safe from any thread. */
    @Nullable
    String nextNode(ProducerNumber number, boolean follows) {
        Producer producer = byId.get(number.producerId());
        if (producer == null) {
            return null;
        }
        if (producer.follows != follows) {
            producer.follows = follows;
        }
        return producer.elsewhere;
    }

    /** Safe from any thread. */
    @Nullable
    String takeSecondNode(ProducerNumber number) {
        Producer producer = byId.get(number.producerId());
        String second = producer == null ? null : producer.untoldSecond;
        if (producer != null && second != null) {
            producer.untoldSecond = null;
        }
        return second;
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }

    final class Producer {
        /** Its client goes where a reply tells it to, so its requests need not be passed on for that. */
        private volatile boolean follows;

        private volatile @Nullable String elsewhere;
        private volatile @Nullable String untoldSecond;
        private @Nullable String second;
        private final Pipeline pipeline = new Pipeline(environment.clock(), environment.loop());
        private final FadingSum cpuMs = new FadingSum(Occupancy.MEMORY_MS);
        private final KeyPrefixes prefixes = new KeyPrefixes();
        private final int ownTag;

        /** Null unless a home is being sought for it. */
        private @Nullable List<Runnable> afterSearch;

        private int tag = Homes.NO_TAG;
        private boolean isHeavy;
        private boolean isSizeable;

        private long recentBytes;
        private long weighedAtMs = nowMs();
        private int lastTagRead = UNSEEN;
        private long seenAtMs;
        private long movedAtMs;
        private long stripedThrough = -1;
        private long reviewAtMs;

        private Producer(String id) {
            ownTag = Homes.tagOf((int) ProducerNumber.hashOf(id));
            postponeReview();
        }

        Pipeline pipeline() {
            return pipeline;
        }

        int tag() {
            return tag;
        }

        boolean sendsLittle() {
            return !isSizeable;
        }

        void noteStripe(long sequence) {
            stripedThrough = Math.max(stripedThrough, sequence);
        }

        /** Its client has chosen this node for the request, as one of several. */
        boolean isStriped(long sequence) {
            return sequence <= stripedThrough;
        }

        void noteThatItFollows() {
            follows = true;
        }

        boolean follows() {
            return follows;
        }

        /** Null while this node takes it. */
        @Nullable
        String elsewhere() {
            return elsewhere;
        }

        /** Takes the word of a node that has read its rows more lately. */
        void hearTag(int told) {
            if (told != Homes.NO_TAG) {
                tag = told;
            }
        }

        boolean isUnread() {
            return lastTagRead == UNSEEN;
        }

        /** Returns whether it has just turned heavy, and so has a tag of its own. It can then still move before a queue forms. */
        boolean weigh(int bodyBytes, double requestCpuMs) {
            long nowMs = nowMs();
            long gapMs = nowMs - weighedAtMs;
            cpuMs.add(requestCpuMs, nowMs);
            recentBytes = recentBytes * WEIGHED_OVER_MS / (WEIGHED_OVER_MS + gapMs) + bodyBytes;
            weighedAtMs = nowMs;
            boolean wasHeavy = isHeavy;
            isHeavy = recentBytes >= (wasHeavy ? HEAVY_BYTES / 2 : HEAVY_BYTES);
            isSizeable = recentBytes >= (isSizeable ? SIZEABLE_BYTES / 2 : SIZEABLE_BYTES);
            boolean hasTurned = isHeavy && !wasHeavy && tag != ownTag && !isUnread();
            tag = isHeavy ? ownTag : tag;
            if (hasTurned) {
                expectToTake(requestCpuMs / (double) Math.max(gapMs, WEIGHED_OVER_MS / 2));
            }
            return hasTurned;
        }

        /** Its mean would take a while to show that, and meanwhile any home would seem to have room for it. */
        private void expectToTake(double cores) {
            double moreCores = Math.max(0, cores - cpuMs.perMsAt(nowMs()));
            cpuMs.add(moreCores * Occupancy.MEMORY_MS, nowMs());
            occupancy.expect(moreCores);
        }

        /** Moves it to the home that the router finds, unless it is moving already. */
        void seekHome(Router router, Router.Motive motive) {
            if (isMoving()) {
                return;
            }
            List<Runnable> waiting = new ArrayList<>(0);
            afterSearch = waiting;
            router.findHome(new Router.Move(tag, cpuMs.perMsAt(nowMs()), motive), home -> {
                afterSearch = null;
                if (home != null) {
                    moveTo(home.address());
                }
                waiting.forEach(Runnable::run);
            });
        }

        boolean isMoving() {
            return afterSearch != null || isOnItsWayOut();
        }

        void afterSearch(Runnable task) {
            if (afterSearch == null) {
                task.run();
            } else {
                afterSearch.add(task);
            }
        }

        /** A tag that changes from request to request is none. A heavy producer has one of its own, so a hot key's producers spread. */
        void readTag(Bytes rows) {
            int constants = ConstantColumns.hashOf(rows);
            int read = Homes.tagOf(constants != 0 ? constants : prefixes.add(rows));
            tag = isHeavy ? ownTag : shareOf(isUnread() || read == lastTagRead ? read : Homes.NO_TAG);
            lastTagRead = read;
        }

        private int shareOf(int read) {
            int share = isSizeable && homes.sound().size() > Topology.FIRST_POOL ? ownTag % HOMES_OF_A_BUSY_KEY : 0;
            return share == 0 ? read : Homes.tagOf(HashCommon.murmurHash3(share << Short.SIZE | read));
        }

        /** It is the home that the producer would have if it were heavy. */
        void reviewSecond() {
            String chosen = homes.secondFor(ownTag);
            if (!Objects.equals(chosen, second)) {
                second = chosen;
                untoldSecond = chosen;
            }
        }

        void moveTo(@Nullable String address) {
            // Another home will name another.
            second = address == null ? second : null;
            if ((address == null) != (elsewhere == null)) {
                postponeReview();
            }
            movedAtMs = nowMs();
            elsewhere = address;
        }

        boolean isOnItsWayOut() {
            return elsewhere != null && nowMs() - movedAtMs < MOVE_TAKES_MS;
        }

        /** True about once a second. */
        boolean takeReview() {
            boolean due = nowMs() >= reviewAtMs;
            if (due) {
                postponeReview();
            }
            return due;
        }

        private void postponeReview() {
            reviewAtMs = nowMs() + REVIEW_GAP_MS + environment.random().nextLong(REVIEW_GAP_MS);
        }
    }
}

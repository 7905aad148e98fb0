package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import dev.millrace.records.Watermark;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows whom a stream must wait for after a stall.
 *
 * <ol>
 *   <li>A request is <em>on time</em> if its median stamp has reached the watermark that there would be with no hold.
 *   <li>A producer is <em>steady</em> if its requests on time have come at most a delay apart, for longer than a delay.
 *   <li>A stall makes each steady producer <em>awaited</em>, until it is on time again, falls silent or has been behind for too long.
 * </ol>
 *
 * <p>A request costs one update of a map. A tick looks only at the longest silent of the awaited.
 */
final class SteadyProducers {
    static final long SILENCE_MS = 15_000;

    private static final long LEAST_GAP_MS = 1_000;

    /** A stall is known up to this long after it has kept a request from coming. */
    private static final long NOTICED_WITHIN_MS = 1_500;

    /** For this long after a late request that no stall explains, a producer's late requests say nothing of a backlog. */
    private static final long STRAYS_FOR_MS = 60_000;

    /** In all streams. Further ones are not followed. */
    private static final int MOST = 200_000;

    /**
     * @param stamp the median of its last request that was on time
     * @param strayAt when it last sent a late request while it was not awaited
     */
    record Producer(long id, long onTimeSince, long onTimeAt, long stamp, long strayAt) {}

    /**
     * @param behindSince when its first late request came, or 0
     * @param isShared it is an address that has sent a late request after one on time, so it has several producers. Only their late
     *     requests count as hearing from it
     */
    record Awaited(Producer producer, long heardAt, long behindSince, boolean isShared) {}

    record Saved(int streamId, List<Producer> present, List<Awaited> awaited, long leastStamp) {}

    private static final class OfStream {
        final long gapMs;

        /** In both, the longest silent are first. */
        final Long2ObjectLinkedOpenHashMap<Producer> present = new Long2ObjectLinkedOpenHashMap<>();

        final Long2ObjectLinkedOpenHashMap<Awaited> awaited = new Long2ObjectLinkedOpenHashMap<>();

        /** No awaited producer has stopped before this. Until the watermark would pass it, nothing need wait. */
        long leastStamp = Long.MAX_VALUE;

        OfStream(Watermark rule) {
            gapMs = Math.max(LEAST_GAP_MS, rule.delayMs());
        }

        boolean isSteady(Producer producer) {
            return producer.onTimeAt - producer.onTimeSince > gapMs;
        }

        boolean hasLapsed(Producer producer, long time) {
            return time - producer.onTimeAt > gapMs + NOTICED_WITHIN_MS;
        }
    }

    private final ClusterView view;
    private final Map<Integer, OfStream> streams = new TreeMap<>();

    /** Those that have awaited producers. */
    private final Map<Integer, OfStream> waiting = new TreeMap<>();

    private int count;

    SteadyProducers(ClusterView view) {
        this.view = view;
    }

    void onTime(int streamId, long id, long median, long time) {
        OfStream stream = streams.computeIfAbsent(streamId, unused -> new OfStream(ruleOf(streamId)));
        Awaited awaited = stream.awaited.get(id);
        if (awaited != null && awaited.isShared) {
            Producer known = awaited.producer;
            Producer heard = new Producer(id, known.onTimeSince, time, known.stamp, known.strayAt);
            stream.awaited.put(id, new Awaited(heard, awaited.heardAt, awaited.behindSince, true));
            return;
        }
        Producer known = awaited != null ? stream.awaited.remove(id).producer : stream.present.get(id);
        if (known != null) {
            boolean goesOn = awaited != null || time - known.onTimeAt <= stream.gapMs;
            stream.present.putAndMoveToLast(
                    id, new Producer(id, goesOn ? known.onTimeSince : time, time, median, known.strayAt));
        } else if (count < MOST) {
            stream.present.put(id, new Producer(id, time, time, median, 0));
            count++;
        }
    }

    /**
     * A request on time may have overtaken a backlog. So a steady producer is awaited again if it sends rows that the stall delayed.
     *
     * @param wasDelayed whether it has such rows, and the stream is still held or marked
     */
    void late(int streamId, long id, boolean isAddress, long median, boolean wasDelayed, long time) {
        OfStream stream = streams.get(streamId);
        if (stream == null) {
            return;
        }
        Awaited awaited = stream.awaited.get(id);
        Producer known = awaited != null ? awaited.producer : stream.present.get(id);
        if (awaited != null) {
            long behindSince = awaited.behindSince == 0 ? time : awaited.behindSince;
            if (time - behindSince > Patience.LONGEST_BACKLOG_MS) {
                stream.awaited.remove(id);
                count--;
            } else {
                await(streamId, stream, new Awaited(known, time, behindSince, awaited.isShared), median);
            }
        } else if (known != null && wasDelayed && stream.isSteady(known)) {
            stream.present.remove(id);
            await(
                    streamId,
                    stream,
                    new Awaited(known, time, time, isAddress && time - known.strayAt > STRAYS_FOR_MS),
                    median);
        } else if (known != null) {
            stream.present.put(id, new Producer(id, known.onTimeSince, known.onTimeAt, known.stamp, time));
        }
    }

    /** Looks at each of the stream's producers, so call it about once in each second of a stall. */
    void awaitAll(int streamId, long lastTime, long time) {
        OfStream stream = streams.get(streamId);
        if (stream != null) {
            for (Producer producer : new ArrayList<>(stream.present.values())) {
                if (stream.isSteady(producer) && !stream.hasLapsed(producer, lastTime)) {
                    stream.present.remove(producer.id);
                    await(streamId, stream, new Awaited(producer, time, 0, false), producer.stamp);
                }
            }
        }
    }

    /**
     * For each tick. Gives the streams whose watermarks would by now have passed an awaited producer.
     *
     * @param stalledAt by stream, the last sign of a stall, before which no silence counts
     * @param unheld by stream, the watermark that there would be with no hold
     */
    List<Integer> awaitedAt(long time, IntToLongFunction stalledAt, IntToLongFunction unheld) {
        if (waiting.isEmpty()) {
            return List.of();
        }
        waiting.forEach((streamId, stream) -> giveUpSilent(stream, stalledAt.applyAsLong(streamId), time));
        waiting.values().removeIf(stream -> stream.awaited.isEmpty());
        return waiting.entrySet().stream()
                .filter(each -> unheld.applyAsLong(each.getKey()) > each.getValue().leastStamp)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** About once a second. */
    void forgetLapsed(long time) {
        for (OfStream stream : streams.values()) {
            while (!stream.present.isEmpty()
                    && stream.hasLapsed(stream.present.get(stream.present.firstLongKey()), time)) {
                stream.present.removeFirst();
                count--;
            }
        }
        streams.values().removeIf(stream -> stream.present.isEmpty() && stream.awaited.isEmpty());
    }

    /** Null unless it has lately been on time, and is not behind since. */
    @Nullable
    Producer keepingUp(int streamId, long id) {
        OfStream stream = streams.get(streamId);
        Awaited awaited = stream == null ? null : stream.awaited.get(id);
        return awaited != null && awaited.behindSince == 0
                ? awaited.producer
                : stream == null ? null : stream.present.get(id);
    }

    LongStream awaitedIds(int streamId) {
        OfStream stream = waiting.get(streamId);
        return stream == null ? LongStream.empty() : stream.awaited.keySet().longStream();
    }

    int awaitedCount(int streamId) {
        OfStream stream = waiting.get(streamId);
        return stream == null ? 0 : stream.awaited.size();
    }

    void forget(int streamId) {
        OfStream stream = streams.remove(streamId);
        waiting.remove(streamId);
        count -= stream == null ? 0 : stream.present.size() + stream.awaited.size();
    }

    void forget(int streamId, long id) {
        OfStream stream = streams.get(streamId);
        if (stream != null && (stream.present.remove(id) != null || stream.awaited.remove(id) != null)) {
            count--;
        }
    }

    List<Saved> snapshot() {
        return streams.entrySet().stream()
                .map(each -> new Saved(
                        each.getKey(),
                        List.copyOf(each.getValue().present.values()),
                        List.copyOf(each.getValue().awaited.values()),
                        each.getValue().leastStamp))
                .toList();
    }

    /** Call after the view has been restored. */
    void restore(List<Saved> all) {
        streams.clear();
        waiting.clear();
        count = 0;
        for (Saved saved : all) {
            OfStream stream = new OfStream(ruleOf(saved.streamId));
            streams.put(saved.streamId, stream);
            saved.present.forEach(producer -> stream.present.put(producer.id, producer));
            saved.awaited.forEach(awaited -> await(saved.streamId, stream, awaited, saved.leastStamp));
            stream.leastStamp = saved.leastStamp;
            count += saved.present.size() + saved.awaited.size();
        }
    }

    private void await(int streamId, OfStream stream, Awaited awaited, long stamp) {
        stream.leastStamp = stream.awaited.isEmpty() ? stamp : Math.min(stream.leastStamp, stamp);
        stream.awaited.putAndMoveToLast(awaited.producer.id, awaited);
        waiting.put(streamId, stream);
    }

    private static void giveUpSilent(OfStream stream, long stalledAt, long time) {
        while (!stream.awaited.isEmpty()) {
            Awaited first = stream.awaited.get(stream.awaited.firstLongKey());
            if (time - Math.max(first.heardAt, stalledAt) <= SILENCE_MS) {
                return;
            }
            stream.awaited.removeFirst();
            stream.present.put(first.producer.id, first.producer);
        }
    }

    private Watermark ruleOf(int streamId) {
        return Objects.requireNonNull(view.catalog().stream(streamId).schema().watermark());
    }
}

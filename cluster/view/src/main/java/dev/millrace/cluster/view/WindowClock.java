package dev.millrace.cluster.view;

import dev.millrace.records.Watermark;

/**
 * What closes a query's windows. Results are stored and sent by their <em>place</em>, the log's time at which they closed,
 * but subscribers count in window ends. A clock turns each into the other. None is ever ahead of the log.
 */
public sealed interface WindowClock
        permits WindowClock.Behind, WindowClock.OfData, WindowClock.Held, WindowClock.Trailing {
    static WindowClock of(int streamId, Watermark rule) {
        return rule.followsData() ? new OfData(streamId) : new Behind(rule.delayMs());
    }

    /** Every window that ends at or before the answer has a place at or before this one. */
    long endAt(long place, ClusterView view);

    /** No window that ends after the answer has a place at or before this one. It is {@link #endAt}, where that is exact. */
    default long latestEndAt(long place, ClusterView view) {
        return endAt(place, view);
    }

    /** Every window that ends after this end has a place after the answer. */
    long placeOf(long end, ClusterView view);

    /** Whether a name's windows can go on by this clock after the other's. One on the data may be years behind. */
    default boolean mayFollow(WindowClock earlier) {
        return !(this instanceof OfData) || equals(earlier);
    }

    /** This clock as it runs on a stream's measured time. */
    default WindowClock on(int streamId) {
        return this instanceof Behind behind ? new Held(streamId, behind) : this;
    }

    /** This clock as it would run if no rows were ever held up. */
    default WindowClock unheld() {
        return this instanceof Held held ? held.behind : this;
    }

    /** This clock as it runs for a reader that takes its windows to end so much earlier. */
    default WindowClock trailingBy(long ms) {
        return ms == 0 ? this : new Trailing(this, ms);
    }

    /** The clock that this one trails, or else itself. */
    default WindowClock leader() {
        return this instanceof Trailing trailing ? trailing.ahead.leader() : this;
    }

    /** A fixed time behind the log's own. */
    record Behind(long delayMs) implements WindowClock {
        static final WindowClock ARRIVAL = new Behind(0);

        @Override
        public long endAt(long place, ClusterView view) {
            return Math.max(0, place - delayMs);
        }

        @Override
        public long placeOf(long end, ClusterView view) {
            return Math.min(end, Long.MAX_VALUE - delayMs) + delayMs;
        }
    }

    /** A fixed time behind a stream's clock, which stands still in its holds. A query's own clock is stored without it. */
    record Held(int streamId, Behind behind) implements WindowClock {
        @Override
        public long endAt(long place, ClusterView view) {
            return behind.endAt(view.spells(streamId).holds().clockAt(place), view);
        }

        /** A hold only puts places later. */
        @Override
        public long placeOf(long end, ClusterView view) {
            return behind.placeOf(end, view);
        }
    }

    /** A stream's watermark that follows its data. */
    record OfData(int streamId) implements WindowClock {
        @Override
        public long endAt(long place, ClusterView view) {
            return view.watermarks(streamId).at(place);
        }

        @Override
        public long latestEndAt(long place, ClusterView view) {
            return view.watermarks(streamId).atMost(place);
        }

        @Override
        public long placeOf(long end, ClusterView view) {
            return view.watermarks(streamId).timeBefore(end, view.time());
        }
    }

    /** See {@link dev.millrace.sql.plan.Timing#trailing}. Only {@link RootClocks} have it. */
    record Trailing(WindowClock ahead, long ms) implements WindowClock {
        @Override
        public long endAt(long place, ClusterView view) {
            return Math.max(0, ahead.endAt(place, view) - ms);
        }

        @Override
        public long latestEndAt(long place, ClusterView view) {
            return Math.max(0, ahead.latestEndAt(place, view) - ms);
        }

        @Override
        public long placeOf(long end, ClusterView view) {
            return ahead.placeOf(Math.min(end, Long.MAX_VALUE - ms) + ms, view);
        }
    }
}

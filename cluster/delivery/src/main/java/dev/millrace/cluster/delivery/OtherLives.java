package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level8;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a cursor passes over if it came from another query of its name than the one that it leads to. With a {@code life} that is
 * certain. A bare cursor is only a time, so it is doubted wherever another query could have given it.
 */
final class OtherLives {
    private OtherLives() {}

    /** The stretch of window ends that the subscriber may have missed, if any. */
    static @Nullable Gap missedBy(Start start, ClusterView view) {
        Long claimed = start.cursor().life();
        if (start.fromNow() || Objects.equals(claimed, Cursor.ANY_LIFE)) {
            return null;
        }
        QueryInfo first = start.lives().get(0);
        List<QueryInfo> later = claimed == null
                ? view.catalog().lives(first.name())
                : Lives.after(first.name(), claimed, view.catalog());
        return Stream.concat(
                        Stream.ofNullable(
                                Objects.equals(claimed, first.startsAt()) ? null : missedIfOfGoneLife(start, view)),
                        later.stream()
                                .filter(Start::givesResults)
                                .flatMap(life -> Stream.ofNullable(missedOf(life, start, view))))
                .reduce(Gap::joinedWith)
                .orElse(null);
    }

    /** Whether such a cursor may have passed over late notices too. Those can concern any later window, since a stamp can be far ahead. */
    static boolean passesNotices(Start start, ClusterView view) {
        long noticed = Objects.requireNonNullElse(start.cursor().noticesAfter(), 0L);
        return view.follows(Level8.CURSORS_OF_OTHER_LIVES_MAY_PASS_NOTICES)
                && start.lives().stream()
                        .anyMatch(life -> !Start.isOf(start.cursor(), life)
                                && noticed > life.givesAfter()
                                && !LateSource.of(life, view).isEmpty());
    }

    /** Progress may have moved the cursor while the name had no query, past where this one then began. */
    private static @Nullable Gap missedOf(QueryInfo life, Start start, ClusterView view) {
        long passed = Lives.passedBefore(life, view);
        if (passed == 0 || (start.cursor().life() == null && start.after() > passed)) {
            return null;
        }
        return Lives.missedFrom(
                life,
                Math.min(start.after(), passed),
                Objects.requireNonNullElse(start.cursor().noticesAfter(), 0L),
                view);
    }

    private static @Nullable Gap missedIfOfGoneLife(Start start, ClusterView view) {
        Long claimed = start.cursor().life();
        long after = start.after();
        List<QueryInfo> kept = view.catalog().findLives(start.cursor().name());
        if (after == 0 || (claimed != null && kept.stream().anyMatch(life -> life.startsAt() == claimed))) {
            return null;
        }
        QueryInfo first = start.lives().get(0);
        QueryInfo oldest = first.id() < kept.get(0).id() ? first : kept.get(0);
        if (claimed != null) {
            return after > oldest.givesEndsAfter() || wasUndone(claimed, oldest, view) ? between(after, oldest) : null;
        }
        if (after > oldest.givesEndsAfter() && mayBeOfExpiredLife(after, oldest, view)) {
            return between(after, oldest);
        }
        return mayBeOfLostLife(after, first, view) || mayBeOfDroppedLife(after, first, kept)
                ? between(after, first)
                : null;
    }

    private static Gap between(long after, QueryInfo life) {
        return new Gap(Math.min(after, life.givesEndsAfter()), Math.max(after, life.givesEndsAfter()) + 1);
    }

    /** Whether this log never had such a life, as after a restore. */
    private static boolean wasUndone(long startsAt, QueryInfo oldest, ClusterView view) {
        Catalog catalog = view.catalog();
        boolean mayBeForgotten = startsAt < oldest.startsAt()
                && catalog.forgottenThrough(oldest.name()) > 0
                && !view.losses().hasNoTickAt(startsAt);
        return !mayBeForgotten
                && catalog.rememberedLives(oldest.name()).stream().noneMatch(life -> life.startsAt() == startsAt);
    }

    /** Once a name's last query has expired, its next may begin on an earlier clock. No cursor is ahead of the log's time. */
    private static boolean mayBeOfExpiredLife(long after, QueryInfo oldest, ClusterView view) {
        return after <= oldest.startsAt()
                && goesByData(oldest, view)
                && (view.catalog().forgottenThrough(oldest.name()) > 0
                        || view.catalog().rememberedLives(oldest.name()).stream()
                                .anyMatch(life -> life.id() < oldest.id()
                                        && life.endsAt() + life.retentionMs() <= oldest.startsAt()
                                        && life.givesEndsAfter() <= after
                                        && !life.clock().equals(oldest.clock())));
    }

    /** On other clocks, {@link LostLife} and the marks of the hold after a loss tell of it. */
    private static boolean mayBeOfLostLife(long after, QueryInfo life, ClusterView view) {
        return after > life.givesEndsAfter()
                && view.shortfalls().losses().stream()
                        .anyMatch(loss -> loss.shard() == null && loss.after() < life.startsAt() && after <= loss.at())
                && goesByData(life, view);
    }

    /** A query begins a millisecond past the one that was dropped, so that cursors tell them apart, unless a window ends there. */
    private static boolean mayBeOfDroppedLife(long after, QueryInfo life, List<QueryInfo> kept) {
        int index = kept.indexOf(life);
        return index > 0
                && after == life.givesEndsAfter()
                && kept.get(index - 1).ending() == QueryInfo.Ending.DROPPED
                && kept.get(index - 1).clock() instanceof WindowClock.OfData
                && WindowGrid.of(life.registration().plan()).firstEndAfter(after) == after + 1;
    }

    private static boolean goesByData(QueryInfo life, ClusterView view) {
        return life.measured() != null
                && new RootClocks.Finder(view).of(life).all().stream().anyMatch(WindowClock.OfData.class::isInstance);
    }
}

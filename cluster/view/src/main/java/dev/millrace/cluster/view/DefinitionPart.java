package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level9;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What statements define: streams, tables, queries, the streams that are derived from those, and tokens. */
final class DefinitionPart implements ViewPart {
    private final ClusterView view;

    Catalog catalog = new Catalog();
    Tokens tokens = new Tokens();
    Purges purges = new Purges();
    DerivedStreams derived = new DerivedStreams();
    TwinRetentions twinRetentions;
    long alarmHandledAt;
    /** By the id of each alarm that has just had an order. */
    final Long2LongLinkedOpenHashMap ordersKnownFrom = new Long2LongLinkedOpenHashMap();

    DefinitionPart(ClusterView view) {
        this.view = view;
        twinRetentions = new TwinRetentions(view);
    }

    @Override
    public void declare(Cases<Change> changes) {
        declareStreams(changes);
        declareQueries(changes);
        declareExpiry(changes);
        changes.on(Change.TokenChanged.class, changed -> tokens.put(changed.token()));
    }

    private void declareStreams(Cases<Change> changes) {
        changes.on(Change.StreamCreated.class, created -> catalog.add(created.stream()));
        changes.on(Change.StreamAltered.class, altered -> catalog.alter(altered));
        changes.on(Change.StreamDropped.class, dropped -> {
            catalog.dropStream(dropped.streamId());
            derived.remove(dropped.streamId());
        });
        changes.on(Change.StreamDerived.class, created -> {
            if (catalog.isLive(catalog.stream(created.stream().streamId()))) {
                derived.add(created.stream());
            } else {
                derived.addDropped(created.stream());
            }
        });
        changes.on(Change.DerivedMoved.class, moved -> derived.put(moved));
        changes.on(Change.WeakMarksKept.class, kept -> derived.put(kept));
        changes.on(Change.RowsLean.class, leaning -> derived.put(leaning));
        changes.on(Change.RowsWhole.class, whole -> derived.put(whole));
        changes.on(Change.InputsBegun.class, begun -> derived.put(begun));
        changes.on(Change.StartDoubted.class, doubted -> derived.put(doubted));
        changes.on(Change.TableChanged.class, changed -> catalog.put(changed.table()));
        changes.on(Change.LossAccepted.class, accepted -> catalog.giveUpDroppedTables());
        changes.ignore(Change.RowsWritten.class);
        changes.ignore(Change.RowsReplaced.class);
        changes.ignore(Change.PointsContinued.class);
    }

    private void declareQueries(Cases<Change> changes) {
        changes.on(Change.QueryCreated.class, created -> catalog.put(created.query()));
        changes.on(
                Change.QueryDropped.class,
                dropped -> catalog.put(known(dropped.queryId()).endingAt(dropped.endsAt())));
        changes.on(Change.QueryStopped.class, stopped -> catalog.put(stopped));
        changes.on(Change.QueryHandedOver.class, handover -> catalog.handOver(handover, view));
        changes.on(
                Change.HandoverBackdated.class,
                backdated -> catalog.put(known(backdated.heirId()).givingAfter(backdated.place(), backdated.end())));
        changes.on(Change.ReaderEnded.class, ended -> catalog.put(ended));
        changes.on(Change.RuleReplaced.class, rule -> catalog.put(rule));
        changes.on(Change.AlarmHandled.class, this::noteOrder);
    }

    private void noteOrder(Change.AlarmHandled handled) {
        alarmHandledAt = handled.time();
        while (!ordersKnownFrom.isEmpty() && ordersKnownFrom.get(ordersKnownFrom.firstLongKey()) <= handled.time()) {
            ordersKnownFrom.removeFirstLong();
        }
        QueryInfo alarm = catalog.query(handled.queryId());
        if (alarm != null) {
            ordersKnownFrom.putAndMoveToLast(alarm.id(), alarm.nextClosing(handled.time()));
        }
    }

    private void declareExpiry(Cases<Change> changes) {
        changes.on(Change.Cut.class, cut -> {
            forgetBefore(cut);
            purges.forgetOthers(catalog);
            catalog.replacedRules().forgetBefore(view.backfills().earliestCut(), catalog);
        });
        changes.on(Change.StreamsForgotten.class, forgotten -> {
            for (int id : forgotten.streamIds()) {
                if (catalog.forgetStream(id)) {
                    derived.forget(id);
                    view.onStreamForgotten(id);
                }
            }
        });
        changes.on(Change.QueriesExpired.class, expired -> catalog.expire(expired.queryIds(), keepsExpiredJoins()));
        changes.on(Change.JoinsExpired.class, joins -> catalog.expiredJoins().restore(joins));
        changes.on(Change.LivesForgotten.class, forgotten -> catalog.forgotten().restore(forgotten));
        changes.on(Change.ResultsPurged.class, purged -> purges.add(purged));
        changes.on(Change.PurgedEnds.class, purged -> purges.add(purged));
        changes.on(Change.LastWindowsFound.class, found -> catalog.lastEnds().add(found));
        changes.on(Change.TimeUncounted.class, uncounted -> catalog.leaveUncounted(uncounted.skip()));
    }

    private boolean keepsExpiredJoins() {
        return view.follows(Level9.EXPIRED_JOINS_ARE_KEPT);
    }

    private QueryInfo known(long queryId) {
        return Objects.requireNonNull(catalog.query(queryId));
    }

    /** In the log of release 0.1.0 it is the cut that expires queries, and no change names them. */
    void forgetBefore(Change.Cut cut) {
        catalog.forgetTablesDroppedBy(view.backfills()::cutOfStream);
        if (!view.follows(Level2.EXPIRIES_ARE_LOGGED)) {
            catalog.expire(catalog.dueToExpireBy(cut.time(), query -> false, Integer.MAX_VALUE), false);
        }
    }

    @Override
    public void snapshot(List<Change> changes) {
        capture().get().forEach(changes::add);
    }

    @Override
    public Supplier<Stream<Change>> capture() {
        List<Change> before = new ArrayList<>();
        List<Change> after = new ArrayList<>();
        addWhatQueriesNeed(before);
        addWhatNeedsQueries(after);
        Supplier<Stream<QueryInfo>> queries = catalog.captureRememberedQueries();
        return () -> Stream.concat(
                Stream.concat(before.stream(), queries.get().map(Change.QueryCreated::new)), after.stream());
    }

    private void addWhatQueriesNeed(List<Change> changes) {
        catalog.running().skips().forEach(skip -> changes.add(new Change.TimeUncounted(skip)));
        tokens.all().forEach(token -> changes.add(new Change.TokenChanged(token)));
        for (StreamInfo stream : catalog.streams()) {
            changes.add(new Change.StreamCreated(stream));
            if (!catalog.isLive(stream)) {
                changes.add(new Change.StreamDropped(stream.id()));
            }
        }
        catalog.tables().forEach(table -> changes.add(new Change.TableChanged(table)));
    }

    private void addWhatNeedsQueries(List<Change> changes) {
        changes.add(catalog.expiredSnapshot());
        if (keepsExpiredJoins()) {
            changes.add(catalog.expiredJoins().snapshot());
        }
        changes.addAll(catalog.stops());
        changes.addAll(catalog.readerEnds());
        changes.addAll(catalog.lastEnds().toChanges());
        changes.addAll(catalog.replacedRules().all());
        changes.addAll(purges.toChanges());
        changes.addAll(derived.toChanges());
        changes.add(catalog.forgotten().snapshot());
    }

    @Override
    public void clear() {
        ordersKnownFrom.clear();
        catalog = new Catalog();
        tokens = new Tokens();
        purges = new Purges();
        derived = new DerivedStreams();
        twinRetentions = new TwinRetentions(view);
    }
}

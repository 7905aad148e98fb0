package dev.millrace.cluster.log.history;

import dev.millrace.cluster.log.segments.AskInTurn;
import dev.millrace.cluster.log.segments.Scrubber;
import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Keeps every tick on this disk, and finds any tick in memory, on this disk or on another node. */
public final class TickStore implements TickHistory {
    private static final Codec<TickPage> PAGES = Codec.of(TickPage.class);
    private static final long FETCH_TIMEOUT_MS = 1_500;
    private static final int OTHERS_TO_ASK = 3;
    private static final int MAX_WAITING_READS = 64;
    private static final int FAILURES_TO_REPORT = 5;
    private static final int MARGIN_TICKS = 24;

    /** No sound disk takes this long over a page, and a pause of the whole node is over by the next report. */
    private static final long STUCK_MS = 3_000;

    /** An acknowledgment waits for two syncs in turn, which then take all the time that a result may. */
    private static final long SLOW_MS = 150;

    record FetchTicks(long fromIndex) {}

    /** A {@link TickPage}, or no bytes for an empty one. It may hold thousands of queries, so neither loop touches it. */
    record FetchedTicks(Bytes page) implements Bulk {}

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final ClusterView view;
    private final TickArchive archive;
    private final WorkQueue io;

    private final AskInTurn inTurn;
    private final Scrubber scrubber;
    private final Lineage lineage;

    private long syncedThrough;
    private long lossesKnownAt;
    private final long[] lastSyncsMs = new long[3];
    private boolean saving;
    private long pageBeganAtMs;

    private int failuresInARow;

    public TickStore(Environment environment, Messenger messenger, Ticks ticks) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        this.view = ticks.view();
        this.archive = new TickArchive(environment.disk());
        this.io = environment.newIoQueue();
        this.inTurn = new AskInTurn(messenger, view);
        this.scrubber = new Scrubber(environment.clock(), io, archive::scrub);
        this.lineage = new Lineage(archive.newest(), view, this::readElsewhere);
        messenger.answer(
                FetchTicks.class, FetchedTicks.class, (from, request, reply) -> serve(request.fromIndex(), reply));
    }

    @Override
    public long syncedThrough() {
        return syncedThrough;
    }

    @Override
    public long syncMs() {
        return isStuck() ? pageMs() : Arrays.stream(lastSyncsMs).min().orElse(0);
    }

    /** A disk that hangs gives no error, and none of its syncs ends to be timed. */
    public boolean isStuck() {
        return saving && pageMs() > STUCK_MS;
    }

    private long pageMs() {
        return environment.clock().steadyMs() - pageBeganAtMs;
    }

    @Override
    public void read(long fromIndex, Consumer<List<Tick>> then) {
        readHere(fromIndex, found -> {
            if (found.isEmpty()) {
                readElsewhere(fromIndex, then);
            } else {
                then.accept(found);
            }
        });
    }

    /** Gives a tick to start from, in search of the stream's first kept batch that ends after the offset. */
    public void findTick(StreamInfo stream, long offset, Consumer<Long> then) {

        long expiredThrough = view.retentions().expiredThrough(stream.id());
        long firstKeptTick = view.cut().firstKeptTick();
        io.submit(() -> archive.findTick(stream, offset, expiredThrough, firstKeptTick), then);
    }

    @Override
    public void findFootingMove(int streamId, long afterTime, long fromIndex, Consumer<Long> then) {
        long firstKeptTick = view.cut().firstKeptTick();
        io.submit(
                () -> archive.findFootingMove(streamId, afterTime, Math.max(fromIndex, firstKeptTick), firstKeptTick),
                then);
    }

    /** Stores ticks that came from an archive, before there is a view. */
    public void restore(List<Tick> restored, Runnable then) {
        io.run(
                () -> {
                    for (int next = 0; next < restored.size(); ) {
                        TickPage.Builder page =
                                new TickPage.Builder(restored.get(next).index());
                        while (next < restored.size() && !page.isFull()) {
                            page.offer(restored.get(next++));
                        }
                        archive.writeAndSync(page.ticks());
                    }
                    environment.diskAccount().measureFree();
                },
                then);
    }

    /** Starts to bring the disk up to the view, unless that is under way. */
    public void save() {
        if (!saving && view.tickIndex() > 0 && lineage.allowsSaving()) {
            saving = true;
            storeThenContinue(List.of(), view.tickIndex());
        }
    }

    /** Saves early if large ticks are leaving memory so fast that this node would have to ask the voters for them. */
    public void onTick() {
        followLosses();
        lineage.onTick();
        if (failuresInARow == 0 && !saving && ticks.recent(Math.max(1, syncedThrough - MARGIN_TICKS)) == null) {
            save();
        }
    }

    public void onViewReplaced() {
        followLosses();
        lineage.onViewReplaced(this::save);
    }

    private void followLosses() {
        if (lossesKnownAt != view.losses().latestAt()) {
            lossesKnownAt = view.losses().latestAt();
            NamedLosses losses = view.losses().copy();
            long firstKeptTick = view.cut().firstKeptTick();
            io.submit(
                    () -> {
                        archive.disown(losses);
                        return archive.contiguousThrough(firstKeptTick);
                    },
                    through -> syncedThrough = through);
        }
    }

    public void doChores() {
        scrubber.step();
        lineage.askIfUnsettled(this::save);
        if (io.size() < MAX_WAITING_READS && view.tickIndex() > 0) {
            long firstKeptTick = view.cut().firstKeptTick();
            long time = view.time();
            io.run(() -> archive.deleteBefore(firstKeptTick, time), () -> {});
        }
        save();
    }

    public List<String> problems() {
        if (isStuck()) {
            return List.of(
                    "it has saved nothing for " + pageMs() / 1000 + " s, so its copies do not count; check its disk");
        }
        if (failuresInARow >= FAILURES_TO_REPORT) {
            return List.of("no node that answers has tick " + (syncedThrough + 1) + " of the log");
        }
        return syncMs() > SLOW_MS
                ? List.of("its disk takes over " + SLOW_MS + " ms for each sync, which can make acknowledgments late")
                : List.of();
    }

    private void storeThenContinue(List<Tick> page, long goal) {
        long firstKeptTick = view.cut().firstKeptTick();
        pageBeganAtMs = environment.clock().steadyMs();
        io.submit(
                () -> {
                    if (!page.isEmpty()) {
                        archive.writeAndSync(page);
                    }
                    return archive.contiguousThrough(firstKeptTick);
                },
                through -> {
                    if (!page.isEmpty()) {
                        System.arraycopy(lastSyncsMs, 0, lastSyncsMs, 1, lastSyncsMs.length - 1);
                        lastSyncsMs[0] = pageMs();
                        environment
                                .diskAccount()
                                .slowSyncs()
                                .onSynced(pageMs(), environment.clock().steadyMs());
                    }
                    syncedThrough = through;
                    saving = through < goal;
                    if (saving) {
                        read(through + 1, next -> onNextPage(next, goal));
                    }
                });
    }

    private void onNextPage(List<Tick> page, long goal) {
        if (page.isEmpty()) {
            failuresInARow++;
            saving = false;
        } else {
            failuresInARow = 0;
            storeThenContinue(page, goal);
        }
    }

    /** The disk is tried first where it has the tick, since an old one in memory would be decoded on the loop. */
    private void serve(long fromIndex, Consumer<FetchedTicks> reply) {
        if (io.size() >= MAX_WAITING_READS) {
            reply.accept(encode(List.of()));
            return;
        }
        Runnable fromAnywhere = () -> readHere(fromIndex, found -> io.submit(() -> encode(found), reply));
        if (fromIndex > syncedThrough) {
            fromAnywhere.run();
            return;
        }
        io.submit(() -> encode(archive.read(fromIndex)), stored -> {
            if (stored.page().length() > 0) {
                reply.accept(stored);
            } else {
                fromAnywhere.run();
            }
        });
    }

    private static FetchedTicks encode(List<Tick> found) {
        return new FetchedTicks(found.isEmpty() ? Bytes.EMPTY : PAGES.encode(new TickPage(found)));
    }

    private void readHere(long fromIndex, Consumer<List<Tick>> then) {
        TickPage.Builder page = new TickPage.Builder(fromIndex);
        for (Tick tick = ticks.recent(fromIndex);
                tick != null && !page.isFull();
                tick = ticks.recent(page.nextIndex())) {
            page.offer(tick);
        }
        if (page.ticks().isEmpty()) {
            io.submit(() -> archive.read(fromIndex), then);
        } else {
            environment.loop().execute(() -> then.accept(page.ticks()));
        }
    }

    /** A majority of the voters has every tick. A few others are drawn as well, in case the voters are new. */
    private List<String> peersToAsk() {
        List<String> peers = new ArrayList<>(view.voters());
        Collections.rotate(peers, environment.random().nextInt(Math.max(1, peers.size())));
        List<String> others = new ArrayList<>();
        view.members().stream()
                .map(Member::address)
                .filter(address -> !peers.contains(address))
                .forEach(others::add);
        others.remove(messenger.address());
        Collections.rotate(others, environment.random().nextInt(Math.max(1, others.size())));
        peers.addAll(others.subList(0, Math.min(OTHERS_TO_ASK, others.size())));
        peers.remove(messenger.address());
        return peers;
    }

    /** The other node may not yet know that the log has lost its end. */
    private List<Tick> soundStartOf(List<Tick> page) {
        return page.stream()
                .takeWhile(tick -> !view.losses().hasNoTickAt(tick.time()))
                .toList();
    }

    private void readElsewhere(long fromIndex, Consumer<List<Tick>> then) {
        Predicate<FetchedTicks> isEmpty = fetched -> fetched.page().length() == 0;
        inTurn.ask(
                peersToAsk(),
                new AskInTurn.Question<>(
                        new FetchTicks(fromIndex), FetchedTicks.class, FETCH_TIMEOUT_MS, isEmpty.negate(), isEmpty),
                fetched -> io.submit(
                        () -> PAGES.decode(fetched.page()).ticks(), theirs -> then.accept(soundStartOf(theirs))),
                allDenied -> then.accept(List.of()));
    }
}

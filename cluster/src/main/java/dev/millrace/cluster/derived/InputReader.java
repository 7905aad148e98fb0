package dev.millrace.cluster.derived;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.ResultsLost;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.OwnMarks;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.derived.Alignment;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Condition.Derived.Mark;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Derivation;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one input of a derived stream. Its windows are charged as open ones are, until their rows are in the log. */
final class InputReader implements Subscriber {
    private final Deriver deriver;
    private final Derivers.Host host;
    private final DerivedStream derived;
    private final DerivedStream stream;
    private final int input;
    private final Derivation.Input plan;
    private final Name name;
    private final long life;

    /** The input's registrations that are known so far. Its name's next query may give lines before this hears that its stream is gone. */
    private final LongSet ownIds = new LongArraySet();

    private final StreamInfo info;
    private final boolean opensWithRaised;
    private final long startsAfter;
    private final WindowGrid grid;
    private final Alignment alignment;
    private final MemoryAccount.Share.Holding memory;
    private final ArrayDeque<Runnable> unanswered = new ArrayDeque<>();

    /** Delivered, and not yet taken because the first is a window whose turn has not come. */
    private final ArrayDeque<ResultLine> waiting = new ArrayDeque<>();

    private @Nullable Subscription subscription;
    private @Nullable Opening opening;
    private long lossesSeenAt;

    /** A window whose rows are still coming. */
    private ResultLine.@Nullable Window begun;

    private ByteWriter begunRows = new ByteWriter(0);
    private long wholeBytes;
    private boolean ended;

    /** Found at the first marked window of each level. */
    private boolean hasOwnMarks;

    private int levelOfOwnMarks;

    InputReader(Deriver deriver, Derivers.Host host, DerivedStream stream, int input, Alignment alignment) {
        this.deriver = deriver;
        this.host = host;
        derived = stream;
        this.input = input;
        this.alignment = alignment;
        plan = stream.plan().inputs().get(input);
        name = plan.query();
        life = stream.lives()[input];
        this.stream = stream;
        learnRegistrations();
        info = host.view().catalog().stream(stream.streamId());
        opensWithRaised = Derivation.opensWithRaised(info.name());
        startsAfter = stream.completeFrom();
        grid = WindowGrid.of(plan.cadence().asRead());
        memory = host.room().share().newHolding();
    }

    void follow(long after) {
        if (!opensWithRaised || after != startsAfter) {
            subscribe(after, this);
            return;
        }
        opening = new Opening(host, name, life, after + 1, this::open, this::onError);
        subscribe(after, opening);
        opening.start();
    }

    private void open(ResultLine.Window raised) {
        Objects.requireNonNull(subscription).cancel();
        opening = null;
        memory.resize(bytesOf(raised));
        deriver.hold(raised.end(), bytesOf(raised));
        finish(raised, raised.rows());
        subscribe(raised.end(), this);
        deriver.onLines(this);
    }

    private void subscribe(long after, Subscriber subscriber) {
        CompletableFuture<Subscription> reply = new CompletableFuture<>();
        host.environment().loop().whenDone(reply, (opened, error) -> {
            if (error != null) {
                onError((MillraceException) error);
            } else if (deriver.isClosed()) {
                opened.cancel();
            } else {
                subscription = opened;
                opened.start();
            }
        });
        host.delivery()
                .subscribe(List.of(new Cursor(name.key(), after == 0 ? 0 : after + plan.trailMs())), subscriber, reply);
    }

    long firstEndAfter(long time) {
        return grid.firstEndAfter(time);
    }

    void release(InputWindow window) {
        if (!deriver.isClosed()) {
            wholeBytes -= window.bytes();
            memory.resize(memory.bytes() - window.bytes());
            deriver.hold(window.end(), -window.bytes());
            askForMore();
        }
    }

    void close() {
        ended = true;
        memory.resize(0);
        if (opening != null) {
            opening.close();
        }
        if (subscription != null) {
            subscription.cancel();
        }
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        waiting.addAll(lines);
        unanswered.add(sent);
        deriver.onLines(this);
    }

    @Override
    public boolean isUser() {
        return false;
    }

    boolean hasLines() {
        return !ended && !waiting.isEmpty();
    }

    /** Returns whether it has come any further. */
    boolean takeLines() {
        if (opensWithRaised && hasLostChanges()) {
            fail(
                    "or its own shard has gone on without lost records, so its counts may be wrong; CREATE OR REPLACE counts afresh");
        }
        long before = alignment.through();
        boolean took = false;
        while (hasLines() && mayTake(waiting.element())) {
            take(waiting.remove());
            took = true;
        }
        askForMore();
        return took || alignment.through() > before;
    }

    /** Past its part, windows are read ahead only into half of the room, so that those which are needed first always find the rest. */
    private boolean mayTake(ResultLine line) {
        if (!(line instanceof ResultLine.Window window && isOurs(window.query()))) {
            return true;
        }
        alignment.reach(input, endOf(window) - 1);
        long bytes = bytesOf(window);
        return fitsItsPart(bytes)
                || windowsShare().usedBytes() + bytes <= windowsShare().limitBytes() / 2
                || deriver.isNext(endOf(window));
    }

    private boolean fitsItsPart(long bytes) {
        return memory.bytes() + bytes <= host.room().evenBytes();
    }

    private long endOf(ResultLine.Window window) {
        return plan.asRead(window.end());
    }

    private static long bytesOf(ResultLine.Window window) {
        return InputWindow.bytesOf(window.rowCount(), window.rows().length() + window.moreBytes());
    }

    private void askForMore() {
        while (!unanswered.isEmpty()
                && waiting.isEmpty()
                && (wholeBytes == 0
                        || (wholeBytes < DerivedRoom.READ_AHEAD_BYTES
                                && !windowsShare().isFull()))) {
            unanswered.remove().run();
        }
    }

    /** Lines of the name's earlier lives may come first, and are passed over. */
    private void take(ResultLine line) {
        if (line instanceof ResultLine.Window window && isOurs(window.query())) {
            begin(window);
        } else if (line instanceof ResultLine.MoreRows more && begun != null) {
            if (begunRows.putRaw(more.rows()).size() == begun.rows().length() + begun.moreBytes()) {
                finish(begun, begunRows.view());
            }
        } else if (line instanceof ResultLine.Progress progress && begun == null) {
            alignment.reach(input, plan.asRead(progress.time()));
        } else if (line instanceof ResultLine.Lost lost && isOurs(lost.query())) {
            markLoss(lost);
        } else if (line instanceof ResultLine.Stopped stopped && isOurs(stopped.query())) {
            fail("has stopped: " + stopped.message());
        } else if (line instanceof ResultLine.Failed failed) {
            onError(failed.error());
        }
    }

    private void markLoss(ResultLine.Lost lost) {
        Mark whole = new Mark(
                grid.firstEndAfter(grid.lastEndHolding(lost.from() - plan.trailMs() - 1)) - 1, lost.to(), true);
        if (!host.view().follows(Level8.INPUTS_ARE_MARKED_BY_WINDOW)) {
            deriver.mark(whole);
            return;
        }
        derived.byWindow(input, whole).forEach(lost.isWeak() ? deriver::markWeakly : deriver::mark);
    }

    private void begin(ResultLine.Window window) {
        long length = window.rows().length() + window.moreBytes();
        long bytes = bytesOf(window);
        long mostBytes = host.environment().memory().indivisiblePieceBytes();
        if (bytes > mostBytes) {
            fail("has a window of " + (bytes >> 10) + " KiB, past the limit of " + (mostBytes >> 10)
                    + " KiB that another query can read");
        } else if (!fitsItsPart(bytes) && windowsShare().isFull()) {
            long mostTogether = Math.max(mostBytes, windowsShare().limitBytes() / 2);
            if (deriver.heldAt(endOf(window)) + bytes > mostTogether) {
                ended = true;
                deriver.fail("its inputs' windows of one end are together past the limit of " + (mostTogether >> 10)
                        + " KiB that a query can read");
            } else {
                // It waits among the stored results, until there is room here or another node steps in.
                deriver.close();
            }
        } else {
            memory.resize(memory.bytes() + bytes);
            deriver.hold(endOf(window), bytes);
            begun = window;
            // A copy, since the line's bytes may be part of a much larger block.
            begunRows = new ByteWriter((int) length).putRaw(window.rows());
            if (window.moreBytes() == 0) {
                finish(window, begunRows.view());
            }
        }
    }

    private void finish(ResultLine.Window head, Bytes rows) {
        InputWindow window = new InputWindow(input, head.start() - plan.trailMs(), endOf(head), head.rowCount(), rows);
        begun = null;
        begunRows = new ByteWriter(0);
        wholeBytes += window.bytes();
        if (head.isWeak()) {
            deriver.markWeakly(new Mark(window.end() - 1, window.end(), true));
        } else if (head.gap()) {
            if (levelOfOwnMarks != host.view().level()) {
                levelOfOwnMarks = host.view().level();
                hasOwnMarks = OwnMarks.lieUnder(head.query(), host.view());
            }
            deriver.mark(new Mark(window.end() - 1, window.end(), hasOwnMarks));
        }
        alignment.add(window);
    }

    private void onError(MillraceException error) {
        if (error.code() == ErrorCode.PAST_RETENTION) {
            fail("no longer has results that were still to be read: they were purged, or passed their retention");
        } else if (error.code() == ErrorCode.DATA_LOST && isGivenUp()) {
            fail("has stopped, and its last results were lost");
        } else if (error instanceof ResultsLost lost && lost.isAccepted(host.view())) {
            fail("has lost results that were still to be read, and the loss was accepted");
        } else if (error.code().retryable()
                || error.code() == ErrorCode.DATA_LOST
                || error.code() == ErrorCode.INTERNAL) {
            // Lost data may come back with a node, or be given up by an operator. A bug may be this node's alone.
            deriver.close();
        } else {
            fail("cannot be read: " + error.getMessage());
        }
    }

    /** One missing change would leave a count wrong for good. */
    private boolean hasLostChanges() {
        ClusterView view = host.view();
        long after = Math.max(lossesSeenAt, info.createdAt());
        lossesSeenAt = view.time();
        return view.shortfalls().losses().stream()
                .filter(loss -> loss.at() > after)
                .flatMap(loss -> Stream.ofNullable(loss.shard()))
                .anyMatch(shard -> view.catalog().queries().stream()
                        .filter(query -> query.registration().streamId() == info.id()
                                || (query.name().key().equals(name.key()) && isOurs(query)))
                        .anyMatch(query -> view.shardMap().hasHad(shard, query)));
    }

    /** Whether the input has stopped, and an operator has accepted a loss since, which no later one can have followed. */
    private boolean isGivenUp() {
        return host.view().catalog().lives(name).stream()
                .filter(this::isOurs)
                .flatMap(query -> Stream.ofNullable(host.view().catalog().stop(query.id())))
                .anyMatch(stopped -> host.view().losses().isAcceptedAfter(stopped.time()));
    }

    private void fail(String what) {
        ended = true;
        deriver.fail((name.isInternal() ? "its subquery " : "its input " + name.written() + " ") + what);
    }

    private boolean isOurs(QueryInfo query) {
        if (query.startsAt() != life && !ownIds.contains(query.id())) {
            learnRegistrations();
        }
        return query.startsAt() == life || ownIds.contains(query.id());
    }

    private void learnRegistrations() {
        stream.registrations(input, host.view().catalog()).forEach(each -> ownIds.add(each.id()));
    }

    private MemoryAccount.Share windowsShare() {
        return host.room().share();
    }
}

package dev.millrace.cluster.definitions;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.sequencer.statements.CatalogRoom;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Charges definitions to the node's memory, and refuses new ones that would not fit. */
final class CatalogMeter implements Ticks.Listener {
    /** With its tick's other envelopes, it must fit in a frame. */
    private static final long MOST_SUBMITTED_BYTES = 128 << 20;

    private static final int SUBMITTED_PER_TEXT_BYTE = 4;
    private static final int SUBMISSIONS_IN_SHARE = 4;
    private static final Codec<Definition> DEFINITIONS = Codec.of(Definition.class);

    private final ClusterView view;
    private final MemoryAccount.Share memory;
    private final MemoryAccount.Share.Holding held;
    private long definedBytes;
    private long lastSeenBytes;
    private long reservedBytes;

    /** What has been defined of that, as a long request comes in instalments. */
    private long arrivedBytes;

    CatalogMeter(ClusterView view, MemoryAccount.Share memory) {
        this.view = view;
        this.memory = memory;
        held = memory.newHolding();
    }

    /**
     * On their way into a tick, definitions are also in frames, Raft's log and the proposal, which costs half as much again. Repeating the
     * CREATE of a query that exists adds nothing. Streams are left to the sequencer, since only the loop could tell which exist.
     */
    long bytesOf(List<Definition> definitions) {
        return definitions.stream()
                        .mapToLong(each -> each instanceof Definition.OfQuery query && isNew(query)
                                ? Charges.ofLive(query.name(), query.columnNames(), query.encodedPlan())
                                        + Charges.ofText(query.text())
                                : 0)
                        .sum()
                * 3
                / 2;
    }

    /**
     * Plans and names take many times the room of their text, so a request that cannot fit is refused before it has them all. What this
     * gives takes each statement's definitions in turn, on any thread, and throws the refusal.
     */
    Consumer<List<Definition>> newTally(int textLength) {
        long mostSubmitted = Math.min(
                MOST_SUBMITTED_BYTES,
                Math.max(memory.mostBytes() / SUBMISSIONS_IN_SHARE, (long) SUBMITTED_PER_TEXT_BYTE * textLength));
        long[] needed = {0};
        long[] submitted = {0};
        return definitions -> {
            needed[0] += bytesOf(definitions);
            submitted[0] += definitions.stream().mapToLong(DEFINITIONS::sizeOf).sum();
            MillraceException noRoom = refusalOf(needed[0]);
            if (noRoom != null) {
                throw noRoom;
            } else if (submitted[0] > mostSubmitted) {
                throw new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "with their plans and column names, these statements are past the limit of "
                                + (mostSubmitted >> 10) + " KiB for a request; send fewer at once");
            }
        };
    }

    /** Takes the bytes until {@link #release}, unless it gives a refusal. It never refuses none, so DROP always works. */
    @Nullable
    MillraceException reserve(long bytes) {
        MillraceException refusal = refusalOf(bytes);
        reservedBytes += refusal == null ? bytes : 0;
        charge();
        return refusal;
    }

    /** For when the definitions are in the catalog, or have been refused. */
    void release(long bytes) {
        reservedBytes -= bytes;
        arrivedBytes = Math.max(0, arrivedBytes - bytes);
        charge();
    }

    private @Nullable MillraceException refusalOf(long bytes) {
        return bytes > 0 && memory.usedBytes() + bytes > memory.limitBytes()
                ? CatalogRoom.refusal(bytes, memory.usedBytes(), memory.limitBytes())
                : null;
    }

    private boolean isNew(Definition.OfQuery query) {
        return view.catalog().lives(query.name()).stream()
                .allMatch(life -> life.isDropped()
                        || (query.replaces()
                                && !Arrays.equals(life.registration().encodedPlan(), query.encodedPlan())));
    }

    private void charge() {
        held.resize(definedBytes + reservedBytes - arrivedBytes);
    }

    @Override
    public void onTick(Tick tick) {
        onViewReplaced();
    }

    @Override
    public void onViewReplaced() {
        definedBytes = view.catalog().bytes() + view.sinks().bytes();
        // On a voter, the share's other holder has the texts.
        long bytes = definedBytes + memory.usedBytes() - held.bytes();
        arrivedBytes = Math.min(reservedBytes, arrivedBytes + Math.max(0, bytes - lastSeenBytes));
        lastSeenBytes = bytes;
        charge();
    }
}

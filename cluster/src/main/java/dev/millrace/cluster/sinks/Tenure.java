package dev.millrace.cluster.sinks;

import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.SinkTarget;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this node knows of one sink from its own attempts. It outlasts them, and is lost with the node. */
final class Tenure {
    final Firing firing;

    /** A sink of many alarms has one for all of its branches. */
    final EpisodeWatch episodes = new EpisodeWatch();

    /** How many are under way. No attempt begins meanwhile, even if their own has ended. */
    int posts;

    /** Whether some post, of this node or another, may be unanswered, and the sink's notes may not say so yet. */
    boolean hasNewDoubt;

    /** In the log's time. */
    long lastRanAt;

    long nextVigilAt;

    /** When Alertmanager says that it last started, and the last start for which the holds have been renewed. */
    long receiverStartedAt;

    long renewedForStartAt;

    /** The version of the sources' losses, and the sink's move, at which it last had no {@link LateLosses} to tell. */
    long toldLossVersion = -1;

    long toldAtMove;

    /** Whether the last refresh found nothing that is due, and nothing has been posted since. */
    boolean isQuiet;

    long nextShelfEndsAt = Long.MAX_VALUE;

    /** For a branch, the seals of what was due at its last refresh, and what else Alertmanager's list had of its alarm. */
    volatile long[] dueSeals = {};

    @Nullable
    Strays strays;

    private final PostRoom memory;
    /** For a sink of many alarms, those of its branches. */
    private final Map<Name, Tenure> branches = new LinkedHashMap<>(0);

    /** Where it last completed a refresh, or "", and with which labels. */
    private String refreshedUrl = "";

    private List<AlarmLabel> refreshedLabels = List.of();
    private @Nullable HeldKeys heldKeys;
    private long heldKeysAtMove;
    private long chargedBytes;

    Tenure(PostRoom memory, boolean hasNewDoubt, long now) {
        this.memory = memory;
        firing = new Firing(memory);
        this.hasNewDoubt = hasNewDoubt;
        lastRanAt = now;
    }

    boolean isPosting() {
        return posts > 0;
    }

    void onRefreshed(SinkTarget target, AlertTerms terms) {
        refreshedUrl = target.address();
        refreshedLabels = terms.labels();
    }

    /** Whether the address or the labels have changed since. */
    boolean hasRefreshedOtherwise(SinkTarget target, AlertTerms terms) {
        return !refreshedUrl.isEmpty()
                && !(refreshedUrl.equals(target.address()) && refreshedLabels.equals(terms.labels()));
    }

    void leaveHeldKeys(HeldKeys keys, long movedAt) {
        heldKeys = keys;
        heldKeysAtMove = movedAt;
    }

    /** Null unless an attempt left them at this move. */
    @Nullable
    HeldKeys takeHeldKeys(long movedAt) {
        HeldKeys left = heldKeys;
        heldKeys = null;
        return movedAt == heldKeysAtMove ? left : null;
    }

    @Nullable
    Strays takeStrays() {
        Strays found = strays;
        strays = null;
        return found;
    }

    Tenure ofBranch(Name alarm) {
        return branches.computeIfAbsent(plain(alarm), any -> new Tenure(memory, false, lastRanAt));
    }

    boolean hasBranch(Name alarm) {
        return branches.containsKey(plain(alarm));
    }

    Collection<Tenure> branches() {
        return branches.values();
    }

    Set<Name> branchNames() {
        return branches.keySet();
    }

    void forgetBranch(Name alarm) {
        Optional.ofNullable(branches.remove(plain(alarm))).ifPresent(branch -> branch.charge(false));
    }

    /** The same for all the ways to write it. */
    private static Name plain(Name name) {
        return new Name(name.key(), true);
    }

    /** Each branch is charged as it comes to rest. */
    void charge(boolean isKept) {
        if (!isKept) {
            branches.values().forEach(branch -> branch.charge(false));
        }
        long bytes = isKept
                ? firing.heldBytes()
                        + episodes.heldBytes()
                        + (heldKeys == null ? 0 : heldKeys.heldBytes())
                        + (long) Long.BYTES * dueSeals.length
                : 0;
        memory.takeForKeys(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}

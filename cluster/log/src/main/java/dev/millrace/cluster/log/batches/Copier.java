package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.runtime.SlowSyncs;
import dev.millrace.cluster.runtime.StageDelay;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node's batches durable. No tick knows of a batch yet, so giving up on one is always safe.
 *
 * <p>Two holders must sync a batch. With five voters a third must also have taken it, though its disk is not awaited.
 */
public final class Copier {
    private static final long GIVE_UP_MS = 4_000;

    private static final int MAX_TRIED = ClusterView.COPIES + 3;
    private static final long BUSY_RETRY_MS = 100;

    /** Until then, only a prompt holder is added. Where all are slow, more copies would make them slower. */
    private static final long TRY_ANYBODY_AFTER_MS = 500;

    private static final long REMEMBER_FULL_MS = 1_000;

    /** A large batch gets this much longer before its holders count as slow. */
    private static final int BYTES_PER_EXTRA_MS = 50_000;

    /**
     * A batch that is safe.
     *
     * @param holders the ids to name in the log, with this node first
     * @param syncedBy the incarnations of those that have synced
     * @param awaited the address of the holder that was heard last
     * @param wasRaced a further holder was asked
     */
    public record Durable(int[] holders, int[] syncedBy, String awaited, boolean wasRaced) {}

    private final Loop loop;
    private final Clock clock;
    private final Messenger messenger;
    private final ClusterView view;
    private final HolderChoice choice;
    private final Map<BatchId, Attempt> attempts = new HashMap<>();
    private final StageDelay delay;
    private final SlowSyncs slowSyncs;
    private long fullUntilMs = Long.MIN_VALUE;

    public Copier(Environment environment, Messenger messenger, ClusterView view) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.messenger = messenger;
        this.view = view;
        this.slowSyncs = environment.diskAccount().slowSyncs();
        this.delay = new StageDelay(clock);
        this.choice = new HolderChoice(view, clock, messenger.health());
        messenger.on(Copy.CopyWanted.class, (from, wanted) -> {
            Attempt attempt = attempts.get(wanted.id());
            if (attempt != null) {
                attempt.onWanted(from);
            }
        });
        messenger.on(Copy.CopyTaken.class, (from, taken) -> {
            Attempt attempt = attempts.get(taken.id());
            if (attempt != null) {
                attempt.onTaken(from);
            }
        });
        messenger.on(Copy.CopyReceipt.class, (from, receipt) -> {
            Attempt attempt = attempts.get(receipt.id());
            choice.onVerdict(from, receipt.id(), receipt.verdict());
            if (attempt != null) {
                attempt.onVerdict(from, receipt.verdict());
            }
        });
    }

    public static MillraceException diskFull() {
        return new MillraceException(
                ErrorCode.DISK_FULL,
                "disks are nearly full; free some space or wait for records to expire",
                REMEMBER_FULL_MS);
    }

    public double delayMs() {
        return delay.expectedMs();
    }

    /** Whether a batch has just failed for lack of room on the other holders. */
    public boolean areHoldersFull() {
        return clock.steadyMs() < fullUntilMs;
    }

    public void copy(Member self, Copy copy, Consumer<Durable> onDurable, Consumer<MillraceException> onFailure) {
        Attempt attempt = new Attempt(self, copy, onDurable, onFailure);
        attempts.put(copy.id(), attempt);
        attempt.start();
    }

    private final class Attempt {
        private final Member self;
        private final Copy copy;
        private final Consumer<Durable> onDurable;
        private final Consumer<MillraceException> onFailure;
        private final long startMs = clock.steadyMs();
        private final StageDelay.Visit visit = delay.begin();
        private final List<Member> tried = new ArrayList<>();
        private final List<Member> synced = new ArrayList<>();

        /** Those that have the batch, whether or not they have synced it. */
        private final Set<String> takers = new HashSet<>();

        private final Map<Member, Copy.Verdict> refusals = new HashMap<>();
        private final List<String> inquired = new ArrayList<>(0);
        private Loop.Timer timer = () -> {};
        private boolean isSynced;
        private boolean wasRaced;
        private String lastHeard = "";

        Attempt(Member self, Copy copy, Consumer<Durable> onDurable, Consumer<MillraceException> onFailure) {
            this.self = self;
            this.copy = copy;
            this.onDurable = onDurable;
            this.onFailure = onFailure;
        }

        void start() {
            tried.add(self);
            if (self.isActive()) {
                takers.add(self.address());
            }
            // A node that is leaving keeps a copy for the queries to run on, but that copy does not count.
            int wanted = ClusterView.COPIES + (self.isActive() ? 0 : 1);
            while (tried.size() < wanted) {
                Member next =
                        choice.pick(self, self.isActive() ? tried : tried.subList(1, tried.size()), tried, List.of());
                if (next == null) {
                    break;
                }
                tried.add(next);
            }
            send(tried);
            PeerHealth health = messenger.health();
            boolean races = view.topology().active().size() > tried.size()
                    && messenger.headway().hasSpareCpu();
            waitFor((races ? health.shortPatienceMs() : health.patienceMs()) + extraMs());
        }

        /** A copy is sent again only when it is known to be lost, since a slow link would only get slower. */
        void onWanted(String from) {
            if (inquired.remove(from)) {
                messenger.send(from, copy);
            }
        }

        void onTaken(String from) {
            lastHeard = from;
            takers.add(from);
            finishIfSafe();
        }

        void onVerdict(String from, Copy.Verdict verdict) {
            lastHeard = from;
            boolean wasOverdue = inquired.remove(from);
            if (!wasOverdue && verdict == Copy.Verdict.SYNCED && !from.equals(self.address())) {
                // It was sent the batch after these were overdue, so the next batch need not wait for them again.
                inquired.forEach(messenger.health()::suspect);
            }
            for (Member holder : List.copyOf(tried)) {
                if (holder.address().equals(from) && holder.isActive() && !synced.contains(holder)) {
                    if (verdict == Copy.Verdict.SYNCED) {
                        onSynced(holder);
                    } else {
                        onRefused(holder, verdict);
                    }
                }
            }
        }

        private void onSynced(Member holder) {
            refusals.remove(holder);
            takers.add(holder.address());
            if (isSynced) {
                finishIfSafe();
                return;
            }
            synced.add(holder);
            if (choice.areEnough(synced)) {
                // Any between the first and the last are in the first one's rack, and must not take the last one's
                // place among the holders.
                while (synced.size() > 2) {
                    synced.remove(1);
                }
                isSynced = true;
                if (!finishIfSafe()) {
                    // The third may be slow, and waiting to find that out would delay the producer.
                    recruit(true);
                }
            }
        }

        private boolean finishIfSafe() {
            if (!isSynced || (HolderChoice.awaitsThird(view) && takers.size() < ClusterView.COPIES && mayFindThird())) {
                return false;
            }
            finish();
            int[] syncedBy = new int[synced.size()];
            for (int i = 0; i < syncedBy.length; i++) {
                syncedBy[i] = synced.get(i).incarnation();
            }
            onDurable.accept(new Durable(holders(), syncedBy, lastHeard, wasRaced));
            return true;
        }

        /** Only the log's word that a node is down counts. This node's own would be wrong just when it is cut off. */
        private boolean mayFindThird() {
            return Stream.concat(tried.stream(), Stream.ofNullable(nextToTry()))
                    .filter(each -> !takers.contains(each.address()) && !refusals.containsKey(each))
                    .map(each -> view.member(each.id()))
                    .anyMatch(each -> each.up() && each.isActive());
        }

        private void onRefused(Member holder, Copy.Verdict verdict) {
            refusals.put(holder, verdict);
            takers.remove(holder.address());
            List<Member> willing = tried.stream()
                    .filter(each -> each.isActive() && !refusals.containsKey(each))
                    .toList();
            if (finishIfSafe() || recruit(true) || choice.areEnough(willing)) {
                return;
            }
            finish();
            if (refusals.containsValue(Copy.Verdict.DISK_FULL)) {
                fullUntilMs = clock.steadyMs() + REMEMBER_FULL_MS;
                onFailure.accept(diskFull());
            } else {
                onFailure.accept(
                        new MillraceException(ErrorCode.OVERLOADED, "the disks of the log are behind", BUSY_RETRY_MS));
            }
        }

        private void waitFor(long delayMs) {
            timer = loop.schedule(delayMs, () -> {
                if (finishIfSafe()) {
                    return;
                }
                long waitedMs = clock.steadyMs() - startMs;
                long giveUpMs = GIVE_UP_MS + slowSyncs.allowanceMs(clock.steadyMs());
                if (waitedMs >= giveUpMs) {
                    finish();
                    onFailure.accept(new MillraceException(
                            ErrorCode.UNAVAILABLE, "too few nodes could store the records; nothing was applied"));
                    return;
                }
                inquired.clear();
                tried.stream()
                        .filter(holder -> !synced.contains(holder) && holder.id() != self.id())
                        .forEach(holder -> inquired.add(holder.address()));
                messenger.sendAll(inquired, new Copy.CopyInquiry(copy.id(), copy.isBulky()));
                recruit(isSynced || waitedMs >= TRY_ANYBODY_AFTER_MS);
                waitFor(Math.min(2 * delayMs, giveUpMs - waitedMs));
            });
        }

        private long extraMs() {
            return copy.rows().length() / BYTES_PER_EXTRA_MS;
        }

        private @Nullable Member nextToTry() {
            List<Member> silent = tried.stream()
                    .filter(each -> !takers.contains(each.address()) && !refusals.containsKey(each))
                    .toList();
            return tried.size() < MAX_TRIED ? choice.pick(self, synced, tried, silent) : null;
        }

        private boolean recruit(boolean evenIfSlow) {
            Member next = nextToTry();
            if (next == null || !(evenIfSlow || choice.isPrompt(next))) {
                return false;
            }
            wasRaced = true;
            tried.add(next);
            send(List.of(next));
            return true;
        }

        private void send(List<Member> holders) {
            List<String> addresses = new ArrayList<>(holders.size());
            for (Member holder : holders) {
                addresses.add(holder.address());
                if (holder.id() != self.id()) {
                    choice.onSent(holder, copy.id(), extraMs());
                }
            }
            messenger.sendAll(addresses, copy);
        }

        /** After those that have it come those that may yet get it. Any that never does will fetch it. */
        private int[] holders() {
            List<Member> ranked = new ArrayList<>(tried);
            ranked.sort((one, other) -> rankOf(one) - rankOf(other));
            int[] ids = new int[Math.min(ranked.size(), ClusterView.COPIES + (self.isActive() ? 0 : 1))];
            for (int i = 0; i < ids.length; i++) {
                ids[i] = ranked.get(i).id();
            }
            return ids;
        }

        private int rankOf(Member holder) {
            if (holder.id() == self.id()) {
                return -1;
            }
            return synced.contains(holder)
                    ? 0
                    : 8
                            + (HolderChoice.awaitsThird(view) && !takers.contains(holder.address()) ? 4 : 0)
                            + (!refusals.isEmpty() && refusals.containsKey(holder) ? 2 : 0)
                            + (Placement.isInNewRack(holder, synced) ? 0 : 1);
        }

        private void finish() {
            visit.end();
            timer.cancel();
            attempts.remove(copy.id());
        }
    }
}

package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends a partial to every replica of its lane, each getting only its own partitions. */
public final class ShardMail {
    /** Replicas that wait for their turn get their pieces once subscribers have had the first replica's results. */
    private static final long LATER_TURNS_MS = 50;

    /** Owners, by the mask of the partitions that they are sent. */
    private record Recipients(Map<Integer, List<String>> atOnce, Map<Integer, List<String>> later) {}

    private final Loop loop;
    private final Messenger messenger;
    private final ClusterView view;
    private final Map<Lane, Recipients> recipientsByLane = new EnumMap<>(Lane.class);
    private final List<LanePartial> held = new ArrayList<>();
    private long layoutVersion = -1;

    public ShardMail(Loop loop, Messenger messenger, ClusterView view) {
        this.loop = loop;
        this.messenger = messenger;
        this.view = view;
    }

    /** An empty partial goes too: a shard never takes silence to mean that nothing matched. */
    public void send(LanePartial partial) {
        Recipients recipients = recipientsOf(partial.lane());
        send(partial, recipients.atOnce());
        if (recipients.later().isEmpty()) {
            return;
        }
        if (view.roles().duties().areSharedOut()) {
            if (held.isEmpty()) {
                loop.schedule(Duties.BACK_MAIL_MS, this::sendHeld);
            }
            held.add(partial);
        } else {
            long waitMs = Math.min(LATER_TURNS_MS, partial.epochEnd() + LATER_TURNS_MS - view.time());
            loop.schedule(Math.max(0, waitMs), () -> send(partial, recipients.later()));
        }
    }

    /** Those for one replica share a packet. A whole second's stay back while its results are being delivered. */
    private void sendHeld() {
        List<LanePartial> due = held.stream().filter(this::isDue).toList();
        held.removeIf(this::isDue);
        due.forEach(partial -> send(partial, recipientsOf(partial.lane()).later()));
        if (!held.isEmpty()) {
            loop.schedule(Duties.BACK_MAIL_MS, this::sendHeld);
        }
    }

    private boolean isDue(LanePartial partial) {
        long sinceEndMs = view.time() - partial.epochEnd();
        return partial.lane() != Lane.WHOLE_SECONDS || sinceEndMs < 0 || sinceEndMs >= Duties.BACK_MAIL_MS;
    }

    private void send(LanePartial partial, Map<Integer, List<String>> ownersByMask) {
        ownersByMask.forEach((mask, owners) -> {
            LanePartial theirs = partial.only(partition -> (mask & 1 << partition) != 0);
            if (!theirs.pieces().isEmpty()) {
                messenger.sendAll(owners, theirs);
            }
        });
    }

    private Recipients recipientsOf(Lane lane) {
        if (layoutVersion != view.layoutVersion()) {
            layoutVersion = view.layoutVersion();
            recipientsByLane.clear();
        }
        return recipientsByLane.computeIfAbsent(
                lane, unused -> new Recipients(ownersOf(lane, true), ownersOf(lane, false)));
    }

    private Map<Integer, List<String>> ownersOf(Lane lane, boolean firstTurn) {
        Map<String, Integer> masks = new TreeMap<>();
        ShardId.allOf(lane).forEach(shard -> {
            for (Member replica : view.replicaMembers(shard.partition())) {
                if (replica.up() && (view.roles().turnOf(replica.address(), shard) == 0) == firstTurn) {
                    masks.merge(replica.address(), 1 << shard.partition(), Integer::sum);
                }
            }
        });
        Map<Integer, List<String>> ownersByMask = new TreeMap<>();
        masks.forEach((owner, mask) ->
                ownersByMask.computeIfAbsent(mask, unused -> new ArrayList<>()).add(owner));
        return ownersByMask;
    }
}

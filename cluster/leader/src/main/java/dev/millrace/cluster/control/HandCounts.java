package dev.millrace.cluster.control;

import dev.millrace.cluster.ticks.PartialSizes;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.RoutePlan.Way;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses which shards' partials go through reducers, and in how many hands. A reducer is one more hop and one more pair of hosts to wait
 * for, so a shard has none unless its bytes or its messages would be too many. See journal/one-route-for-partials.md for the figures.
 */
final class HandCounts {
    /** About 10 ms of merging. */
    private static final long HAND_BYTES = 1 << 20;

    /** Where epochs are short, a hand may take a tenth of a core. */
    private static final long HAND_BYTES_A_MS = 10 << 10;

    /** Dealing and the hop take as long as merging about so many hands. */
    private static final int MOST_HANDS_MERGED_DIRECTLY = 4;

    /** Reducers must cut a shard's merge, or the number of messages, to this part. */
    private static final int LEAST_GAIN = 2;

    /** With fewer, the messages that a hop would save do not make up for it. */
    private static final int LEAST_FOLDERS_FOR_BUNDLES = 8;

    /** Whole seconds send few messages, and their bytes would need several pairs of reducers. */
    private static final int LEAST_FOLDERS_FOR_BUNDLES_OF_SECONDS = 300;

    /** The pace of ticks changes too often for routes to follow it. */
    private static final long USUAL_TICK_MS = 25;

    private static final int FOLDERS_PER_HAND = 2;

    /** Each hand takes two nodes. The rest leave room to choose. */
    private static final int NODES_PER_HAND = 3;

    private static final int MOST_HANDS = 64;
    private static final long SHRINK_AFTER_MS = 10_000;

    /** A plan without its members. */
    record Layout(int seats, List<Way> ways, boolean hasShadows) {}

    /** The counts that are of the whole plan. A lane stands for its bundles, and a shard for whether it is dealt. */
    private enum Overall {
        SEATS,
        SHADOWS
    }

    private record Hands(Lane lane) {}

    private final boolean dealsEverything;

    /** When each count was last needed in full. Never iterated. */
    private final Map<Object, Long> neededAt = new HashMap<>();

    private long ledSince;
    private long time;

    HandCounts(boolean dealsEverything) {
        this.dealsEverything = dealsEverything;
    }

    void keepAllAt(long now) {
        neededAt.clear();
        ledSince = now;
    }

    /** @param sizes of each node that folds */
    Layout review(RoutePlan current, List<PartialSizes> sizes, int nodes, long now) {
        time = now;
        List<Way> bundles = new ArrayList<>();
        List<Way> dealt = new ArrayList<>();
        Map<Lane, List<long[]>> folders = new EnumMap<>(Lane.class);
        sizes.forEach(node -> node.lanes()
                .forEach(own -> folders.computeIfAbsent(own.lane(), absent -> new ArrayList<>())
                        .add(own.bytes())));
        for (Lane lane : Lane.ORDINARY) {
            reviewLane(new Load(lane, folders.getOrDefault(lane, List.of()), nodes), current, bundles, dealt);
        }
        int forBundles =
                bundles.stream().mapToInt(way -> way.seats().get(0) + 1).max().orElse(0);
        int widest = dealt.stream().mapToInt(Way::hands).max().orElse(0);
        int shared = Math.min(dealt.stream().mapToInt(Way::hands).sum(), affordable(sizes.size(), nodes));
        int wanted = Math.min(forBundles + Math.max(widest, shared), nodes * 2 / 5);
        int seats = bundles.isEmpty() && dealt.isEmpty()
                ? 0
                : Math.max(Math.max(forBundles, widest), settle(Overall.SEATS, current.seatCount(), wanted));
        boolean wantsShadows = sizes.size() >= (dealsEverything ? 2 : RoutePlan.LEAST_FOLDERS_FOR_SHADOWS);
        List<Way> ways = new ArrayList<>(bundles);
        ways.addAll(spread(dealt, Math.min(forBundles, seats - widest), seats));
        return new Layout(seats, List.copyOf(ways), holds(Overall.SHADOWS, current.hasShadows(), wantsShadows));
    }

    /**
     * A lane's large shards share one way, with several hands, so that a folder sends each reducer one message. The others share a few
     * <em>bundles</em> of one hand each, if need be.
     */
    private void reviewLane(Load load, RoutePlan current, List<Way> bundles, List<Way> dealt) {
        Way earlier = current.waysOf(load.lane).stream()
                .filter(way -> way.hands() > 1)
                .findFirst()
                .orElse(new Way(load.lane, List.of(), List.of()));
        List<Integer> large = new ArrayList<>();
        for (ShardId shard : ShardId.allOf(load.lane).toList()) {
            int partition = shard.partition();
            if (holds(shard, earlier.partitions().contains(partition), load.isLarge(partition))) {
                large.add(partition);
            }
        }
        int hands = settle(new Hands(load.lane), earlier.hands(), load.hands());
        List<Integer> others = new ArrayList<>(range(0, ClusterView.PARTITIONS));
        if (hands > 0 && !large.isEmpty()) {
            dealt.add(new Way(load.lane, List.copyOf(large), range(0, hands)));
            others.removeAll(large);
        }
        int kept = (int) current.waysOf(load.lane).stream()
                .filter(way -> way.hands() == 1)
                .count();
        int count = Math.min(others.size(), settle(load.lane, kept, load.bundlesFor(others)));
        for (int bundle = 0; bundle < count; bundle++) {
            List<Integer> partitions =
                    others.subList(bundle * others.size() / count, (bundle + 1) * others.size() / count);
            bundles.add(new Way(load.lane, List.copyOf(partitions), List.of(bundle)));
        }
    }

    /** The ways take the seats from the first on in turn, and go round. */
    private static List<Way> spread(List<Way> ways, int first, int seats) {
        List<Way> seated = new ArrayList<>();
        int taken = 0;
        for (Way way : ways) {
            List<Integer> own = range(taken, taken + way.hands()).stream()
                    .map(at -> first + at % (seats - first))
                    .toList();
            seated.add(new Way(way.lane(), way.partitions(), own));
            taken += way.hands();
        }
        return seated;
    }

    /** A count rises at once, but only by half or more, since new reducers are cold. It falls after a while. */
    private int settle(Object count, int kept, int needed) {
        boolean changes = 2 * needed > 3 * kept || time - neededAt.getOrDefault(count, ledSince) >= SHRINK_AFTER_MS;
        if (changes || needed >= kept) {
            neededAt.put(count, time);
        }
        return changes ? needed : kept;
    }

    private boolean holds(Object choice, boolean isKept, boolean isNeeded) {
        return settle(choice, isKept ? 1 : 0, isNeeded ? 1 : 0) > 0;
    }

    private static int affordable(int folders, int nodes) {
        return Math.min(MOST_HANDS, Math.min(folders / FOLDERS_PER_HAND, nodes / NODES_PER_HAND));
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    /** What one epoch of a lane sends. */
    private final class Load {
        final Lane lane;
        private final int folders;
        private final int nodes;
        private final long epochMs;
        private final long handBytes;
        private final long[] bytes = new long[ClusterView.PARTITIONS];
        private final long[] largest = new long[ClusterView.PARTITIONS];

        Load(Lane lane, List<long[]> bytesByFolder, int nodes) {
            this.lane = lane;
            this.nodes = nodes;
            folders = bytesByFolder.size();
            epochMs = lane.closesEveryTick() ? USUAL_TICK_MS : lane.epochMs();
            handBytes = Math.min(HAND_BYTES, HAND_BYTES_A_MS * epochMs);
            for (long[] ofFolder : bytesByFolder) {
                Arrays.setAll(bytes, partition -> bytes[partition] + ofFolder[partition]);
                Arrays.setAll(largest, partition -> Math.max(largest[partition], ofFolder[partition]));
            }
        }

        boolean isLarge(int partition) {
            long hot = bytesIfHot(partition);
            if (!lane.hasWindows() || hot == 0 || dealsEverything) {
                return lane.hasWindows() && hot > 0;
            }
            long all = Arrays.stream(bytes).sum() - bytes[partition] + hot;
            return hot > MOST_HANDS_MERGED_DIRECTLY * handBytes && hot * affordable(folders, nodes) > LEAST_GAIN * all;
        }

        /** For all that the large shards get now, and for any one of them to turn hot. */
        int hands() {
            int[] large = IntStream.range(0, ClusterView.PARTITIONS)
                    .filter(this::isLarge)
                    .toArray();
            if (large.length == 0) {
                return 0;
            }
            long now = IntStream.of(large).mapToLong(each -> bytes[each]).sum();
            long growth = IntStream.of(large)
                    .mapToLong(each -> bytesIfHot(each) - bytes[each])
                    .max()
                    .orElseThrow();
            long wanted = dealsEverything ? MOST_HANDS : 1 + (now + growth) / handBytes;
            return (int) Math.max(2, Math.min(affordable(folders, nodes), wanted));
        }

        /** If its keys turn hot, a pool of folders will each have a piece like the largest. So reducers are in place before. */
        private long bytesIfHot(int partition) {
            return Math.max(bytes[partition], largest[partition] * Math.min(folders, Topology.FIRST_POOL));
        }

        /** With a bundle for each shard there would be no fewer messages. */
        int bundlesFor(List<Integer> partitions) {
            long count = 1 + partitions.stream().mapToLong(each -> bytes[each]).sum() / handBytes;
            if (dealsEverything) {
                return folders == 0 ? 0 : 1;
            }
            long replicas = Math.min(nodes, partitions.size() * ClusterView.COPIES);
            int least = lane.hasSeconds() ? LEAST_FOLDERS_FOR_BUNDLES_OF_SECONDS : LEAST_FOLDERS_FOR_BUNDLES;
            boolean gains = folders >= least
                    && folders * replicas >= LEAST_GAIN * RoutePlan.COPIES * (count * folders + replicas);
            return gains ? (int) count : 0;
        }
    }
}

package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LayoutCache;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each tag, all sound nodes in a rank order, which is also a binary tree. Every node finds the same orders unaided.
 *
 * <p>Windows wait for the slowest node that folds, and every node stores each one's batches in its ticks. So all tags share a first
 * <em>pool</em> of homes, and the next pool, which doubles their number, gets producers only when that has no room. Within a pool the
 * order is by rendezvous hashing, with those that are {@linkplain #isSpared spared} or robbed last.
 */
public final class Homes {
    /** Of requests whose rows have nothing in common. */
    public static final int NO_TAG = 0;

    private static final int TAGS = 1024;

    /**
     * One node's place in one tree.
     *
     * @param rank 0 for the first home. A node that is unsound ranks after all that are in the tree
     * @param ranked all the homes, the first one first
     * @param children where it spills. The tree wraps round, so a leaf has them too
     */
    public record Place(int rank, List<Member> ranked, List<Member> children) {
        public @Nullable Member first() {
            return ranked.isEmpty() ? null : ranked.get(0);
        }
    }

    private final ClusterView view;
    private final String address;
    private final LayoutCache<Int2ObjectMap<Place>> places;
    private final LayoutCache<List<Member>> sound;

    public Homes(ClusterView view, String address) {
        this.view = view;
        this.address = address;
        places = LayoutCache.ofHomes(view, Int2ObjectOpenHashMap::new);
        sound = new LayoutCache<>(
                view,
                () -> view.topology().active().stream().filter(this::isSound).toList());
    }

    static int tagOf(int hash) {
        return hash == 0 ? NO_TAG : 1 + Math.floorMod(hash, TAGS - 1);
    }

    /** This node's. */
    public Place placeIn(int tag) {
        Place place = places.get().get(tag);
        if (place == null) {
            place = placeIn(
                    tag, view.topology().homes().stream().filter(this::isSound).toList(), this::reluctanceOf, address);
            places.get().put(tag, place);
        }
        return place;
    }

    /** The tag's first home apart from this node, or null in a cluster that has none to spare. */
    @Nullable
    String secondFor(int tag) {
        return !view.topology().isSpacious()
                ? null
                : firstPool()
                        .filter(member -> !member.address().equals(address))
                        .min(orderOf(tag, this::reluctanceOf))
                        .map(Member::address)
                        .orElse(null);
    }

    /** This node, if it is a willing member of the first pool. Otherwise those take turns. */
    String forNewcomer(int turn) {
        List<String> willing = firstPool()
                .filter(member -> reluctanceOf(member) == 0)
                .map(Member::address)
                .toList();
        return !view.topology().isSpacious() || willing.isEmpty() || willing.contains(address)
                ? address
                : willing.get(Math.floorMod(HashCommon.mix(address.hashCode()) + turn, willing.size()));
    }

    private Stream<Member> firstPool() {
        return view.topology().homes().stream().filter(this::isSound).limit(Topology.FIRST_POOL);
    }

    /** The nodes that may be sent requests, in order of id. */
    public List<Member> sound() {
        return sound.get();
    }

    /** Voters check every request of the cluster, and all wait for them. Where they are few among many, they are never roomy. */
    boolean isSpared(String node) {
        return sound().size() > 3 * view.voters().size() && view.voters().contains(node);
    }

    boolean isRobbed(String node) {
        Member member = view.member(node);
        return member != null && view.isRobbed(member);
    }

    private int reluctanceOf(Member member) {
        return view.isRobbed(member) ? 2 : isSpared(member.address()) ? 1 : 0;
    }

    boolean isSound(Member member) {
        return member.isAvailable() && !view.isDegraded(member);
    }

    private static Comparator<Member> orderOf(int tag, ToIntFunction<Member> reluctance) {
        return Comparator.comparingInt(reluctance)
                .thenComparingLong(member -> HashCommon.murmurHash3((long) tag << Integer.SIZE | (member.id() + 1)));
    }

    /** The members are in the order of their pools. */
    static Place placeIn(int tag, List<Member> sound, ToIntFunction<Member> reluctance, String address) {
        List<Member> ranked = new ArrayList<>(sound);
        int count = ranked.size();
        Comparator<Member> order = orderOf(tag, reluctance);
        for (int from = 0, to = Topology.FIRST_POOL; from < count; from = to, to *= 2) {
            ranked.subList(from, Math.min(to, count)).sort(order);
        }
        if (count == 0) {
            return new Place(0, ranked, List.of());
        }
        int rank = IntStream.range(0, count)
                .filter(at -> ranked.get(at).address().equals(address))
                .findFirst()
                .orElse(count);
        List<Member> children = IntStream.rangeClosed(1, 3)
                .map(step -> (2 * rank + step) % count)
                .filter(at -> at != rank)
                .distinct()
                .limit(2)
                .mapToObj(ranked::get)
                .toList();
        return new Place(rank, ranked, children);
    }
}

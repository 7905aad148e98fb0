package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level9;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How the active members are spread over the places that can fail as a whole. */
public final class Racks {
    /** With fewer, one has at least half the votes, and the cluster cannot outlive it. */
    private static final int ENOUGH = 3;

    /** Or no host at all. */
    private static final Pattern LOOPBACK = Pattern.compile("|localhost|127(\\.\\d+){3}|\\[[0:]*:0*1]");

    private final Map<String, Long> sizes;
    private final long working;

    Racks(List<Member> active) {
        sizes = active.stream().collect(Collectors.groupingBy(Member::rack, Collectors.counting()));
        working = count(active.stream().filter(Member::up).toList());
    }

    /**
     * The rack of a member that starts now. One that was given none reports its own address, and shares a rack with the others of its host.
     * Loopback is for trying a cluster out, so each node there stands for a machine.
     */
    public static String of(String address, String reported, ClusterView view) {
        String host =
                address.substring(0, Math.max(0, address.lastIndexOf(':'))).toLowerCase(Locale.ROOT);
        return reported.equals(address)
                        && groupsByHost(view)
                        && !LOOPBACK.matcher(host).matches()
                ? host
                : reported;
    }

    /** The active members that share a host, and are still in the racks of their own that an earlier edition gave them. */
    static List<String> yetToBeGrouped(ClusterView view) {
        List<Member> active = view.topology().active();
        Function<Member, String> due = member -> of(member.address(), member.rack(), view);
        Map<String, Long> counts = active.stream().collect(Collectors.groupingBy(due, Collectors.counting()));
        return active.stream()
                .filter(member ->
                        !due.apply(member).equals(member.rack()) && counts.getOrDefault(due.apply(member), 0L) > 1)
                .map(Member::address)
                .toList();
    }

    private static boolean groupsByHost(ClusterView view) {
        return view.follows(Level9.NODES_ARE_GROUPED_BY_HOST);
    }

    public static long count(Collection<Member> members) {
        return members.stream().map(Member::rack).distinct().count();
    }

    /** Whether these members are all in one rack, though the cluster has another. */
    public boolean areCrowded(List<Member> group) {
        if (sizes.size() < 2 || group.isEmpty()) {
            return false;
        }
        for (Member member : group) {
            if (!member.rack().equals(group.get(0).rack())) {
                return false;
            }
        }
        return true;
    }

    /** Whether what only these members hold would go with a rack whose loss the cluster is to survive, while another rack could hold it. */
    public boolean wouldLose(List<Member> holders) {
        return sizes.size() >= ENOUGH && working > 1 && areCrowded(holders);
    }

    /** Whether so many voters would give one rack most of the votes, where three would not. */
    public boolean areTooFewFor(int voters) {
        return sizes.size() >= ENOUGH
                && sizes.values().stream()
                                .mapToLong(size -> Math.min(size, voters / 2))
                                .sum()
                        < voters;
    }

    /** Whether the member's rack has other active members. */
    public boolean isShared(Member member) {
        return sizes.getOrDefault(member.rack(), 0L) > 1;
    }
}

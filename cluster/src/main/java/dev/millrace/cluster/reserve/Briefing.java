package dev.millrace.cluster.reserve;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a reserve knows of the cluster.
 *
 * @param self its own entry, which may be that of an earlier start
 * @param contacts a few working nodes, the best first
 */
record Briefing(@Nullable Member self, @Nullable String leader, List<Member> contacts) {
    private static final int CONTACTS = 3;

    /** Reserves are dealt out over the working nodes. Those of one node scatter if it fails. */
    static Briefing of(String address, ClusterView view, @Nullable String leader) {
        Member self = view.member(address);
        List<Member> working = view.roles().active();
        List<Member> contacts = new ArrayList<>();
        int turn = self == null ? address.hashCode() : self.id();
        for (int step = 0; step < working.size() && contacts.size() < CONTACTS; step++) {
            int place = step == 0 ? turn : turn + turn / working.size() + step;
            Member member = working.get(Math.floorMod(place, working.size()));
            if (member.up() && !contacts.contains(member)) {
                contacts.add(member);
            }
        }
        return new Briefing(self, leader, contacts);
    }
}

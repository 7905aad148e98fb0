package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The members, which of them vote, how each is doing, and whose rows each expects. */
final class MemberPart implements ViewPart {
    private final ClusterView view;

    final List<Member> byId = new ArrayList<>();
    final Map<String, Member> byAddress = new HashMap<>();
    final Map<Integer, Change.DeclaredLost> declarations = new TreeMap<>();
    final Map<Integer, Set<Stranded.Sender>> senders = new TreeMap<>();
    /** By member id, those of its senders that are not the usual one. */
    final Map<Integer, Map<Stranded.Sender, Expectation>> expectations = new TreeMap<>();
    /** By stream, how many senders all members have for it. */
    final Map<Integer, Integer> senderCounts = new HashMap<>();

    /** By member id, the streams of its senders, in order. Each sign of a stall asks for them. */
    private final Map<Integer, int[]> streamIds = new HashMap<>();

    List<String> voters = List.of();
    List<Integer> returning = List.of();
    List<Integer> slow = List.of();
    List<Integer> robbed = List.of();
    long robbedVersion;
    List<Absence> absences = List.of();
    List<Stranded> stranded = List.of();
    long standingsSinceTick;

    MemberPart(ClusterView view) {
        this.view = view;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.MemberChanged.class, changed -> put(changed.member()));
        changes.on(Change.DeclaredLost.class, declared -> declarations.putIfAbsent(declared.memberId(), declared));
        changes.on(Change.VotersChanged.class, changed -> voters = changed.addresses());
        changes.on(Change.ReturningChanged.class, changed -> returning = changed.memberIds());
        changes.on(Change.SlowChanged.class, changed -> slow = changed.memberIds());
        changes.on(Change.RobbedChanged.class, changed -> setRobbed(changed.memberIds()));
        changes.on(Change.AbsencesChanged.class, changed -> absences = changed.absences());
        changes.on(Change.StrandedChanged.class, changed -> stranded = changed.stranded());
        changes.on(Change.StreamsServed.class, this::replaceSenders);
        changes.on(Change.SendersChanged.class, this::changeSenders);
        changes.on(Change.ExpectationsChanged.class, this::changeExpectations);
        changes.on(
                Change.SenderFinished.class, finished -> senders.keySet().forEach(id -> strike(id, finished.sender())));
    }

    private void setRobbed(List<Integer> ids) {
        robbed = ids;
        robbedVersion++;
    }

    private void put(Member member) {
        if (member.id() == byId.size()) {
            byId.add(member);
        }
        if (byId.set(member.id(), member).standing() != member.standing()) {
            standingsSinceTick = view.tickIndex() + 1;
        }
        byAddress.put(member.address(), member);
        if (!member.isLost()) {
            declarations.remove(member.id());
        }
    }

    private void replaceSenders(Change.StreamsServed served) {
        changeSenders(new Change.SendersChanged(
                served.memberId(),
                served.streamIds().stream().map(Stranded.Sender::anyOf).toList(),
                List.copyOf(senders.getOrDefault(served.memberId(), Set.of()))));
    }

    private void changeSenders(Change.SendersChanged changed) {
        Set<Stranded.Sender> own = senders.computeIfAbsent(changed.memberId(), id -> new LinkedHashSet<>());
        changed.removed().forEach(sender -> strike(changed.memberId(), sender));
        changed.added().forEach(sender -> count(sender, own.add(sender) ? 1 : 0));
        streamIds.remove(changed.memberId());
    }

    IntStream streamIdsOf(int memberId) {
        return Arrays.stream(streamIds.computeIfAbsent(
                memberId,
                id -> senders.getOrDefault(id, Set.of()).stream()
                        .mapToInt(Stranded.Sender::streamId)
                        .distinct()
                        .sorted()
                        .toArray()));
    }

    private void strike(int memberId, Stranded.Sender sender) {
        Set<Stranded.Sender> own = senders.get(memberId);
        if (own != null && own.remove(sender)) {
            count(sender, -1);
            streamIds.remove(memberId);
            expect(memberId, Expectation.usualOf(sender));
        }
    }

    private void changeExpectations(Change.ExpectationsChanged changed) {
        Set<Stranded.Sender> listed = senders.getOrDefault(changed.memberId(), Set.of());
        changed.expectations().stream()
                .filter(expectation -> listed.contains(expectation.sender()))
                .forEach(expectation -> expect(changed.memberId(), expectation));
    }

    private void expect(int memberId, Expectation expectation) {
        Map<Stranded.Sender, Expectation> own = expectations.computeIfAbsent(memberId, id -> new LinkedHashMap<>());
        if (expectation.equals(Expectation.usualOf(expectation.sender()))) {
            own.remove(expectation.sender());
        } else {
            own.put(expectation.sender(), expectation);
        }
        expectations.remove(memberId, Map.of());
    }

    private void count(Stranded.Sender sender, int step) {
        senderCounts.merge(sender.streamId(), step, Integer::sum);
        senderCounts.remove(sender.streamId(), 0);
    }

    boolean hasActiveHolder(TickBatch batch) {
        for (int id : batch.holders()) {
            if (id < byId.size() && byId.get(id).isActive()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.add(new Change.VotersChanged(voters));
        changes.add(new Change.ReturningChanged(returning));
        changes.add(new Change.SlowChanged(slow));
        if (!robbed.isEmpty()) {
            changes.add(new Change.RobbedChanged(robbed));
        }
        changes.add(new Change.AbsencesChanged(absences));
        changes.add(new Change.StrandedChanged(stranded));
        byId.forEach(member -> changes.add(new Change.MemberChanged(member)));
        changes.addAll(declarations.values());
        senders.forEach((id, own) -> changes.add(new Change.SendersChanged(id, List.copyOf(own), List.of())));
        expectations.forEach((id, own) -> changes.add(new Change.ExpectationsChanged(id, List.copyOf(own.values()))));
    }

    @Override
    public void clear() {
        byId.clear();
        byAddress.clear();
        declarations.clear();
        senders.clear();
        expectations.clear();
        senderCounts.clear();
        streamIds.clear();
        voters = List.of();
        returning = List.of();
        slow = List.of();
        setRobbed(List.of());
        absences = List.of();
        stranded = List.of();
    }
}

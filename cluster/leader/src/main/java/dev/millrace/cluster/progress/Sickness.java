package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells an operator which nodes results are waiting for, and because of which producers. */
final class Sickness {
    private static final int MOST_NAMED = 10;

    private final ClusterView view;
    private final ProducerProgress producers;
    private final Silences silences;

    Sickness(ClusterView view, ProducerProgress producers, Silences silences) {
        this.view = view;
        this.producers = producers;
        this.silences = silences;
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        for (Member member : view.members()) {
            if (view.stranded().stream().anyMatch(rows -> rows.memberId() == member.id())) {
                problems.add("Results are marked, since rows may be waiting for " + member.address() + "."
                        + producersOf(member) + " Start it again, or declare it lost.");
            } else if (silences.stateOf(member) != Silences.State.HEARD
                    && !view.isDeclaredLost(member)
                    && !view.sendersOf(member).isEmpty()) {
                problems.add("Results may wait for " + member.address() + ", which is silent." + producersOf(member));
            }
        }
        return problems;
    }

    private String producersOf(Member member) {
        Set<Sender> senders = view.sendersOf(member);
        String named = senders.stream().limit(MOST_NAMED).map(this::describe).collect(Collectors.joining(", "));
        String more = senders.size() > MOST_NAMED ? " and " + (senders.size() - MOST_NAMED) + " more" : "";
        return senders.isEmpty() ? "" : " No other node has heard from " + named + more + ".";
    }

    private String describe(Sender sender) {
        String who = sender.producer() == Sender.UNNAMED
                ? "producers with no id"
                : producers.idOf(sender.producer()).orElse("a new producer");
        return who + " (" + view.catalog().stream(sender.streamId()).name().written() + ")";
    }
}

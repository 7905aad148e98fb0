package dev.millrace.cluster.log.segments;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks nodes in turn for something that any of them may have. */
public final class AskInTurn {
    private static final int FIRST_WAVE = 4;

    /** What came of asking, when nobody had it. */
    public interface Failure {
        void accept(boolean allDenied);
    }

    /**
     * One thing to ask for.
     *
     * @param hasIt whether a reply ends the search
     * @param denies whether a reply proves that its sender lacks the thing
     */
    public record Question<R>(
            Record request, Class<R> replyType, long timeoutMs, Predicate<R> hasIt, Predicate<R> denies) {}

    private final Messenger messenger;
    private final ClusterView view;

    public AskInTurn(Messenger messenger, ClusterView view) {
        this.messenger = messenger;
        this.view = view;
    }

    /** Keeps the given order, except that this node goes first and any that seem to be down or slow go last. */
    public <R> void ask(List<String> nodes, Question<R> question, Consumer<R> onFound, Failure otherwise) {
        List<String> inOrder = new ArrayList<>(nodes);
        inOrder.sort(Comparator.comparing((String node) -> !node.equals(messenger.address()))
                .thenComparing(this::seemsDown)
                .thenComparing(node -> !messenger.health().isPrompt(node)));
        askNext(inOrder.iterator(), question, true, onFound, otherwise);
    }

    /** For many nodes, most of which will say no. A few are asked at once, and then all the rest, so silent ones cost two timeouts at most. */
    public <R> void askWidely(List<String> nodes, Question<R> question, Consumer<R> onFound, Failure otherwise) {
        int first = Math.min(nodes.size(), FIRST_WAVE);
        askAtOnce(
                nodes.subList(0, first),
                question,
                onFound,
                firstDenied -> askAtOnce(
                        nodes.subList(first, nodes.size()),
                        question,
                        onFound,
                        restDenied -> otherwise.accept(firstDenied && restDenied)));
    }

    private <R> void askAtOnce(List<String> nodes, Question<R> question, Consumer<R> onFound, Failure otherwise) {
        if (nodes.isEmpty()) {
            otherwise.accept(true);
            return;
        }
        var wave = new Object() {
            int awaited = nodes.size();
            boolean allDenied = true;
            boolean found;
        };
        for (String node : nodes) {
            askNext(
                    List.of(node).iterator(),
                    question,
                    true,
                    reply -> {
                        if (!wave.found) {
                            wave.found = true;
                            onFound.accept(reply);
                        }
                    },
                    denied -> {
                        wave.allDenied &= denied;
                        if (--wave.awaited == 0) {
                            otherwise.accept(wave.allDenied);
                        }
                    });
        }
    }

    private <R> void askNext(
            Iterator<String> nodes, Question<R> question, boolean allDenied, Consumer<R> onFound, Failure otherwise) {
        if (!nodes.hasNext()) {
            otherwise.accept(allDenied);
            return;
        }
        String node = nodes.next();
        messenger.ask(
                node,
                question.request(),
                question.replyType(),
                question.timeoutMs(),
                reply -> {
                    if (question.hasIt().test(reply)) {
                        onFound.accept(reply);
                    } else {
                        askNext(nodes, question, allDenied && question.denies().test(reply), onFound, otherwise);
                    }
                },
                () -> {
                    messenger.health().suspect(node);
                    askNext(nodes, question, false, onFound, otherwise);
                });
    }

    private boolean seemsDown(String node) {
        Member member = view.member(node);
        return member == null || !member.up();
    }
}

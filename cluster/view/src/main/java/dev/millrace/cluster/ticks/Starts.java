package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.engine.time.rules.Level8;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Compares the starts that are running with those that the log knows. A consent to a loss ends when the log admits another start, but a
 * start runs and answers before that. Before the eighth edition no consent ends, and nobody is asked.
 */
public final class Starts {
    private static final long ANSWER_WITHIN_MS = 700;
    private static final long LOOK_GAP_MS = 20;

    /** From the eighth edition. */
    record WhichStart() {}

    record RunningStart(long id) {}

    private final Loop loop;
    private final Messenger messenger;
    private final ClusterView view;

    public Starts(Environment environment, Messenger messenger, ClusterView view, long ownId) {
        loop = environment.loop();
        this.messenger = messenger;
        this.view = view;
        messenger.answer(
                WhichStart.class, RunningStart.class, (from, question, reply) -> reply.accept(new RunningStart(ownId)));
    }

    /** Whether the log has admitted every start that can have answered for these members so far. Those that are written off do not count. */
    public void areAdmitted(List<Member> members, Consumer<Boolean> then) {
        if (!view.follows(Level8.STARTS_ARE_CHECKED_FOR_ADMISSION)) {
            then.accept(true);
            return;
        }
        List<Member> asked = members.stream()
                .filter(member -> !member.isReserve() && !view.isWrittenOff(member))
                .toList();
        ask(asked, running -> then.accept(running.size() == asked.size() && areInView(running)));
    }

    /** Goes on once, when the log has admitted every start that answers, or when the time is up. */
    public void awaitAdmissions(long withinMs, Runnable then) {
        if (!view.follows(Level8.STARTS_ARE_CHECKED_FOR_ADMISSION)) {
            then.run();
            return;
        }
        Wait wait = new Wait(withinMs, then);
        ask(
                view.members().stream()
                        .filter(member -> !view.isDeclaredLost(member))
                        .toList(),
                wait::look);
    }

    private boolean areInView(Map<String, Long> running) {
        return running.entrySet().stream().allMatch(start -> {
            Member member = view.member(start.getKey());
            return member != null && member.startId() == start.getValue();
        });
    }

    /** Gives the start at each address that answers. */
    private void ask(List<Member> members, Consumer<Map<String, Long>> then) {
        Map<String, Long> running = new HashMap<>();
        Set<Member> awaited = new HashSet<>(members);
        if (members.isEmpty()) {
            then.accept(running);
        }
        for (Member member : members) {
            Runnable done = () -> {
                if (awaited.remove(member) && awaited.isEmpty()) {
                    then.accept(running);
                }
            };
            Consumer<RunningStart> onAnswer = start -> {
                running.put(member.address(), start.id());
                done.run();
            };
            messenger.ask(member.address(), new WhichStart(), RunningStart.class, ANSWER_WITHIN_MS, onAnswer, done);
        }
    }

    private final class Wait {
        private final Runnable then;
        private boolean isOver;

        Wait(long withinMs, Runnable then) {
            this.then = then;
            loop.schedule(withinMs, this::end);
        }

        void look(Map<String, Long> running) {
            if (isOver || areInView(running)) {
                end();
            } else {
                loop.schedule(LOOK_GAP_MS, () -> look(running));
            }
        }

        private void end() {
            if (!isOver) {
                isOver = true;
                then.run();
            }
        }
    }
}

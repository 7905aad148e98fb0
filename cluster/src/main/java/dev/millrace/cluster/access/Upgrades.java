package dev.millrace.cluster.access;

import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds out which build each member runs. Use it on the loop. */
public final class Upgrades {
    private static final long REPLY_WITHIN_MS = 2000;
    private static final long FRESH_FOR_MS = 2 * REPLY_WITHIN_MS;

    record AskBuild() {}

    /** The build is null if the node did not answer. */
    public record NodeBuild(String address, @Nullable Build build) {}

    /** The cluster's level, and its members but for those that have left and are silent. */
    public record Status(int level, List<NodeBuild> nodes, List<Outdated.Query> outdated) {
        public Status(int level, List<NodeBuild> nodes) {
            this(level, nodes, List.of());
        }

        /**
         * The level that finalizing leads to, which may be the present one.
         *
         * @throws MillraceException if it could shut a member out
         */
        int finalLevel() {
            int highest = nodes.stream()
                    .mapToInt(
                            node -> node.build() == null ? level : node.build().level())
                    .reduce(level, Math::max);
            for (NodeBuild node : highest > level ? nodes : List.<NodeBuild>of()) {
                if (node.build() == null) {
                    throw new MillraceException(
                            ErrorCode.BAD_REQUEST,
                            node.address() + " does not answer. Start it with the new release, or declare it lost");
                } else if (node.build().level() < highest) {
                    throw new MillraceException(
                            ErrorCode.BAD_REQUEST,
                            node.address() + " still runs " + node.build().release()
                                    + ". Restart it with the new release");
                }
            }
            return highest;
        }
    }

    private final Clock clock;
    private final Messenger messenger;
    private final Ticks ticks;
    private final Outdated outdated;

    Upgrades(Clock clock, Messenger messenger, Ticks ticks, Outdated outdated) {
        this.clock = clock;
        this.outdated = outdated;
        this.messenger = messenger;
        this.ticks = ticks;
        messenger.answer(AskBuild.class, Build.class, (from, request, reply) -> reply.accept(Build.THIS));
    }

    /** The search can take long, so it comes first. The builds are then fresh when the reply is acted on. */
    void status(CompletableFuture<Status> reply) {
        ticks.answerAfterFreshTick(() -> search(reply), reply::completeExceptionally);
    }

    /** For the leader. The request may have been held for long, and a member may have gone back to the older release meanwhile. */
    void ifAllSpeak(int level, Runnable then) {
        if (level <= ticks.view().level()) {
            then.run();
            return;
        }
        askMembers(
                nodes -> {
                    if (nodes.stream()
                            .allMatch(
                                    node -> node.build() != null && node.build().level() >= level)) {
                        then.run();
                    }
                },
                () -> {});
    }

    private void search(CompletableFuture<Status> reply) {
        outdated.find(
                found -> askMembers(
                        nodes -> reply.complete(new Status(ticks.view().level(), nodes, found)),
                        () -> reply.completeExceptionally(new MillraceException(
                                ErrorCode.UNAVAILABLE, "this node was held up while it asked the others; ask again"))),
                reply::completeExceptionally);
    }

    private void askMembers(Consumer<List<NodeBuild>> then, Runnable onStale) {
        long askedAtMs = clock.steadyMs();
        List<Member> members = ticks.view().members().stream()
                .filter(member -> member.up() || member.isActive())
                .toList();
        List<NodeBuild> nodes = new ArrayList<>();
        Consumer<NodeBuild> note = node -> {
            nodes.add(node);
            if (nodes.size() == members.size()) {
                nodes.sort(Comparator.comparing(NodeBuild::address));
                if (clock.steadyMs() - askedAtMs > FRESH_FOR_MS) {
                    onStale.run();
                } else {
                    then.accept(nodes);
                }
            }
        };
        for (Member member : members) {
            messenger.ask(
                    member.address(),
                    new AskBuild(),
                    Build.class,
                    REPLY_WITHIN_MS,
                    build -> note.accept(new NodeBuild(member.address(), build)),
                    () -> note.accept(new NodeBuild(member.address(), null)));
        }
    }
}

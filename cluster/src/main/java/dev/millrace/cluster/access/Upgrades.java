package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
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
    private static final int MOST_SEARCHES = 8;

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

    private final Messenger messenger;
    private final Ticks ticks;
    private final WorkQueue searches;

    Upgrades(Messenger messenger, Ticks ticks, WorkQueue searches) {
        this.searches = searches;
        this.messenger = messenger;
        this.ticks = ticks;
        messenger.answer(AskBuild.class, Build.class, (from, request, reply) -> reply.accept(Build.THIS));
    }

    void status(CompletableFuture<Status> reply) {
        ticks.answerAfterFreshTick(() -> askMembers(reply), reply::completeExceptionally);
    }

    private void addOutdated(List<NodeBuild> nodes, CompletableFuture<Status> reply) {
        if (searches.size() >= MOST_SEARCHES) {
            reply.completeExceptionally(
                    new MillraceException(ErrorCode.UNAVAILABLE, "this node is busy with other such requests"));
            return;
        }
        int level = ticks.view().level();
        Outdated.find(ticks.view(), searches, outdated -> reply.complete(new Status(level, nodes, outdated)));
    }

    private void askMembers(CompletableFuture<Status> reply) {
        List<Member> members = ticks.view().members().stream()
                .filter(member -> member.up() || member.isActive())
                .toList();
        List<NodeBuild> nodes = new ArrayList<>();
        Consumer<NodeBuild> note = node -> {
            nodes.add(node);
            if (nodes.size() == members.size()) {
                nodes.sort(Comparator.comparing(NodeBuild::address));
                addOutdated(nodes, reply);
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

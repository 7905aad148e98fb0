package dev.millrace.rivals;

import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Each tag's records are matched and folded at its first home, however busy that is. */
final class StaticPlacement implements Router {
    private final Context node;

    StaticPlacement(Context node) {
        this.node = node;
    }

    @Override
    public @Nullable Member choose(Job job) {
        return job.hops() == 0 ? betterHome(job.tag()) : null;
    }

    @Override
    public boolean keepsTaker(Job job, double takerDelayMs) {
        return true;
    }

    @Override
    public void findHome(Move move, Consumer<@Nullable Member> then) {
        then.accept(betterHome(move.tag()));
    }

    private @Nullable Member betterHome(int tag) {
        return isFirstHome(tag) ? null : node.homes().placeIn(tag).first();
    }

    @Override
    public boolean isHomeEnough(int tag, boolean sendsLittle) {
        return isFirstHome(tag);
    }

    private boolean isFirstHome(int tag) {
        return node.homes().placeIn(tag).rank() == 0;
    }
}

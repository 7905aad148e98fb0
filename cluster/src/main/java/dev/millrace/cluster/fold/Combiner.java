package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The combine step: merges the partials that come within a few milliseconds, so that each shard gets one. */
public final class Combiner {
    private static final long GATHER_MS = 6;
    private static final int MOST_HELD = 1024;

    public record CombineRequest(LanePartial partial) {}

    /** The partial has gone on to the shards. */
    public record Combined(double backlogMs) {}

    private static final class Gathering {
        final List<LanePartial> partials = new ArrayList<>();
        final List<Consumer<Combined>> replies = new ArrayList<>();
        final LongSet covered = new LongOpenHashSet();
    }

    private record EpochName(String lane, long end) {}

    private final Loop loop;
    private final TickLink ticks;
    private final FoldStage stage;
    private final ShardMail mail;
    private final Map<EpochName, Gathering> gatherings = new HashMap<>();
    private int held;
    private long batchesCombined;

    public Combiner(Loop loop, Messenger messenger, TickLink ticks, FoldStage stage, ShardMail mail) {
        this.loop = loop;
        this.ticks = ticks;
        this.stage = stage;
        this.mail = mail;
        messenger.answer(
                CombineRequest.class, Combined.class, (from, request, reply) -> take(request.partial(), reply));
    }

    public long batchesCombined() {
        return batchesCombined;
    }

    private void take(LanePartial partial, Consumer<Combined> reply) {
        if (held >= MOST_HELD) {
            return;
        }
        ticks.hurry();
        Gathering gathering =
                gatherings.computeIfAbsent(new EpochName(partial.lane().name(), partial.epochEnd()), name -> {
                    loop.schedule(GATHER_MS, () -> pass(Objects.requireNonNull(gatherings.remove(name))));
                    return new Gathering();
                });
        if (Arrays.stream(partial.covered()).noneMatch(gathering.covered::contains)) {
            Arrays.stream(partial.covered()).forEach(gathering.covered::add);
            gathering.partials.add(partial);
            gathering.replies.add(reply);
            held++;
        }
    }

    private void pass(Gathering gathering) {
        stage.combine(gathering.partials, merged -> {
            merged.forEach(mail::send);
            held -= gathering.partials.size();
            batchesCombined += gathering.covered.size();
            Combined ack = new Combined(stage.backlogMs());
            gathering.replies.forEach(reply -> reply.accept(ack));
        });
    }
}

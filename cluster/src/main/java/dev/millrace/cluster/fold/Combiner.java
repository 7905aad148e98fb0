package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Tick;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The combine step: merges the partials that come within a few milliseconds, so that each shard gets one. */
public final class Combiner {
    private static final long GATHER_MS = 6;

    /** One that gets all of a tick's partials knows when it has them, and so can afford to wait longer. */
    private static final long GATHER_TICK_MS = 20;

    private static final int MOST_HELD = 1024;

    public record CombineRequest(LanePartial partial) {}

    /** The partial has gone on to the shards. */
    public record Combined(double backlogMs) {}

    private static final class Gathering {
        final List<LanePartial> partials = new ArrayList<>();
        final List<Consumer<Combined>> replies = new ArrayList<>();
        final LongSet covered = new LongOpenHashSet();
        Loop.Timer timer = () -> {};
    }

    private record EpochName(String lane, long end) {}

    private final Loop loop;
    private final TickLink ticks;
    private final FoldStage stage;
    private final ShardMail mail;
    private final BooleanSupplier fewFolders;
    private final Map<EpochName, Gathering> gatherings = new HashMap<>();
    private int held;
    private long batchesCombined;

    public Combiner(
            Loop loop,
            Messenger messenger,
            TickLink ticks,
            FoldStage stage,
            ShardMail mail,
            BooleanSupplier fewFolders) {
        this.fewFolders = fewFolders;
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
        EpochName name = new EpochName(partial.lane().name(), partial.epochEnd());
        boolean getsWholeTick = partial.lane().closesEveryTick() && fewFolders.getAsBoolean();
        Gathering gathering = gatherings.computeIfAbsent(name, unused -> new Gathering());
        if (gathering.partials.isEmpty()) {
            gathering.timer = loop.schedule(getsWholeTick ? GATHER_TICK_MS : GATHER_MS, () -> pass(name));
        }
        if (Arrays.stream(partial.covered()).noneMatch(gathering.covered::contains)) {
            Arrays.stream(partial.covered()).forEach(gathering.covered::add);
            gathering.partials.add(partial);
            gathering.replies.add(reply);
            held++;
        }
        if (getsWholeTick && coversItsTick(gathering)) {
            pass(name);
        }
    }

    private boolean coversItsTick(Gathering gathering) {
        LanePartial first = gathering.partials.get(0);
        Tick tick = ticks.recent(first.newestTickIndex());
        return tick != null
                && tick.batches().stream()
                                .filter(batch -> batch.concerns(first.lane()))
                                .count()
                        == gathering.covered.size();
    }

    private void pass(EpochName name) {
        Gathering gathering = Objects.requireNonNull(gatherings.remove(name));
        gathering.timer.cancel();
        stage.combine(gathering.partials, merged -> {
            merged.forEach(mail::send);
            held -= gathering.partials.size();
            batchesCombined += gathering.covered.size();
            Combined ack = new Combined(stage.backlogMs());
            gathering.replies.forEach(reply -> reply.accept(ack));
        });
    }
}

package dev.millrace.cluster.routing;

import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Folds the jobs that other nodes route here. */
final class HopService {
    private final BatchSource source;
    private final FoldStage stage;
    private final ShardMail mail;
    private final Supplier<Load> load;
    private final LongConsumer onHop;
    private long rowsRun;

    HopService(
            Messenger messenger,
            BatchSource source,
            FoldStage stage,
            ShardMail mail,
            LongConsumer onHop,
            Supplier<Load> load) {
        this.onHop = onHop;
        this.load = load;
        this.source = source;
        this.stage = stage;
        this.mail = mail;
        messenger.answer(Hop.class, Hop.HopAck.class, (from, hop, reply) -> take(hop, reply));
        messenger.answer(Neighbourhood.LoadProbe.class, Load.class, (from, probe, reply) -> {
            stage.prepare();
            reply.accept(load.get());
        });
    }

    long rowsRun() {
        return rowsRun;
    }

    void fold(List<LoadedBatch> batches, boolean spare, Runnable done) {
        if (spare) {
            stage.foldAlone(batches, TickBatch.ORDINARY_LANES, partials -> {
                partials.forEach(mail::send);
                done.run();
            });
        } else {
            stage.fold(batches, done);
        }
    }

    private void take(Hop hop, Consumer<Hop.HopAck> reply) {
        List<LoadedBatch> batches = new ArrayList<>();
        for (Hop.Cargo cargo : hop.batches()) {
            Bytes rows = cargo.rows() != null
                    ? cargo.rows()
                    : source.cached(cargo.ref().batch().id());
            if (rows == null || stage.isFull()) {
                reply.accept(new Hop.HopAck(false, load.get()));
                return;
            }
            batches.add(new LoadedBatch(cargo.ref(), rows));
        }
        onHop.accept(batches.get(0).ref().acceptedAt());
        fold(batches, hop.spare(), () -> {
            rowsRun += batches.stream()
                    .mapToLong(batch -> batch.ref().batch().rowCount())
                    .sum();
            reply.accept(new Hop.HopAck(true, load.get()));
        });
        stage.run();
    }
}

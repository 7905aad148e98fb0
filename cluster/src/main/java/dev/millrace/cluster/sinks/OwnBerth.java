package dev.millrace.cluster.sinks;

import dev.millrace.cluster.alarms.RaisedAlarms;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Name;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For a sink that is in the view under its own name. */
record OwnBerth(Ticks ticks, Delivery delivery, RaisedAlarms alarms) implements Berth {
    @Override
    public @Nullable Sink current(Sink sink) {
        return ticks.view().sinks().get(sink.name());
    }

    @Override
    public SinkNotes notesOf(Sink sink) {
        return ticks.view().sinks().notesOf(sink.name());
    }

    @Override
    public void move(Submission.MoveSink move, SinkNotes notes, Consumer<Boolean> then) {
        boolean hasNews = ticks.view().follows(Level8.SINKS_KEEP_NOTES)
                && !notes.equals(ticks.view().sinks().notesOf(move.sink()));
        ticks.submit(
                hasNews ? new Submission.MoveNotedSink(move, notes) : move,
                outcome -> then.accept(outcome instanceof Outcome.Done));
    }

    @Override
    public void fail(Submission.FailSink failure, Runnable then) {
        ticks.submit(failure, outcome -> then.run());
    }

    @Override
    public void subscribe(Cursor cursor, long reachedAt, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        delivery.subscribe(List.of(cursor), subscriber, reply);
    }

    @Override
    public void read(Name alarm, @Nullable Lookup lookup, CompletableFuture<List<ResultLine>> reply) {
        alarms.readForCluster(alarm.key(), lookup, reply);
    }

    @Override
    public Sender newSender(SinkHost.Context context, Sink sink, Tenure tenure, Poster.Owner owner) {
        return new Poster(context, sink, tenure, owner);
    }

    @Override
    public boolean asksReceiver() {
        return true;
    }
}

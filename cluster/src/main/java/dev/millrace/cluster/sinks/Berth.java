package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How an {@link Attempt} reaches the log, the results and the receiver. A sink of one query has its own ways, and a {@link Branch} shares them. */
interface Berth {
    /** Takes one attempt's posts to the receiver. */
    interface Sender {
        /** The view has a tick that was committed after this time of the steady clock. */
        void onConfirmed(long askedAtMs);

        void post(long movedAt, Bytes body, Runnable onReceived);
    }

    /** As the view has it now. */
    @Nullable
    Sink current(Sink sink);

    SinkNotes notesOf(Sink sink);

    /** It then says whether the log has taken the move. */
    void move(Submission.MoveSink move, SinkNotes notes, Consumer<Boolean> then);

    void fail(Submission.FailSink failure, Runnable then);

    /** The cursor stands at about {@code reachedAt} in the log's time. */
    void subscribe(Cursor cursor, long reachedAt, Subscriber subscriber, CompletableFuture<Subscription> reply);

    /** With no lookup, it gives all that is raised. */
    void read(Name alarm, @Nullable Lookup lookup, CompletableFuture<List<ResultLine>> reply);

    Sender newSender(SinkHost.Context context, Sink sink, Tenure tenure, Poster.Owner owner);

    /** Whether it asks Alertmanager what fires and when it started. If not, the answers are left in its {@link Tenure}. */
    boolean asksReceiver();
}

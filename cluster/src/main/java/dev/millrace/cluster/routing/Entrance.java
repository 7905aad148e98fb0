package dev.millrace.cluster.routing;

import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.admission.Sender;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** The first hop: a request is refused, taken into the log here, or passed on unread to a neighbour. */
public final class Entrance {
    /** Passing on a smaller body costs about as much as taking it in. */
    private static final int SMALLEST_ROUTED_BYTES = 16 << 10;

    private final Clock clock;
    private final Ticks ticks;
    private final Log log;
    private final TableHost tables;
    private final Admission admission;
    private final Router router;
    private final Neighbourhood neighbourhood;
    private final OwnLoad load;
    private final Forwarding forwarding;
    private long rowsRunHere;
    private long rowsRoutedOn;
    private long rowsRunForOthers;

    public Entrance(Router.Context node, Log log, Admission admission, Dispatcher dispatcher, OwnLoad load) {
        this.log = log;
        tables = node.tables();
        this.admission = admission;
        this.load = load;
        clock = node.environment().clock();
        ticks = node.ticks();
        router = dispatcher.router();
        neighbourhood = dispatcher.neighbourhood();
        forwarding = new Forwarding(
                node,
                router,
                (request, reply) -> runHere(request, counting(reply, rows -> rowsRunForOthers += rows)),
                this::ingest);
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void ingest(Ingest request, CompletableFuture<Ack> reply) {
        log.holdUps().watch(request.stream(), reply);
        if (ticks.silenceMs() >= Ticks.CUT_OFF_MS) {
            // Before admission, whose 429 would come from an old view, and tell the client to try here again.
            reply.completeExceptionally(new MillraceException(
                    ErrorCode.UNAVAILABLE,
                    "this node has had no tick for 2 s; nothing was applied, so send it to another node"));
            return;
        }
        Sender sender = admission.senderOf(request.stream(), request.number());
        MillraceException refusal = admission.clusterRefusal(sender);
        if (refusal != null) {
            reply.completeExceptionally(refusal);
            return;
        }
        load.onOffered(request.work());
        var unused = counting(reply, load::onEntered);
        if (choose(request) instanceof Router.Choice.SendTo send) {
            admission.charge(sender, request.work());
            forwarding.send(request, send.neighbour(), counting(reply, rows -> rowsRoutedOn += rows));
        } else {
            runHere(request, counting(reply, rows -> rowsRunHere += rows));
        }
    }

    /** Passes a reserve's request to a working node, which takes it as its own client's. */
    public void handOver(Ingest request, Member self, Member to, CompletableFuture<Ack> reply, Runnable onSilence) {
        forwarding.handOver(request, self, to, counting(reply, rows -> rowsRoutedOn += rows), onSilence);
    }

    public ClusterStatus.StepCounts counts() {
        return new ClusterStatus.StepCounts("ingest", rowsRunHere, rowsRoutedOn, rowsRunForOthers);
    }

    /** A binary body is cheap to take in, so short of being hot, a node does that and routes only the fold. */
    private Router.Choice choose(Ingest request) {
        int bytes = request.body().length();
        if (bytes < SMALLEST_ROUTED_BYTES || !forwarding.hasRoomFor(bytes) || !(request.isText() || load.isHot())) {
            return Router.Choice.HERE;
        }
        neighbourhood.probeIfDue();
        Router.Job job = new Router.Job(
                Router.Step.INGEST,
                request.work(),
                ticks.view().time(),
                0,
                load.soon(),
                load.isHot(),
                clock.steadyMs());
        return router.choose(job, neighbourhood.usable());
    }

    private void runHere(Ingest request, CompletableFuture<Ack> reply) {
        Sender sender = admission.senderOf(request.stream(), request.number());
        MillraceException tooManyChanges = tables.refusal(request.stream());
        MillraceException refusal = tooManyChanges != null ? tooManyChanges : admission.nodeRefusal(sender);
        if (refusal != null) {
            reply.completeExceptionally(refusal);
            return;
        }
        admission.charge(sender, request.work());
        load.onLetIn(request.work());
        log.ingest(request.stream(), request.format(), request.body(), request.number(), reply);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to whoever holds the reply.
    private static CompletableFuture<Ack> counting(CompletableFuture<Ack> reply, LongConsumer count) {
        reply.thenAccept(ack -> count.accept(ack.duplicate() ? 0 : ack.accepted()));
        return reply;
    }
}

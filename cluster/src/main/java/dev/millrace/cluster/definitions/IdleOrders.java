package dev.millrace.cluster.definitions;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds which of a request's orders to alarms meet no key. Only an alarm's shard has its keys, so it is asked just before they are sent. */
public final class IdleOrders {
    /** Each makes its shard go through all the raised keys. */
    private static final int MOST_ASKED = 16;
    /** An order must get through even while its alarm cannot be read. */
    private static final long PATIENCE_MS = 1_000;

    /** Reads an alarm. */
    public interface Alarms {
        void lookUp(String name, Lookup lookup, CompletableFuture<List<ResultLine>> reply);
    }

    private record Order(int place, Statement.HandleAlarm statement) {}

    private final List<Order> orders;
    private final BitSet idle = new BitSet();
    private int awaited;

    /** Safe on any thread. */
    IdleOrders(List<Definition> definitions) {
        orders = IntStream.range(0, definitions.size())
                .filter(place -> definitions.get(place) instanceof Definition.OfAction)
                .limit(MOST_ASKED)
                .mapToObj(place -> new Order(place, ((Definition.OfAction) definitions.get(place)).statement()))
                .toList();
    }

    void find(Loop loop, ClusterView view, Alarms alarms, Runnable then) {
        if (orders.isEmpty() || !view.follows(Level8.ORDERS_TELL_IF_THEY_MEET_NO_KEY)) {
            then.run();
            return;
        }
        awaited = orders.size();
        Loop.Timer patience = loop.schedule(PATIENCE_MS, () -> {
            awaited = 0;
            then.run();
        });
        for (Order order : orders) {
            CompletableFuture<List<ResultLine>> reply = new CompletableFuture<>();
            loop.whenDone(reply, (lines, failure) -> {
                if (awaited > 0) {
                    idle.set(
                            order.place(),
                            failure == null
                                    && lines.get(0) instanceof ResultLine.Raised met
                                    && met.keys().rowCount() == 0);
                    if (--awaited == 0) {
                        patience.cancel();
                        then.run();
                    }
                }
            });
            alarms.lookUp(
                    order.statement().name().key(),
                    new Lookup.MetBy(order.statement().action(), view.time()),
                    reply);
        }
    }

    boolean any() {
        return !idle.isEmpty();
    }

    /** The request's definitions, with those orders marked. */
    List<Definition> markIn(List<Definition> definitions) {
        List<Definition> marked = new ArrayList<>(definitions);
        orders.stream()
                .filter(order -> idle.get(order.place()))
                .forEach(order -> marked.set(order.place(), new Definition.OfIdleAction(order.statement())));
        return marked;
    }
}

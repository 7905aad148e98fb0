package dev.millrace.cluster.access;

import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What sessions call once their checks have passed. {@link NodeApi} says how its futures behave. A change that names no
 * caller is made as {@link Caller#ANYONE}.
 */
public interface Backend extends NodeApi {
    CompletableFuture<List<StatementResult>> sql(Caller caller, String statements, @Nullable ProducerNumber number);

    CompletableFuture<Ack> ingest(
            String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number, Client client);

    CompletableFuture<Void> setStanding(
            Caller caller, String address, Member.Standing standing, @Nullable ProducerNumber number);

    CompletableFuture<Void> acceptLoss(Caller caller, @Nullable ProducerNumber number);

    /** See {@link Gate#noteShutOut}. */
    default void noteShutOut() {}

    CompletableFuture<Vitals> vitals();

    /** A subscriber that also counts how late its windows are, for {@link #vitals}. */
    Subscriber metered(Subscriber subscriber);

    Administration administration();

    @Override
    default CompletableFuture<List<StatementResult>> sql(String statements, @Nullable ProducerNumber number) {
        return sql(Caller.ANYONE, statements, number);
    }

    @Override
    default CompletableFuture<Ack> ingest(
            String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number) {
        return ingest(stream, format, body, number, Client.UNKNOWN);
    }

    @Override
    default CompletableFuture<Void> setStanding(
            String address, Member.Standing standing, @Nullable ProducerNumber number) {
        return setStanding(Caller.ANYONE, address, standing, number);
    }

    @Override
    default CompletableFuture<Void> acceptLoss(@Nullable ProducerNumber number) {
        return acceptLoss(Caller.ANYONE, number);
    }
}

package dev.millrace.cluster.access;

import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The node as one caller may use it. Each call fails with {@link ErrorCode#FORBIDDEN} if the caller lacks its role, and
 * with {@link ErrorCode#UNAUTHENTICATED} once the token is revoked, so a connection may keep its session. Revoking also
 * ends the session's subscriptions. Producer ids are each user's own.
 */
public interface Session extends NodeApi {
    static MillraceException revoked(String token) {
        return new MillraceException(ErrorCode.UNAUTHENTICATED, "the token " + token + " has been revoked");
    }

    Caller caller();

    /** This session, for requests from one client. Producers with no id are told apart by its address. */
    Session from(Client client);

    /** As far as this node knows. A protocol must then give no more of what it has fetched. See {@link Gate#onRevocation}. */
    boolean isRevoked();

    /** Whether this node would not have heard of a revocation. A protocol must give no more of what it has fetched meanwhile. */
    boolean isCutOff();

    /** The stream for the rows that could not be read into this one. It is created, with this retention, if need be. */
    CompletableFuture<StreamInfo> rejectedOf(Name stream, long retentionMs);

    /** This node's own figures, which need no leader. */
    CompletableFuture<Vitals> vitals();

    CompletableFuture<Upgrades.Status> upgradeStatus();

    /** Begins the newest level that the members have, if they all do. */
    CompletableFuture<Upgrades.Status> finalizeUpgrade();

    CompletableFuture<List<Token>> tokens();

    /** See {@link Token#wanted}. */
    CompletableFuture<Void> createToken(Token wanted);

    CompletableFuture<Void> revokeToken(String name);

    /** See {@link AuditLog#page}. */
    CompletableFuture<List<AuditEntry>> audit(long from);
}

package dev.millrace.server.http;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.admission.Callers;
import dev.millrace.server.postgres.PostgresServer;
import dev.millrace.server.runtime.ReplyBudget;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all of a server's connections share. */
record Site(
        Gate gate,
        BrowserGuard guard,
        HttpLimits limits,
        BodyBudget budget,
        ReplyBudget readers,
        Connections connections,
        ReplyCounts replies,
        Callers callers,
        @Nullable Instant certificateExpiresAt,
        Supplier<PostgresServer> postgres) {}

package dev.millrace.server.http;

import dev.millrace.cluster.access.Gate;

/** What all of a server's connections share. */
record Site(
        Gate gate,
        BrowserGuard guard,
        HttpLimits limits,
        BodyBudget budget,
        Connections connections,
        ReplyCounts replies) {}

package dev.millrace.server.postgres.read;

import dev.millrace.cluster.access.Session;
import dev.millrace.server.runtime.ReplyBudget;
import java.util.function.Consumer;

/** What one session's statements work with. */
public record Context(
        Session node,
        MemoryBudget memory,
        ReplyBudget.Reader reader,
        Interruption interruption,
        Consumer<String> notices) {}

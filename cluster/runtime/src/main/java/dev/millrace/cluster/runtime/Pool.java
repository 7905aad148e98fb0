package dev.millrace.cluster.runtime;

import java.util.concurrent.Executor;

/** Threads that take tasks from one line, in order. */
public interface Pool extends Executor {
    /** As {@link #execute}, for the last act of one of its own tasks. That thread is about to be free, so no other is woken. */
    void executeNext(Runnable task);
}

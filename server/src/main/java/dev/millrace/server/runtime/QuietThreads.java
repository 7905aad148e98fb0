package dev.millrace.server.runtime;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;

/** Runs work whose log would be mistaken for the node's. The logger has no filter of its own, so this one is on its stream. */
public final class QuietThreads {
    private static final InheritableThreadLocal<Boolean> QUIET = new InheritableThreadLocal<>();

    private static final ThreadGroup GROUP = new ThreadGroup("quiet");

    static {
        GROUP.setMaxPriority(Thread.MIN_PRIORITY);
        System.setErr(new PrintStream(
                new FilterOutputStream(System.err) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        if (QUIET.get() == null) {
                            out.write(bytes, offset, length);
                        }
                    }
                },
                true));
    }

    private QuietThreads() {}

    /** Returns when the work does. Neither it nor any thread that it starts logs anything, and all of them give way to other threads. */
    public static void run(Runnable work) {
        start(work).join();
    }

    /** The same, without waiting. */
    public static CompletableFuture<Void> start(Runnable work) {
        return CompletableFuture.runAsync(
                () -> {
                    QUIET.set(true);
                    work.run();
                },
                task -> new Thread(GROUP, task, GROUP.getName()).start());
    }
}

package dev.millrace.server.runtime;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;

/** Runs work whose log would be mistaken for the node's. The logger has no filter of its own, so this one is on its stream. */
public final class QuietThreads {
    private static final InheritableThreadLocal<Boolean> QUIET = new InheritableThreadLocal<>();

    static {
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

    /** Returns when the work does. Nothing is logged by it, or by any thread that it starts. */
    public static void run(Runnable work) {
        QUIET.set(true);
        try {
            work.run();
        } finally {
            QUIET.remove();
        }
    }
}

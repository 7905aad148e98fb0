package dev.millrace.server.runtime;

import java.util.List;

/** The kinds of thread in a node's process, told apart by how their names begin. Linux keeps 15 letters of a name. */
public enum ThreadKind {
    LOOP("loop-"),
    BULK("bulk-"),
    HTTP("http-"),
    CPU("cpu-"),
    BACKGROUND("background-"),
    DISK("disk-"),
    COMPILER("C1 Compiler", ThreadCpu.OPTIMISER, "Sweeper"),

    /** The serial collector runs on the VM's own thread. */
    COLLECTOR("GC Thread", "G1 ", "VM Thread", "ZWorker", "ZDriver", "Shenandoah"),
    OTHER;

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    private final List<String> prefixes;

    ThreadKind(String... prefixes) {
        this.prefixes = List.of(prefixes);
    }

    static ThreadKind of(String threadName) {
        for (ThreadKind kind : values()) {
            if (kind.prefixes.stream().anyMatch(threadName::startsWith)) {
                return kind;
            }
        }
        return OTHER;
    }

    /** Whether it serves sockets, and so runs very many short tasks. */
    boolean isEventLoop() {
        return this == LOOP || this == BULK || this == HTTP;
    }
}

package dev.millrace.cluster.consensus;

/** An entry of the log, as it is sent and stored. */
record Entry(long index, int term, Operation operation) {
    private static final int OVERHEAD_BYTES = 32;

    int approximateBytes() {
        return OVERHEAD_BYTES
                + (operation instanceof Operation.Command command
                        ? command.bytes().length()
                        : 0);
    }
}

package dev.millrace.mqtt;

/** Waits for messages that a broker may still be sending, since MQTT marks no end of them. */
final class Pause {
    private static final long MOST_MS = 500;

    /** The first may end with the answer to a ping, and so be very short. */
    private static final int QUIET_TAKES = 2;

    private long beganAt;
    private int quietTakes;

    void begin(long time) {
        beganAt = time;
        quietTakes = 0;
    }

    /** Call it once for each take. */
    boolean isOver(boolean isQuiet, long time) {
        quietTakes += isQuiet ? 1 : 0;
        return quietTakes >= QUIET_TAKES || time - beganAt >= MOST_MS;
    }
}

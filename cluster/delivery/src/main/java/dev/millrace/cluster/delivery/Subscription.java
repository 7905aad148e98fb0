package dev.millrace.cluster.delivery;

public interface Subscription {
    /** Lines flow only after this, so that the reply's head can go first. Safe from any thread. */
    void start();

    /** Asks for a progress line now, ahead of the next regular one. Safe from any thread. */
    default void askForProgress() {}

    /** Safe from any thread. */
    void cancel();
}

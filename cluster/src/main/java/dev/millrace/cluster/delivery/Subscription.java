package dev.millrace.cluster.delivery;

public interface Subscription {
    /** Lines flow only after this, so that the reply's head can go first. Safe from any thread. */
    void start();

    /** Safe from any thread. */
    void cancel();
}

package dev.millrace.cluster.log;

/** Whether the steps after the log can take more records. */
public interface Admission {
    /** 0 to accept, or else how many milliseconds the producer should wait. */
    long retryAfterMs();
}

package dev.millrace.cluster.view;

/** A {@link Submission} that asks for something in a client's name. The sequencer refuses it if that client's token has been revoked. */
public interface OnBehalf {
    Caller caller();
}

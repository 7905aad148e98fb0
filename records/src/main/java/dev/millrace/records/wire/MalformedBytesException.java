package dev.millrace.records.wire;

/** Bytes that do not decode. */
public final class MalformedBytesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedBytesException(String message) {
        super(message);
    }
}

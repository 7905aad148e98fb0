package dev.millrace.connector;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** Stops a connector, because going on could lose or repeat data, or cannot work. The message says what to do. */
public final class ConnectorFailure extends MillraceException {
    private static final long serialVersionUID = 1;

    public ConnectorFailure(String message) {
        super(ErrorCode.BAD_REQUEST, message);
    }
}

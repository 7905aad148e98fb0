package dev.millrace.kafka;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** Stops a connector, because going on could lose or repeat data, or cannot work. The message says what to do. */
final class ConnectorFailure extends MillraceException {
    private static final long serialVersionUID = 1;

    ConnectorFailure(String message) {
        super(ErrorCode.BAD_REQUEST, message);
    }
}

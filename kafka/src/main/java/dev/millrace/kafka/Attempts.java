package dev.millrace.kafka;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Starts a connector's work afresh after each failure that may pass. A fresh start is always safe. */
final class Attempts {
    private static final long PAUSE_MS = 1000;

    /** Waiting mends none of these. */
    private static final List<Class<? extends Exception>> LASTING = List.of(
            AuthenticationException.class,
            AuthorizationException.class,
            ConfigException.class,
            InvalidConfigurationException.class,
            InvalidRecordException.class,
            InvalidTopicException.class,
            PolicyViolationException.class,
            RecordBatchTooLargeException.class,
            RecordTooLargeException.class,
            UnsupportedVersionException.class,
            FileSystemException.class,
            IllegalArgumentException.class,
            InterruptedException.class);

    private Attempts() {}

    static void untilDone(Runnable attempt, Consumer<String> log) {
        while (true) {
            try {
                attempt.run();
                return;
            } catch (MillraceException failure) {
                if (!mayPass(failure.code())) {
                    throw failure;
                }
                log.accept(noteOn(failure));
            } catch (KafkaException failure) {
                log.accept("Trying again, after Kafka said: " + passingCauseOf(failure));
            }
            sleep(PAUSE_MS);
        }
    }

    static String noteOn(MillraceException failure) {
        return "Trying again, after Millrace said: " + failure.getMessage();
    }

    static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    static boolean mayPass(ErrorCode code) {
        return code.retryable() || code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.POSITION_MOVED;
    }

    private static String passingCauseOf(KafkaException failure) {
        String message = "";
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            message = Objects.requireNonNullElse(
                    cause.getMessage(), cause.getClass().getSimpleName());
            Class<?> kind = cause.getClass();
            if (LASTING.stream().anyMatch(lasting -> lasting.isAssignableFrom(kind))) {
                throw new ConnectorFailure("Kafka said: " + message);
            }
        }
        return message;
    }
}

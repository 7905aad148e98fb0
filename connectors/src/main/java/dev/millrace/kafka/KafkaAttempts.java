package dev.millrace.kafka;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Outage;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Tells {@link Attempts} which of Kafka's failures may pass. */
final class KafkaAttempts {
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

    private KafkaAttempts() {}

    static void untilDone(Runnable attempt, Consumer<String> log) {
        Attempts.untilDone(
                () -> {
                    try {
                        attempt.run();
                    } catch (KafkaException failure) {
                        throw new Outage("Kafka said: " + passingCauseOf(failure));
                    }
                },
                log);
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

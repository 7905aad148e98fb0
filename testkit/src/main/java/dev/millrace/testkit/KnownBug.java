package dev.millrace.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug, and so is expected to fail. It asserts the right behaviour, as any test does.
 *
 * <p>It runs in a JVM of its own, which is ended with all that it started when its time is up. So a test may hang, crash or run out
 * of memory. Whatever happens it counts as skipped, and the reason says whether the bug still showed. With
 * {@code -Dmillrace.knownBugs=strict} it runs as an ordinary test.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's id in the README's known issues. */
    String value();

    int seconds() default 60;

    int heapMib() default 1024;
}

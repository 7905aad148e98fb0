package dev.millrace.records.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a last component that an earlier release did not store. Where the bytes end before it, it reads as a zero byte does: null,
 * an empty list, 0 or false. So it serves only in a record that nothing follows.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Appended {
    /** For a last list. It is not written while it is empty, so the release before can read the record until the list has something. */
    boolean omitsEmpty() default false;
}

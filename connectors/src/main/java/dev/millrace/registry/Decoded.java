package dev.millrace.registry;

import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message as JSON or, with a fault, as it came. One that was null stays so, and has no fault.
 *
 * @param fields all that its writer's schema has, if it is a record
 */
public record Decoded(
        @Nullable Bytes bytes,
        @Nullable String fault,
        @Nullable List<String> fields) {}

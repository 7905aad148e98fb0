package dev.millrace.registry;

import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** A message as JSON or, with a fault, as it came. One that was null stays so, and has no fault. */
public record Decoded(@Nullable Bytes bytes, @Nullable String fault) {}

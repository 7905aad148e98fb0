package dev.millrace.cluster.admission;

import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import org.jspecify.annotations.Nullable;

/** A producer at one priority. One that writes to streams of several is measured apart for each. */
public record Sender(@Nullable ProducerNumber number, Priority priority) {}

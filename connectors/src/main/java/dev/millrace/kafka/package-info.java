/**
 * Connects Kafka to a cluster, exactly once each way. A connector stores nothing itself. Its place is kept by the side that
 * it writes to, and moves in the same atomic write as the data: as a source's position in a stream, or as a cursor in a
 * Kafka transaction. So after any failure it only has to ask where it was.
 */
package dev.millrace.kafka;

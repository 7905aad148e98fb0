/**
 * Values as bytes, for the network and the disk. A {@link dev.millrace.records.wire.Codec} is derived from a record's
 * type, so a message is declared once and has no encoder to keep in step with it.
 */
package dev.millrace.records.wire;

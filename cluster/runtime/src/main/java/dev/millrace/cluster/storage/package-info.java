/**
 * The two forms that everything on disk takes: a {@link dev.millrace.cluster.storage.SealedFile} is replaced whole, and
 * a {@link dev.millrace.cluster.storage.RecordLog} grows at its end. Both carry checksums and their owner's format
 * version, so neither ever serves bytes other than those it was given. All calls block.
 */
package dev.millrace.cluster.storage;

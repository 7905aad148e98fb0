/** Where batches are stored, and how they are copied, found, audited, repaired and compacted. */
package dev.millrace.cluster.log.batches;

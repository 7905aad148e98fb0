/**
 * What makes each record count exactly once. Every partial names the batches that it covers, and an epoch closes when
 * its batches are covered with no gap and no overlap. A timeout only ever starts work again: it proves nothing.
 */
package dev.millrace.cluster.coverage;

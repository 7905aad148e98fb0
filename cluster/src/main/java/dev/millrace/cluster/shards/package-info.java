/**
 * The window step. Every replica of a shard gets the same partials and computes the same results, so none leads and
 * none needs to take over. One that is new or far behind starts from another's checkpoint.
 */
package dev.millrace.cluster.shards;

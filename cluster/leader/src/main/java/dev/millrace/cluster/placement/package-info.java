/**
 * Where windows are kept. {@link dev.millrace.cluster.placement.PlacementController} reads the replicas' reports, and orders
 * shards to split, move and rejoin, and queries to stop when nothing else makes room. It remembers nothing, so a new leader
 * decides as the old one would have.
 *
 * <p>{@link dev.millrace.cluster.placement.SplitRule} turns a request to split into changes of the view. It runs in every voter,
 * since a node whose work outgrows its budget asks for itself and does not wait for a report.
 */
package dev.millrace.cluster.placement;

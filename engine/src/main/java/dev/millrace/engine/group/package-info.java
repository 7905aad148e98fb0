/**
 * Groups as they outlive a fold: their keys as bytes, and their aggregate states over time. A group is a number and has
 * no object. A fold's groups lie together in a few primitive arrays, which spares both the cache and the collector.
 * Folds with no keys are the groups of tiles that they share: see {@link dev.millrace.engine.group.SharedPanes}.
 */
package dev.millrace.engine.group;

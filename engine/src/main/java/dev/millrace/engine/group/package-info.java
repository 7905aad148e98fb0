/**
 * Groups as they outlive a fold: their keys as bytes, and their aggregate states over time. A group is a number and has
 * no object. A fold's groups lie together in a few primitive arrays, which spares both the cache and the collector.
 */
package dev.millrace.engine.group;

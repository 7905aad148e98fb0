/** Operators that read each key's records in order: LAG, counters' steps, sessions and latest rows. */
package dev.millrace.engine.sequence;

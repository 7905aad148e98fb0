/**
 * The storm: which readings are sent when, and which queries stand over them. Everything here is a pure function of
 * the settings and the seed, so the checker can make the same input again without anyone having stored it.
 */
package dev.millrace.bench.workload;

/**
 * Other people's workloads, as data. A record comes from one member of one of 10,000 sites. A query is an address,
 * which picks some sites, a filter on what they measured, and an output. Every expression is built together with its
 * SQL and with plain Java that evaluates it, which is all that the reference uses.
 */
package dev.millrace.bench.mix;

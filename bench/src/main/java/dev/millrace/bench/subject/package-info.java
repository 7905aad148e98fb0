/** What a run's records and queries are about: the storm's grid, or a mix. */
package dev.millrace.bench.subject;

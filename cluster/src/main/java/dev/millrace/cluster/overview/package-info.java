/**
 * What the whole cluster is doing now, for the console. The leader turns the nodes' reports into rates, and has the shards
 * tally their queries. All of it starts with the first request and lapses after the last, and any number of watchers cost
 * what one does.
 */
package dev.millrace.cluster.overview;

/**
 * Chooses the node that takes a request in and folds it. Requests with the same tag gather at that tag's {@linkplain
 * dev.millrace.cluster.routing.Homes homes}, so that few nodes make partials of the same keys, and they spill to further
 * homes by expected delay. A choice affects only speed.
 */
package dev.millrace.cluster.routing;

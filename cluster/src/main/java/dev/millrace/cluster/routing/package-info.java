/**
 * Chooses where each step runs. A node judges its neighbours by their own acks and by what it has sent them itself,
 * never by reports that the whole cluster shares, so routers cannot herd. A wrong choice costs time and nothing else.
 *
 * <p>{@code Entrance} routes requests, {@code Dispatcher} folds, and {@code PartialRouter} partials. A large cluster keeps
 * its folds to a {@code Crew}, which every node works out from the ticks.
 */
package dev.millrace.cluster.routing;

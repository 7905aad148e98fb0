package dev.millrace.client.transport;

/**
 * How a request is pursued.
 *
 * @param timeoutMs when to give up
 * @param bytesPerMs how fast a node can be expected to work through a body, so that a large one is given longer
 * @param retriesRefusals whether to wait and try again after a 429
 * @param spreads whether the route's home moves to the node that a reply names
 */
public record CallPolicy(long timeoutMs, int bytesPerMs, boolean retriesRefusals, boolean spreads) {}

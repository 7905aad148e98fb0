package dev.millrace.cluster.routing;

/** A node's own word on its fold step. It rides on every ack. */
public record Load(double backlogMs, double msPerRow) {}

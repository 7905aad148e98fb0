package dev.millrace.cluster.routing;

/** A node's own word on how long new work would wait there, and how fast it would then go. It rides on every ack. */
public record Load(double backlogMs, double msPerRow) {}

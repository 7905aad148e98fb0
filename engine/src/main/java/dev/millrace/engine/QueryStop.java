package dev.millrace.engine;

/** A query outgrew a limit. It gave every window that ends before {@code at}, and gives no other. */
public record QueryStop(long queryId, long at, String message) {}

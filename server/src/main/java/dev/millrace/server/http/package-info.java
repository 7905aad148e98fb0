/**
 * The HTTP API. {@code HttpConnection} reads requests and writes replies in order, and {@code Endpoints} says what each
 * request means. Replies are rendered on the connection's own thread. Bodies of records go to the node unread,
 * apart from line protocol, which must first be sorted by stream.
 */
package dev.millrace.server.http;

/**
 * The HTTP API. {@code HttpConnection} reads requests and writes replies in order, and {@code Endpoints} says what each
 * request means. All parsing and rendering happens on the connection's own thread.
 */
package dev.millrace.server.http;

/**
 * How the client reaches nodes: connections, what is known of each node's health, and when to try elsewhere. Not part
 * of the client's API.
 */
package dev.millrace.client.transport;

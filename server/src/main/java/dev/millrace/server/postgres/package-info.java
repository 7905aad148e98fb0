/**
 * The PostgreSQL protocol, on the HTTP port. A {@link dev.millrace.server.postgres.Handshake} runs on the socket's event
 * loop. Once the gate has admitted the client, its {@link dev.millrace.server.postgres.Conversation} gets a thread of its
 * own: the protocol does one thing at a time, and a long sort then delays no records.
 */
package dev.millrace.server.postgres;

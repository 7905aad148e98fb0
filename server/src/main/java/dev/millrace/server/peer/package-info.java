/**
 * Frames between nodes, over TCP. A connection carries frames one way, from the node that dialled it, so two nodes
 * never have to agree on which connection to keep. Each kind of traffic has its own connections. Bulk frames also
 * have a thread of their own, and all else runs on the node's loop.
 */
package dev.millrace.server.peer;

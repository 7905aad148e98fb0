/**
 * Who may do what. Every interface gives a client's token to the {@code Gate}, and gets a {@code Session}: the node's
 * API, with each call checked against that caller's roles. No interface is given the node itself.
 *
 * <p>The hashes of the tokens are in every node's view, so a check sends no message. Owners and the audit record
 * change in the same tick as what they describe.
 */
package dev.millrace.cluster.access;

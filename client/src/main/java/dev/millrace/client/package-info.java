/**
 * The Java client. Start at {@link dev.millrace.client.MillraceClient}.
 *
 * <p>Every write carries a producer number and every read has a cursor, so anything may be sent again to any node. The
 * client relies on that to leave a slow or silent node without first having to know that it has failed.
 */
package dev.millrace.client;

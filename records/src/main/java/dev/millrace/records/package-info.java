/**
 * The words that every other module shares: names, schemas, batches of rows held as columns, errors and limits. It
 * depends on no other module, so the client can use it without the server.
 */
package dev.millrace.records;

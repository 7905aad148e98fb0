/** The real clock, threads, sockets and disk. */
package dev.millrace.server.runtime;

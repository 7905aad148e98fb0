/** A seeded fuzzer for the project's own parsers. Only tests depend on it. */
package dev.millrace.fuzz;

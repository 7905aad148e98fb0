/** The bytes of version 3.0 of the PostgreSQL protocol: frames, messages, types and error codes. Numbers are big-endian. */
package dev.millrace.server.postgres.wire;

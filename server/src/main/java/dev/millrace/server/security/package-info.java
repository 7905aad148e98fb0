/** Certificates, TLS and the secrets of tokens. What a token allows is decided in {@code cluster.access}. */
package dev.millrace.server.security;

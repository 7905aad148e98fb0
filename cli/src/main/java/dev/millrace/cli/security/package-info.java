/** Making a cluster's certificates and first token, and handing credentials to the commands that need them. */
package dev.millrace.cli.security;

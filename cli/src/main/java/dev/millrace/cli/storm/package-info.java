/** The commands that run the storm, {@code bench storm} and {@code demo}, and the local cluster that they run it on. */
package dev.millrace.cli.storm;

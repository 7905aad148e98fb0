/** The ticks, and the picture of the cluster that every node builds by applying them in order. */
package dev.millrace.cluster.view;

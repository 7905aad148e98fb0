/** The rules that the default is measured against. No node uses one unless it is started with {@code --router}. */
package dev.millrace.cluster.routing.rivals;

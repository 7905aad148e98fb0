/**
 * What an operator sees and does. {@code StatusService} describes the whole cluster from the reports that the leader
 * already has, and {@code StandingChanges} drains a node, declares it lost or takes it back.
 */
package dev.millrace.cluster.status;

/**
 * What an operator sees and does. {@code StatusService} describes the whole cluster from the reports that the leader
 * already has, and {@code StandingChanges} drains a node, declares it lost or takes it back.
 * {@code Vitals} and {@code EventLog} are one node's own figures and log lines, and need no leader.
 */
package dev.millrace.cluster.status;

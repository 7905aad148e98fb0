/**
 * Decides when a request may start. A request holds {@linkplain dev.millrace.cluster.admission.Credit credit} until it
 * has been acknowledged and folded, so whatever is slow on its way, be it CPU, link or disk, makes credit scarce. Without
 * credit it waits in line, and it is refused if the line moves too slowly.
 */
package dev.millrace.cluster.admission;

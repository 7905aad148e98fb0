/** What every connector shares: trying again, taking turns with its other copies, and turning messages into rows. */
package dev.millrace.connector;

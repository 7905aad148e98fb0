package dev.millrace.simulator.measured;

/** A sink of many alarms does for each of them all that a sink of one does. */
class PagingOfManyTest extends PagingTest {
    @Override
    String followed() {
        return "ALARMS LIKE 'off%'";
    }
}

package dev.millrace.simulator.measured;

/** A sink of many alarms holds the raises of each as a sink of one does. */
class HeldRaisesOfManyTest extends HeldRaisesTest {
    @Override
    String followed() {
        return "ALARMS LIKE 'off%'";
    }
}

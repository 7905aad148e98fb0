package dev.millrace.simulator.measured;

/** A sink of many alarms pages for each episode as a sink of one does. */
class EpisodesOfManyTest extends EpisodesTest {
    @Override
    String followed() {
        return "ALARMS LIKE 'off%'";
    }
}

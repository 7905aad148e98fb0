# Changed tests of 0.6.0 that have no independent verdict yet

| Test | Change | Why |
|---|---|---|
| `LateFinalizeTest`, the paused node | Background work is starved only until the node wakes | The search for outdated queries now takes several steps. A second reader found the same cause |
| `MeasuredSubscriptionTest`, the partial window | It expects the raise one window sooner | It asserted [B4](bugs/b4-new-alarm-is-blind.md) |
| `LostEndTest`, a query that begins in a hold | An alarm over a new query gives one window, not none | The same |
| `KafkaFixture`, `MqttFixture` | A wait passes over a connector whose exit the test has checked | [A race in the test](ten-minute-check.md) |
| Simulated tests in `./check` | They count as hung after 20 minutes, not 10 | They run at the idle priority |
| `Stacked`, `promises/layers.py`, `promises/outside/judge.py` | They judge an alarm's partial windows over a new input, and allow its `lost` lines there | B4. The last has not been run since |

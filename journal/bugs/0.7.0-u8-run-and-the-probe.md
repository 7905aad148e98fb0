# U8: `run` refused an export with a sink and hid `partial`, and a step of the manual showed the wrong meter

**Found by** a model using the product for a week's work.

| How it showed | Cause | Fix |
|---|---|---|
| `run` exited 1 on what `export` gave | A sink's statements were not among those that it passes over | They are |
| `run --json` gave a raise in a partial window with no `partial` | It was set only for plain queries on windows | An alarm has it by the cluster's rule |
| A second probe in missed-alarms.md showed the first meter's readings | A name keeps its earlier results | Each probe has a name of its own, and selects the key |

**Test.** `RunCommandTest.anExportsSinksArePassedOverAndARaiseInAPartialWindowSaysSo`.

# Editions' rules have names

Code asked for editions by ordinal on some 270 lines in 120 files, as in `follows(EIGHTH) || (follows(SIXTH) && !follows(SEVENTH))`. A reader could not tell what a test meant, nor which tests belonged to one change.

| Design | Verdict |
|---|---|
| A method for each rule, in the class that asks | About 30 rules had one. It gives no list of what a level changed, and a rule that two modules ask for has two names |
| One enum of all rules, each with its edition | It has about 200 constants in one file, and a place that asks does not show the rule's age |
| **An enum for each level** | Chosen. `Level7.POINTS_COUNT_ONCE` gives both meaning and age. When a level is retired, deleting its enum shows every branch that can go |

`ArchitectureTest` keeps the older editions' constants out of other code. The names were given from the code around each test, and are never stored. The SQL planner still compares whole levels, since `sql` cannot see the engine.

**What could be deleted.** Only two tests, which asked whether a peer understands a message of level 8. Every other one decides a tick, a result or a stored byte, and the folders of every release since 0.1.0 must open.
To delete those, old folders would first have to be migrated by the release that wrote them.

**What stands apart.** `OnePieceRequests` and `UpgradeReplay` serve older logs. Most old rules are one side of a condition inside a rule of today, and stay there under their names.

**What went wrong.** One place gave a named rule to a map of editions, which compiles and never matches. The kept folders' tests passed, and Error Prone found it.

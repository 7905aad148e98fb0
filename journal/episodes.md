# Episodes: each outage is an alert of its own

**The problem.** Alertmanager pages only for labels that its last notification of the group lacked ([Q1](bugs/0.7.0-q1-second-outage-pages-nobody.md)). So a later outage needs other labels. But a key that raises while its alert fires must keep them, or a flapping key would page without end.
Any node must be able to fire the alert again and to resolve it, and alerts that fire at an upgrade must stay as they are.

Only the last of these was built.

| Way | Why not |
|---|---|
| Name the episode by its raise's `at` | A flapping key would be many alerts. A clear's row does not have that time, so a node that had just taken over could not resolve it |
| By `at`, rounded to `min_firing` | Two raises a second apart can lie on both sides of a boundary |
| Find the first raise of the chain in the stored results | A chain has no bound, and a key may stay raised past its results' retention |
| Keep each key's episode in the sink's notes | Notes go whole into each move, so a storm of 10,000 keys would log 200 kB for each post. A second sink of the same alarm would not have them, and the two would resolve each other's alerts |
| Keep it in the alarm's state | The shard does not know a sink's `min_firing`, and would have to keep keys that have cleared |
| Keep the alert as it is, and fire a second one that only pages | Each page would name the key twice, and the second would be resolved while the key is still raised |
| Let Alertmanager's own list be the memory, and add the label as the post leaves | Chosen |

## How it works

`Episodes` maps the hash of an alert's other labels to its episode. The rest of the sink, with its parcels, holds, refreshes and seals, still knows an alert by those other labels, and did not change.
An alert that fires keeps its name. A new one is named by its start, so a node with no memory mostly finds the same name. A node that takes the sink over reads the list first, and so adopts whatever fires, whichever node, sink or release began it. An alert of 0.6.0 is adopted with no label.

| The list | New episodes |
|---|---|
| Comes within 1 s | Are named |
| Is later, or fails in a way that may pass | Are named, unless they began before the upgrade. The post goes on, since a raise must not wait 20 s. A clear that it cannot name is resolved as a stray, by the next refresh |
| Is refused | Are not named, as in 0.6.0. No other node could resolve them, so they would fire for 7 minutes after their clear. It asks again before each post |

The first build took any failed `GET` for a refusal, so a break of a second could double every alert with one that had no label. It also took a notice to end after 60 s, so one that recurred each minute paged each time. A model that tried to break the fix found both.
A notice now gets its dates with its label.

## What it costs

- A post's JSON is read once more, off the loop. A firing key takes about 64 bytes of the sinks' room for keys.
- A sink's first post on a node waits for one `GET`.
- If the sink changes its node, and Alertmanager has restarted or its list is late, a key that had flapped gets the name of its last raise, and pages once more.
- A retry from another node may have another label than the first try, and then has another `Idempotency-Key`. Alertmanager ignores that header.

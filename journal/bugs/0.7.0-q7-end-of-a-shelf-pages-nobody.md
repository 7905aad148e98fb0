# Q7: the end of a shelf pages nobody once the sink has changed its node (open, XQ7)

**Found by** a model that tried to break the fix of [Q1](0.7.0-q1-second-outage-pages-nobody.md). By its code, 0.6.0 always misses this page.

**Cause.** Only one node's memory says that a raise has had an episode already, since Alertmanager lists no resolved alerts. Another node names the episode by the raise again, and the last notification has that name.

| Option | Verdict |
|---|---|
| Name it by the later of the raise and the end of the key's last shelf | The design. A shelf's end must then be kept while its key stays raised |
| Name any old raise that the list lacks by the present time | Each restart of Alertmanager would page for every raised key, and two sinks would give one key two alerts |

**Test.** A marked case of `UnpagedTest`.

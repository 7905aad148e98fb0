# N3: Alertmanager paged for keys that had cleared

**Who found it.** Two models testing the outputs, with a real Alertmanager.

| How it showed | Cause | Fix |
|---|---|---|
| With the cluster's clock 50 ms ahead, clears resolved nothing (`clear-keeps-firing-when-clocks-differ.py`) | An alert that ends in Alertmanager's future is firing, and keeps its later end | A resolved alert ends at least 30 s back |
| A node woke from a pause, and sent an old raise (`paused-node-pages-for-cleared-keys.py`) | It trusted its own view | A post needs a tick that was asked for within 250 ms, and its body is withheld if the process has stood still since |
| A key that was shelved and cleared went on firing (`shelved-and-cleared-key-keeps-firing.py`) | A refresh resolved only keys that were raised | It also resolves each key that is shelved, or that this node has fired, if that is not raised |

On starved cores, one pause of 28 still fell between that check and the write. Moving the check to the body's last byte did not help, since the JDK's asynchronous client passes that on to another thread.
Now one thread checks and writes. With posts in a loop, that let through none of 480 pauses, where the other let through 2. It costs a thread for each post under way.

No check can stop a post that is already on its way. So the log keeps the cursor at each failed post and each change of node, for as long as an alert from then could fire. Meanwhile each refresh reads the clears since
from the stored results, and resolves those keys again.

**Considered, and not done.** Sending all recent clears with every refresh, as Prometheus does, would slow healthy refreshes.

**What a later test found.** Another model tried to break these fixes, and found two new bugs and an old one.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a storm, a sink with a long post to retry stopped for good | The fired keys were charged to the posts' memory, for which that retry waited | They have a part of their own, and are not kept past it. A retry that waits for memory gets a turn every 10 s, since shelves could fill that too | `SinksTest.keysThatAnotherSinkKeeps...` |
| Behind a proxy that takes 1 MiB, an overdue refresh never ended | I had let its pieces grow to just over that | They stay within a post of changes | `PagingTest.anOverdueRefresh...` |
| A retried post paged for a key that had been shelved since, as in 0.4.0 | It was made again as it had been | It is given up, and the rest is cut again | `PagingTest.aRetriedPost...` |

Making `SinksTest` count the resolves exactly showed one more. A node that replayed a sink's creation at its start took the sink for new, and so doubted none of its own earlier posts.

**Keys with no clear.** A key whose alarm was created anew, or that cleared while there was no sink, was known only to the node that had fired it. After a restart it fired until it lapsed.
Now each refresh ends by asking Alertmanager what fires, and resolves what is not due. Other senders may use the same name, so each alert has a hash of the cluster's id and its own labels as its `generatorURL`.
A proxy that adds a label breaks that hash. Without that, every alert would have looked like a stray, and been resolved.
At first the same refresh waited for the answer, and resolved the strays. A model found that a slow answer held up a shelf's end, and that a key which a second sink had just fired was resolved. Now the next refresh does it, after its own read.

| Other way | Why not |
|---|---|
| Let each alert end two refreshes after its post | It is exact and needs no memory. But an outage of under a minute, or a slow refresh, would resolve every raised key. A missed page is the worse fault |
| Keep the fired keys in the log | A storm's million keys would be in the voters' state |
| Read the dropped alarm's raises from its results | They may have expired, been purged or been lost |
| Only ask, and let the node's own memory go | A receiver that takes only posts would be worse off than before. Behind one, a key that no node remembers still lapses |

On a heap of 512 MB, 99,000 such keys took 69 s to resolve, since a list had room for only 19,000. Their labels are now packed into a quarter of that room (`StraysTest.aHundredBytes...`).

**Still open, and why.** Each of these has a marked test.

| Case | Why no fix is possible | Test |
|---|---|---|
| Alertmanager's list cannot be had | Once the alarm's results are gone and the node has restarted, nothing else has the key. Alertmanager resolves only by a whole set of labels | `PagingTest.soItIsBehindAProxy...` |
| Only the cluster before a restore had fired the key | The new cluster could take the old one's hash for its own. But the old one may still run, and one that is cut off from Alertmanager for a minute looks just like one that is gone. Its true pages would be resolved. So would those of keys whose raise was lost with the log's end, though their outage lasts | `RestoredSinksTest.aKeyThatOnlyTheLostCluster...` |

**Tests.** `PagingTest`: the case `behind`, `aKeyIsResolvedHowever...`, `aStalePost...` and `clearsAreSentAgain...`. Two cases of `SinksTest` now let the cluster settle first, and one expects a resolve from each refresh after its restart.
`withNoFaultEachKeyIsResolvedOnce` checks that a sink with no fault repeats none. `soIsOneOfADroppedAlarm...` and `soIsOneThatCleared...` failed without the question, and `StraysTest` reads its answer. `PagingOnAClusterTest` compares a real Alertmanager with a model under lasting faults.
`SinksOnAClusterTest` gives a real Alertmanager refused and stale posts.

**Cost.** A firing alert is 45 bytes longer, and Alertmanager lists the alarm's alerts once a refresh. Alertmanager's own end of an alert is 30 s early. A node keeps about 15 bytes for each key that it has fired. After a failure, an alarm's recent results are read again every 30 s for up to 6 minutes.

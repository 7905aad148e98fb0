# The outside bug scripts, run against 0.6.0

A model ran all 29 scripts of the faults that were reported against 0.5.0, at 042224fe. Two ran at a time on 18 shared cores, whose load was 80 to 170. A script exits 0 once its fault is gone, 1 while it is there, and 2 if its set-up fails.
The servers were Debian's Alertmanager, conda-forge's RabbitMQ, and Artemis 2.57 and Kafka 4.4 from Maven Central. Three scripts first lacked `kcat`, `mosquitto_pub` or `faketime`, and were run once those were installed.

| Row | Scripts, and their exit codes | Verdict |
|---|---|---|
| B1 | `mqtt-resends-by-topic-lose-a-message` 0, `mqtt-acknowledges-unsaved-messages` 0, `mqtt-drop-shows-no-gap` 0 | Fixed. On Artemis, none of 30,000 was lost or repeated. Messages that RabbitMQ lets expire are told as a loss |
| B2 | `second-trip-gets-204-and-no-alarm` 0 | Fixed |
| B3 | `rejected-rows-leave-results-unmarked` 0 | Fixed |
| B4 | `new-alarm-is-blind-for-one-window` 0, `dead-feeder-does-not-meet-coalesce` 0, `reports` 0, `accepted-and-wrong` 0 | Fixed. What a `HAVING` hides is [a stated limit](../bugs/b4-a-having-that-hides-some-clearing-rows.md) |
| B5 | `one-odd-meter-blinds-every-key` 0 | Fixed |
| B6 | `reports` 0, `accepted-and-wrong` 0 | Fixed |
| B7 | `apply-resolves-a-live-outage` 0, `accepted-and-wrong` 0 | Fixed |
| B8 | `raise-during-receiver-outage-pages-nobody` 0, `stopped-alarm-ends-in-an-all-clear` 0, `refresh-resolves-a-raised-key` 0, `short-raise-pages-nobody` 2 | Fixed. The last script [waits too briefly](#scripts-that-are-wrong) |
| B9 | `many-streams-stop-cluster` 0 | Fixed for idle streams: ready 21 s after the restart. With 10,000 in use on starved cores it is [open](../bugs/b9-many-streams.md) |
| B10 | `silent-node-blinds-alarm` 0, `slow-idle-node-marks-everything` 0, `drained-stop-marks-windows` 0, `slow-disk-and-dead-node` 0 | Fixed |
| B11 | `select-adds-up-marked-windows-untold` 0 | Fixed |
| B12 | `standby-deletes-a-dropped-stream` 1 with no option, and 0 with `RESTORE_OPTIONS='--as-of last-deletion'` | Fixed. The script provides for such an option |
| B13 | None | H41 and H42 have lost their marks |
| B14 | `retry-after-a-day-counts-twice` 0 | Fixed |
| B15 | `kafka-compaction-that-came-and-went` 0 | Fixed. The connector stops, and says why |
| B16 | `old-volume-comes-back-untold` 0 | Told, where a client was a witness. The rest is [a stated limit](../bugs/g12-folders-put-back-lose-records.md) |
| B17 | None | H54, A42, H72, H78, E8 and G34 have lost their marks, and A32 is [a stated limit](../bugs/a32-dropped-reader-gives-up-its-last-windows.md). The two seeds pass, but stay [untraced](../bugs/untraced-seeds.md) |
| B18 | None | Fixed, with tests in `MetersTest` and `RecordFileTest` |
| B19 | `own-name-on-loopback` 0, `first-heap-ignores-the-units-limit` 0, `unusable-tmp-slows-healing` 0, `fsgroup-restart-stops-the-cluster` 1 | **Open for `fsGroup`**, as L51 of the [known issues](../../docs/known-issues.md). The Helm chart avoids it. The rest is fixed |
| B20 | None | C52, H76 and H77 have lost their marks. **H13 is open** for data folders |
| B21 | None | Fixed, with `backfills.test.js` |

The rows with no script rest on the project's own tests, which were not part of this run.

## Earlier releases' scripts

The 66 in `answers`, `connectors`, `inputs`, `outputs` and `rules` ran at c368c617, and 24 of the 28 in `edges` at c18c0147. The other folders were not run. All exited 0 but three.
Two of those are wrong, as below. `kafka-in-second-copy-makes-rows-late` had 48 late rows of 505 under a load of about 120, and none of 561 when it was run once more on other cores.
The first run's logs were not kept, so its cause is not proven. A standby takes over after a second of silence, which a starved writer can give, and that code is the same as in 0.5.0.

## Scripts that are wrong

| Script | Why | Changed so | Exit code then |
|---|---|---|---|
| `short-raise-pages-nobody` | The short raise does page. But the key that is to prove the pager then joins its group, which Alertmanager looks at again only after 5 minutes. The script waits 45 s | It waits 330 s | 0 |
| `paused-node-pages-for-cleared-keys` (2), `clear-keeps-firing-when-clocks-differ` (1) | They expect a clear to resolve its alert at once, where B8's fix lets each raise fire for 6 minutes | The sink has `min_firing = '0 seconds'` | 0, 0 |

## Other trials

| Trial | Outcome |
|---|---|
| `./millrace demo` in a fresh clone of 085a1cd3 | It passed, with 53,332 windows checked and a p99 of 43 ms in the worst 5 s |
| 121 other spellings of a CSV and an NDJSON file, through `run` and through `ingest --replace` | None was misread or crashed. Each refusal named its line or its cause |
| 90 s of new patterns, pauses, refusals and kills under a sink of many, on three real nodes | Each of 30 alarms had its 275 changes once and in order |
| A pipe of history under a windowed query that joins a table | b5e35e9d refused it, where 0.5.0 took it. f088273f mended that |
| 15 clients that create alarms on one query while it is replaced in a loop | 48 of 67 replacements and 16 of 932 other requests got a retryable 503. None did before requests stated their premise |
| Queries whose `FILTER`s each ask for a text, dropped and created under load | All 10,365 rows agreed with a plain reference |

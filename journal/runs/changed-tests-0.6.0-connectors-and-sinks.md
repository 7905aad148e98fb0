# Changed tests of 0.6.0: connectors and sinks

This is an independent reading by a model, which wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `DeliveryTest.aLossThatLeavesTheIdsInTurnIsTold` | Deleted. It was marked G33 | Looser. It stood for a crash and for a drop of exactly 65,535. The crash now has a stricter test on a real broker, and the drop has none. [The proof](../bugs/g33-brokers-loss-that-no-id-shows.md) holds that no subscriber can be sure of that drop. It does not rule out a notice that is sometimes needless, which Mosquitto's count of drops would allow |
| `DeliveryTest.aKillBeforeOrAfterAnySave...` | Repeats are bounded by the numbers in the notices, and not by one for each | Looser where ids are reused, since a whole resend may now repeat. That is the price of passing over only what is proven. It is as strict where ids count up. Its model had no pauses, random ids or few kinds of payload, and [each of those lost messages](../bugs/b1-mqtt-acknowledges-unsaved-messages.md). They now have tests |
| `DeliveryTest.messagesThatOnlySeemedSaved...`, `PartitionFeedTest` | They use the new signatures | As strict |
| `KafkaFixture`, `MqttFixture` | A wait passes over a connector whose exit the test has checked | As strict. Only `assertExits` sets the flag, after it has checked the code and the text, and a new start clears it |
| `KafkaInStopTest.aHoleThatCompactionMayHaveMade...` | It asserts no stop at a transaction's marker | As strict. The stop was needless, and `KafkaChangedTopicsTest` has real compaction |
| `KafkaOutageTest.aPolicyThatChanges...` | Two assertions on deleted positions went | As strict on rows. The policy no longer plays a part, so the test now shows only that a broker that is down holds up no other partition |
| `MqttFaultsTest` (G34), `RulesAsCodeTest` (R10), `SinksTest` (N37) | The marks went | Stricter |
| `PagingTest`, `SinksTest`, `RestoredSinksTest`, `PagingOnAClusterTest`, `SinksOnAClusterTest` | Their sinks have `min_firing = '0 seconds'` | As strict, but no longer of the default. No test in the repository runs the default against a real Alertmanager, or with lasting faults and thousands of keys. Doing so found [N38](../bugs/n38-alertmanager-restarts-before-it-pages.md) |
| `Posted` and `SinkKeeper` | About half the sinks hold their raises for an hour | As strict for the others. For those, it checks each raise and no end, so no seed sees a hold end |
| `SinksTest.thePostOfANodeThatStandsStill...` | It asserts one repeat with the same key and body. It was marked N20 | Looser, as a stated limit. The proof holds that no wait is exact. A wait would make the overlap rare, and that was declined for quicker pages |
| `StraysTest` | Its call of `spare` went | As strict, with `PagingTest` |
| `RulesAsCodeTest`, `GeneratedRulesTest`, `GeneratedRules` | They say `AFRESH`, and R10's case is generated | Stricter. The generated rules always give `AFRESH *`, so only written cases check the refusal |
| `backup.Site` | A helper takes a `Restorer` | As strict |

## What was tried and held

Each is one run on real processes, before the fixes above.

| Tried | Outcome |
|---|---|
| `kafka in` over SCRAM with TLS, mutual TLS and plain SASL, with only the right to read. A quarter of the transactions aborted. Logins lasted 3 s, idle connections 7 s, and the broker restarted | Each stream had exactly 601,100 rows, and no attempt failed |
| Artemis, with two filters, eight kills and four cut connections | 48,000 messages, once each |
| RabbitMQ, with equal payloads, eight kills and five cut connections | 8,030 rows for 8,000 messages, and notices of up to 71 repeats |
| RabbitMQ, with a user who may not read `$SYS`, in both versions of MQTT | It hung up twice. The connector then told of a possible loss, and read all 300 once |
| Mosquitto and MQTT 3.1.1, with connectors of 0.5.0 and 0.6.0 killed in turn | 80,000 messages, once each |
| Alertmanager, with a sink from 0.5.0, a roll, 5,000 keys, flapping keys and four kills of the sink's node | No raised key was missing at any look. The pages that its restart lost are N38 |
| The same with `min_firing = '25 seconds'`, five kills and a pause | Each raise paged, but for four just before a restart of Alertmanager. In the end exactly the raised keys fired |
| `apply` with another key, a wrong or differently cased `--afresh`, a pruned alarm, and an alarm that becomes a query | Each was refused or applied as the manual says |
| A stream dropped and created again while the standby was away, and then a table dropped | Both earlier backups were kept, and `--as-of` restored each |

The script `raise-during-receiver-outage-pages-nobody.py` is at fault when it fails: its pager queues only 5 connections. It failed 3 runs of 4, and none of 4 with a queue of 1,024. Alertmanager had all 101 alerts each time.

Racks were only read. Kafka's scan was not tried with several brokers, and its cost was not timed.

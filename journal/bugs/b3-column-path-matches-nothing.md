# B3: a connector's `--column` that matched nothing stored NULL, untold

**Found by** a model that tried other people's reports on 0.5.0.

**How it showed.** With `unknown_fields = 'ignore'`, `mqtt in --column 'kw=ENERGY.Power[1]'` filled the column with NULL. So did a misspelt path, a level that the topic lacked, and `kafka in`.

**Cause.** `run` and `ingest` refuse a path that no record of the file has. A connector has no end at which to ask that, and never asked. No path could reach into an array.

**Fix.** Paths reach an array's elements, from 0. `UnfilledColumns` tells of a column that no message has filled, in the log and in the companion, for each minute in which rows come. A position remembers that it was filled once, so a rare field causes no notice after a restart.

| Option | Why not |
|---|---|
| Reject each message that lacks the field | A field may be optional, and those rows are right |
| Reject or stop only until the field has been seen once | The same, for a field that is rare. An upgrade would reject rows that 0.5.0 took rightly |

**Cost.** The values of a misspelt field are still dropped, as the stream's setting asks. An optional field causes notices until it first comes.

**Tests.** `aColumnThatNoMessageHasFilledIsToldOf` in `MqttInTest` and `KafkaInTest`, and `MisreadInputTest.aPathReachesAnArraysElements`.

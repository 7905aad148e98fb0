# G5: input was misread in silence

**Found by** models testing the connectors, the answers, and the earlier testers' leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--column time=data.time`, a message with no `data.time` got its envelope's `time`, and the others were rejected (`column-option-takes-wrong-field.py`) | `ColumnFinder` fell back to the name even for a column with a source | Such a column takes no field by name | `MisreadInputTest.aColumnThatHasASourceTakesNoFieldByItsName` |
| A sound tombstone stopped a table's connector | Its column's name went through the same sources | A key is read by the columns' names. One that is an object tries the sources first | `TombstonesTest` |
| Of two columns with one field, the second was NULL | Only the first source was used | That is refused | `MisreadInputTest.aFieldFillsOnlyOneColumn` |
| Ten records above a wider header vanished (`csv-records-above-wider-header-vanish.py`) | Any line of another width was a title | `CsvTitles` takes it for a record if it has a time and another value, or values where the header has its numbers. The body is then refused | `MisreadInputTest.aRecordOfAnotherWidthAboveTheHeaderIsNoTitle` |
| `--null -999` let `-999.0` in as a reading (`null-mark-with-decimals-is-summed.py`) | Both parsers compared text | `NullMarks` compares numbers, outside text columns | `MisreadInputTest.aNullMarkCoversItsNumberInAnySpellingButNoText` |
| Over HTTP, `10:00-10:15` became 20:15 (`interval-is-read-as-an-offset.py`) | Only files had the check | One check serves both. It also refuses a longer interval whose end is no place's offset | `MisreadInputTest.anIntervalIsNoOffset` |
| A byte order mark made an MQTT message's topic columns NULL (`t3-mqtt-bom-nulls-topic-columns.py`) | `TopicFields` did not skip it, and the parser did | Both skip it, and so does a Kafka key | `TopicFieldsTest` |
| `ingest` forgot a file and then failed, so a retry added it again (`t3-ingest-fails-after-forgetting-file.py`) | The exit code was settled after the file was forgotten | It forgets only if it will exit with 0 | `ResumingTest.anIngestThatFailsOnlyToReportAddsNothingWhenItIsRunAgain` |

The first fix alone would have made a new silent error. `--column time=day` used to join the fields `day` and `time`, and would have read every row as midnight. That is now refused, with advice to give both. The check first knew only a few spellings, and a model testing it got `08.30.00` past it. It now refuses whenever the source shows no time of day, or the other field is one. That model also found sound titles refused, such as `Exported,2026-02-01` above `meter,ts,kw`, which are read again.

That check first let through any interval of over an hour whose end could be an offset, such as `2027-01-05 06:00-12:00` or `22:00-06:00`. Any two times of day can be an interval, so its length shows nothing.
A time with no seconds now needs a sign of an offset: ISO 8601's `T`, as Java writes it, or a space before the offset, as .NET does. Python's `isoformat(' ', 'minutes')` has neither. It is read if `--zone` has that offset, since the interval's start is then the same instant. `DoubtfulFileTimesTest` shows both sides.

The check also knew fewer spellings than the parser, so `06:00-07`, `08.30-09` and `8:30 AM-09:00` were still read with an offset. People write such intervals, while PostgreSQL, which writes an offset as `-07`, always writes the seconds. They now follow the same rule.

**Cost.** Messages that use either of two names need both, as in `--column kw=Power --column kw=kw`. A title such as `Account,12345` above the header `serial,kw,voltage` needs `--skip-lines`.

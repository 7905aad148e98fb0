# A rejected Kafka message made sound rows late

**Found by** a model testing the connectors. One message with a bad field and a stamp 35 s ahead made 33 of 80 rows late, though both partitions' rows were in order.

**Cause.** Stamps were read without the other fields, so a message that gave no row still moved its partition's progress.

**Fix.** They are read with the whole row. To note the rejection only when the message passes would not do, since a waiting message's stamp counts as progress too.

**Test.** `MessageStampsTest`.

**Cost.** Where the watermark follows the data, every field is now parsed twice. That was not measured.

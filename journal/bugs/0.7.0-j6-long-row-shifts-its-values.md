# J6: a CSV row that was too long was read with its values shifted

**Found by** a model using the product for a week as a control engineer.

**How it showed.** `17,1,250.5,` under `feeder,kw,kvar` was stored as 1.0 kW and 250.5 kvar.

**Cause.** A surplus field was refused only if it had a value, so that lines could end in a separator.

| Option | Verdict |
|---|---|
| Refuse every surplus field | Exports that end each line in a separator would no longer read |
| Compare each record with the header | A header that ends in a separator leaves room for the same shift |
| All records have equally many fields | Built, in `CsvStyle`. The parts of a file are compared in order, as their decimal marks are |

If every record has the same unquoted separator and an empty last value, or a body has only that one record, it is byte for byte one whose lines end in a separator. It is read as that.

Two small files were saved again in 105 ways, as spreadsheets and people do, and each replaced a table. None was misread, but for a quoted empty field, which is empty text as documented. Each refusal named its line or its cause.

**Cost.** A file in which only some lines end in a separator is now refused, with the line. The fast scanner already wanted the header's count of fields, so it does nothing more for a record.

**Tests.** The cases in `CsvTest`, and `RecordFileTest.aSeparatorMayEndEveryRecordButNotOnlySome`, which puts the long record on both sides of a part's end.

---- MODULE CSV ----
CSVWrite(template, value, file) == _Unsupported("CSVWrite")
CSVWriteRecord(record, delimiter, headers, file) == _Unsupported("CSVWriteRecord")
CSVRead(columns, delimiter, file) == _Unsupported("CSVRead")
CSVRecords(file) == _Unsupported("CSVRecords")
====

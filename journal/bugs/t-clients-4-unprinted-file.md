# t-clients-4: `receive` never printed some files

- **Found by:** a model tester of the connectors. The second release has it too, and the C leaf had [the same mistake](devices-6-c-leaf-unannounced-file.md).
- **Symptom:** the reader of `kernwick receive | program` crashed. The files of the next batch existed and became `applied`, but no run printed them.
- **Cause:** the lines follow the cursor, and nothing recorded which had been printed.
- **Fix:** a hidden file has the lines of the last batch and the count of those printed. The next run prints the rest.
- **Cost:** an unsynced write for each batch and each line. A crash between a line and its count repeats the line.
- **Limit:** a line that a pipe has accepted counts as printed. The files are the record, so a program lists the directory when it starts.
- **Test:** `TestNextRunReportsTheFilesThatWereNotReported`. The tester's script passes.

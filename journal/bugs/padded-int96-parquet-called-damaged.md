# A Parquet file with fastparquet's INT96 timestamps was called damaged

- **Found by:** a model tester.
- **How it showed:** `agent table register` refused an intact file from `to_parquet(engine="fastparquet", times="int96")` with "the Parquet file is damaged, incomplete or encrypted: export it again". Nothing was misread.
- **Cause:** fastparquet ends each data page with 8 zero bytes, and parquet-go refuses an INT96 page whose length is no multiple of 12. Every error of the library became that one message.
- **Fix:** The error for an unreadable page names its column. For an INT96 column it also names the padding, and asks for INT64 timestamps. The file is still refused: reading it needs a change of the library's decoder.
- **Test:** `TestUnreadableParquetPageNamesItsColumn`

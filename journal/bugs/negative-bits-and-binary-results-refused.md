# A negative integer for BIT(64) and an unquoted `binary` character set were refused

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** Inserting -1 into BIT(64) gave 1264, and `SET character_set_results = binary` gave 1064. MySQL accepts both.
- **Cause:** BIT was converted like an unsigned integer, and the grammar knows `BINARY` there only as an operator.
- **Fix:** A negative integer is stored as its 64 bits, and the word is quoted before parsing if it is a whole value. A first version also quoted the operator, so `BINARY 'a'` became `binarya`.
- **Cost:** None. A negative DOUBLE for BIT(64) is still refused.
- **Test:** `TestNegativeIntegerIsStoredAsItsBits` in `internal/sql/expression_test.go` and `TestBinaryResultCharacterSetNeedsNoQuotes` and `TestBinaryIsACharacterSetOnlyAsAWholeValue` in `internal/sql/character_set_test.go`.

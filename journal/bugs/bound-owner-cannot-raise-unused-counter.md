# A bound owner cannot raise a counter that `CREATE TABLE` started in the upper half

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** A table that binds its owner and that several parties may insert into is created with `AUTO_INCREMENT = 1500000000` on an INT column. `ALTER TABLE` with that or a higher value gives 1264, although no node has reserved a value. After the first insert, that error is the documented one.
- **Cause:** `createTable` stores the counter but not the table's minimum, so `raiseCounterMinimum` takes the values below the counter for reserved.
- **Fix:** From format version 4, `createTable` stores the minimum too.
- **Cost:** One more row of `counters` for such a table. A table that was created under version 3 keeps the refusal, because its state does not say whether a node holds values below the counter. A quorum is exempt.
- **Test:** `TestBoundOwnerRaisesACounterThatStartedInTheUpperHalf` in `internal/replay/auto_increment_option_test.go`.

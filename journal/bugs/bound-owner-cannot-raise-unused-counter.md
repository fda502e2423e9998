# A bound owner cannot raise a counter that `CREATE TABLE` started in the upper half

- **Status:** open
- **Severity:** refusal
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** A table that binds its owner and that several parties may insert into is created with `AUTO_INCREMENT = 1500000000` on an INT column. `ALTER TABLE` with that or a higher value gives 1264, although no node has reserved a value. After the first insert, that error is the documented one.
- **Cause:** `createTable` stores the counter but not the table's minimum, so `raiseCounterMinimum` takes the values below the counter for reserved.
- **Fix:** Not attempted. `createTable` should store the minimum too, which changes the state roots of format version 3. The origin cannot avoid the abort. A quorum is exempt.
- **Cost:** None.
- **Test:** `TestBoundOwnerRaisesACounterThatStartedInTheUpperHalf` in `internal/replay/auto_increment_option_test.go` is expected to fail.

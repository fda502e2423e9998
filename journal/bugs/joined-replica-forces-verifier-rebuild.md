# A joined replica node made its verifier rebuild the whole state

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of open leads.
- **Symptom:** After losing an archive object, the verifier rejected the replica node's results and rebuilt instead of repairing.
- **Cause:** A join counts the rows that it fetches, so a dropped table got the row count 0. Result records hold that count, and a repair compares their hash.
- **Fix:** The join plan ends with the row counts. A peer of the previous release omits or ignores that record, and a node that joined under it keeps the 0 until it joins again.
- **Cost:** One more record in the join plan.
- **Test:** `TestJoinedStoreHasTheRowCountOfADroppedTable` in `internal/storage/state/join_test.go`.

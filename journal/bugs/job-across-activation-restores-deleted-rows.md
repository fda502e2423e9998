# A rewrite that ran across `activate-format` restored deleted rows and duplicated updated ones

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of open leads.
- **Symptom:** The release of format version 1 started to convert a FLOAT primary key to DOUBLE. Writes after the activation missed the rows that the job had copied.
- **Cause:** Version 1 converts through text and later versions by value, so the same row got two keys.
- **Fix:** Under version 1 a party node reports such a job, and counts toward an activation only while it is ready and has none. Other jobs do not block, or one party could delay an activation forever. Upgraded origins start no such job.
- **Cost:** The activation waits for the job, and for ready nodes. A job that a node of the first release starts between the check and the activation's batch is not seen, so upgrade all nodes first.
- **Test:** `TestActivationIsRefusedWhileAJobConvertsByText` in `test/upgrade/activation_test.go`. The reproduction passes, by the refusal.

# A quorum could not apply `ALTER TABLE ..., AUTO_INCREMENT = n` unless its voters might insert

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions and repetitions.
- **Symptom:** With `INSERT BY ('party1'), ALTER BY QUORUM`, the other parties' votes got error 1142. With a job, the votes were used up and the job failed in its last step. No release had this.
- **Cause:** Replay demanded the voting party's `INSERT` permission and charged its share, although a quorum authorized the command.
- **Fix:** A command that needs a quorum raises the counter without either. A job's pending value has a flag for that. A vote that only validates foreign keys keeps the checks.
- **Cost:** One flag bit in a row of format version 3.
- **Test:** `TestQuorumRaisesTheCounterWithoutTheVotersRights` in `internal/replay/auto_increment_option_test.go`.

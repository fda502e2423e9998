# Replacing a log node ended a proven fork without a recovery

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** After `replace-log` on a forked log, one party read without the stale label and reused a saved primary key.
- **Cause:** The stored evidence was verified against the newest log keys, so retiring one signer voided it.
- **Fix:** A node stores the epoch as forked once it is caught up, or once it sees a replacement whose ledger time follows the proof. Only a recovery
  ends that state, and `proposal submit` refuses `replace-log` at such a node.
- **Cost:** A node that had resumed in this way stops again after the upgrade. If a quorum records the replacement through another node, a node that
  gets the evidence only afterwards raises `retired_key_fork` and continues. Writes also resume at one that was never caught up while it held the
  evidence, if the log backdates the replacement.
- **Test:** `TestOnlyARecoveryEndsAProvenFork` in `internal/network/integrity/forked_state_test.go`, and
  `TestForkedNodeRefusesToSubmitALogNodeReplacement` in `internal/tool/governance/recovery_test.go`. The original reproduction passes in a copy whose
  set-up passes `--allow-data-loss`.

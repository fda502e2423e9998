import { decodeHex, uvarint } from './encoding.mjs';
import { check, checkEqual, checkExactlyOne } from './errors.mjs';
import { verifyCheckpoint, verifyHeader, verifyResult, verifyStatement } from './ledger.mjs';
import { computeInclusionRoot, hashLeaf } from './merkle.mjs';
import { AbortFields, Receipt, ResultLeaf } from './structures.mjs';
import { formatLedgerTime } from './values.mjs';

// In the order of their outcome codes, from 2.
const ABORT_REASONS = [
  'conflict', 'snapshot_too_old', 'schema_changed', 'assertion_failed', 'expired', 'duplicate_request', 'malformed',
  'submission_rejected', 'permission_denied', 'duplicate_key', 'check_violation', 'foreign_key_parent_missing',
  'foreign_key_child_exists', 'null_violation', 'invalid_value', 'out_of_range', 'data_too_long', 'division_by_zero',
  'limit_exceeded', 'invalid_schema_change', 'object_exists', 'object_not_found',
];

function hashOutcome({ outcome, affected_rows: affectedRows, abort }) {
  checkEqual('outcome', abort ? 'aborted' : 'committed', outcome);
  if (!abort) return hashLeaf(Buffer.of(1), uvarint.encode(affectedRows));
  const reasonIndex = ABORT_REASONS.indexOf(abort.reason);
  check(reasonIndex >= 0, `unknown abort reason ${JSON.stringify(abort.reason)}`);
  return hashLeaf(Buffer.of(reasonIndex + 2), uvarint.encode(affectedRows), AbortFields.encode(abort));
}

/** Verifies a document of type `receipt` and returns what it proves. */
export function verifyReceipt(trust, receipt) {
  Receipt.validate(receipt, '$');
  const { header, height, position, attestation, countersigned } = receipt;
  const headerHash = verifyHeader(verifyCheckpoint(trust, receipt.checkpoint), header, receipt.log_path);
  checkEqual('height', header.height, height);

  const computeBatchRoot = (leafHash, path) =>
    computeInclusionRoot(leafHash, position - header.first_position, header.transaction_count, path);
  const transactionRoot = computeBatchRoot(receipt.transaction_hash, receipt.transaction_path);
  checkEqual('transaction root', header.transaction_root, transactionRoot);
  const outcomesRoot = computeBatchRoot(hashOutcome(receipt), receipt.outcome_path);
  const result = { height, outcomes_root: outcomesRoot, state_digest: receipt.state_digest };

  const report = {
    height,
    time: formatLedgerTime(header.timestamp),
    transaction_hash: receipt.transaction_hash,
    position,
    outcome: receipt.outcome,
  };
  checkExactlyOne(receipt, 'attestation', 'countersigned');
  if (countersigned) {
    verifyHeader(verifyStatement(trust, countersigned.statement), header, countersigned.log_path);
    verifyResult(countersigned.statement, result, countersigned.result_path);
    return { ...report, countersigned_height: countersigned.statement.last_height };
  }
  // The attestation's own key changes may omit the changes of branch.
  const message = trust.resolveKeys(receipt.checkpoint)
    .encodeMessage('result', header.epoch, decodeHex(headerHash), ResultLeaf.encode(result));
  trust.verifySigners(attestation, (membership) => {
    membership.verifyNodeSignatures('replica', message, [attestation], 1);
  });
  return report;
}

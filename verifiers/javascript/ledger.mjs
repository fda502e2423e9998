// Checks of the objects that receipts and row proofs share.
import { check, checkEqual } from './errors.mjs';
import { computeInclusionRoot, hashLeaf } from './merkle.mjs';
import { CheckpointPayload, Header, ResultLeaf, StatementPayload } from './structures.mjs';

/** Verifies that a majority of the log nodes signed `checkpoint`, and returns the size and root of its log tree. */
export function verifyCheckpoint(trust, checkpoint) {
  trust.verifySigners(checkpoint, (membership) => {
    checkEqual('checkpoint epoch', membership.epoch, checkpoint.epoch);
    const message = membership.encodeMessage('checkpoint', checkpoint.epoch, CheckpointPayload.encode(checkpoint));
    membership.verifyNodeSignatures('log', message, checkpoint.signatures, membership.majority);
  });
  return { size: checkpoint.height, root: checkpoint.root };
}

/** Verifies that a quorum of parties signed `statement`, and returns the size and root of its log tree. */
export function verifyStatement(trust, statement) {
  trust.verifySigners(statement, (membership) => {
    const { first_height: firstHeight, last_height: lastHeight } = statement;
    checkEqual('statement epoch', membership.epoch, statement.epoch);
    check(1n <= firstHeight && firstHeight <= lastHeight, `invalid statement interval [${firstHeight}, ${lastHeight}]`);
    const message = membership.encodeMessage('statement', statement.epoch, StatementPayload.encode(statement));
    const signers = membership.verifyNodeSignatures('verifier', message, statement.signatures, membership.quorum);
    checkEqual('count of distinct signing parties', signers.length, new Set(signers.map(({ party }) => party)).size);
  });
  trust.checkStatement(statement);
  return { size: statement.last_height, root: statement.log_root };
}

/** Verifies that `header` is in `logTree`, and returns the header hash. */
export function verifyHeader(logTree, header, path) {
  check([1n, 2n, 3n, 4n].includes(header.format_version), `header format_version=${header.format_version}, expected 1 to 4`);
  const headerHash = hashLeaf(Header.encode(header));
  checkEqual('log root', logTree.root, computeInclusionRoot(headerHash, header.height - 1n, logTree.size, path));
  return headerHash;
}

/** Verifies that the ResultLeaf `result` is in the result tree of a verified `statement`. */
export function verifyResult(statement, result, path) {
  const leafHash = hashLeaf(ResultLeaf.encode(result));
  const root = computeInclusionRoot(leafHash, result.height - 1n, statement.last_height, path);
  checkEqual('result root', statement.result_root, root);
}
